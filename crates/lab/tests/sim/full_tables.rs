//! Each of a conversation's tables past its limit, by each route, and then drained in each way.

use crate::mailboxes::{MAILBOX, shift};
use crate::support::*;
use splitmesh_flow::Policy;
use splitmesh_lab::sim::{Mail, Options, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Priority};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};
use splitmesh_protocol::wire::SealedHeader;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Route {
    Direct,
    ThinRecipient,
    ThinSender,
    Mailbox,
    OnlyRecipientsMailbox,
}

/// The sender writes `notes` on each of `channels` in each of `starts`. The recipient never removes those that it `keeps`.
#[derive(Clone, Copy)]
struct Table {
    name: &'static str,
    starts: usize,
    channels: usize,
    notes: usize,
    keeps: fn(usize) -> bool,
    most_cursors: usize,
}

const ROOMY: Table = Table { name: "", starts: 1, channels: 1, notes: 1, keeps: |nth| nth == 0, most_cursors: 4096 };
const TABLES: [Table; 8] = [
    Table { name: "cursors", starts: 8, channels: 20, keeps: |_| false, most_cursors: 48, ..ROOMY },
    Table { name: "cursors, one kept", starts: 8, channels: 20, most_cursors: 48, ..ROOMY },
    Table { name: "cursors of one start", channels: 90, most_cursors: 16, ..ROOMY },
    Table { name: "queues in a frame", starts: 12, channels: 30, keeps: |nth| nth % 3 > 0, ..ROOMY },
    Table { name: "ranges in a frame", channels: 60, notes: 20, keeps: |nth| nth % 2 == 1, ..ROOMY },
    Table { name: "asks", starts: SealedHeader::MAX_ASKS + 8, keeps: |nth| nth < SealedHeader::MAX_ASKS + 2, ..ROOMY },
    Table { name: "earlier starts", starts: SealedHeader::MAX_FOLLOWS + 4, ..ROOMY },
    Table { name: "texts", starts: 5, notes: 80, ..ROOMY },
];

#[derive(Clone, Copy)]
struct Case {
    table: Table,
    route: Route,
    rejects: bool,
    /// The recipient is killed before it has told of what it removed.
    loses_news: bool,
}

fn cases() -> impl Iterator<Item = Case> {
    let routes = [Route::Direct, Route::ThinRecipient, Route::ThinSender, Route::Mailbox, Route::OnlyRecipientsMailbox];
    let ways = [(false, false), (false, true), (true, false), (true, true)];
    let pairs = TABLES.into_iter().flat_map(move |table| routes.map(|route| (table, route)));
    pairs.flat_map(move |(table, route)| ways.map(|(rejects, loses_news)| Case { table, route, rejects, loses_news }))
}

fn words_for(row: usize) -> String {
    format!("form {row} names a period that is closed. {}", "Details. ".repeat(20))
}

impl Case {
    fn never_meet(&self) -> bool {
        matches!(self.route, Route::Mailbox | Route::OnlyRecipientsMailbox)
    }

    fn network(&self) -> Sim {
        let (mut workload, mut options) = (uniform_workload(3, 6, 3), Options::new(1));
        options.deployment.policy = Policy { spies: 1, jammers: 1 };
        Arc::make_mut(&mut options.tuning).office.most_cursors = self.table.most_cursors;
        match self.route {
            Route::ThinRecipient => workload.offices[RECIPIENT].up_mbit_s = 0.056,
            Route::ThinSender => workload.offices[SENDER].up_mbit_s = 0.384,
            Route::Mailbox => workload.offices[SENDER].mailbox = Some(MAILBOX),
            Route::Direct | Route::OnlyRecipientsMailbox => {}
        }
        workload.offices[RECIPIENT].mailbox = self.never_meet().then_some(MAILBOX);
        let mut sim = Sim::new(&workload, options).unwrap();
        sim.bring_up();
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        sim.run_for(seconds(10));
        act(&mut sim, [Action::Stop(office(RECIPIENT))]);
        sim
    }

    /// Each office is on for long enough to hear all that the other has said. Only the sender is on before and after.
    fn day(&self, sim: &mut Sim, work: impl FnOnce(&mut Sim)) {
        if self.never_meet() {
            sim.run_for(minutes(3));
            shift(sim, RECIPIENT, minutes(3));
        } else {
            act(sim, [Action::Start(office(RECIPIENT))]);
            sim.run_for(minutes(15));
        }
        if self.loses_news {
            act(sim, [Action::Cut(office(RECIPIENT))]);
        }
        work(sim);
        sim.run_for(seconds(5));
        if self.loses_news {
            restart(sim, RECIPIENT);
            act(sim, [Action::Heal(office(RECIPIENT))]);
        }
        sim.run_for(if self.never_meet() { seconds(5) } else { minutes(5) });
        shift(sim, SENDER, minutes(1));
    }

    fn run(&self) -> Result<(), String> {
        let (mut sim, table, mut rows) = (self.network(), self.table, Vec::new());
        let rare = Mail { priority: Priority::Bulk, ..Mail::default() };
        sim.send_as(SENDER, RECIPIENT, 10, rare);
        self.day(&mut sim, |_| {});
        for _ in 0..table.starts {
            for nth in 0..table.channels * table.notes {
                let mail = Mail { channel: Some(nth / table.notes), ..Mail::default() };
                rows.push(sim.send_as(SENDER, RECIPIENT, 10, mail));
            }
            sim.run_for(seconds(1));
            restart(&mut sim, SENDER);
        }
        act(&mut sim, [Action::Cut(office(SENDER))]);
        let cancelled = sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(0), ..Mail::default() });
        sim.run_for(seconds(10));
        sim.cancel(cancelled);
        act(&mut sim, [Action::Heal(office(SENDER))]);

        let is_kept = |row: usize| (table.keeps)(row - rows[0]);
        let drain = |sim: &mut Sim| {
            for &row in rows.iter().filter(|row| !is_kept(**row)) {
                match sim.received_at(row) {
                    Some(_) if self.rejects => sim.reject(row, &words_for(row)),
                    Some(_) => sim.discard(sim.id(row).unwrap()),
                    None => {}
                }
            }
        };
        // A table's worth goes each day. By mailbox, the sender's word that it has heard takes a day too.
        let days_for_each = 1 + usize::from(self.never_meet()) * (1 + usize::from(self.loses_news));
        let days = (rows.len() + 2).div_ceil(table.most_cursors - 2) * days_for_each - usize::from(self.never_meet());
        (0..days).for_each(|_| self.day(&mut sim, drain));
        for &row in &rows {
            let (words, found) = (words_for(row), (sim.progress(row).unwrap(), sim.rejection(row)));
            let wanted = match () {
                _ if is_kept(row) => (Progress::Delivered, None),
                _ if self.rejects => (Progress::Rejected, Some(&*words)),
                _ => (Progress::Collected, None),
            };
            (found == wanted).then_some(()).ok_or(format!("row {row} reads {found:?}"))?;
        }
        let (found, wanted) =
            (sim.progress(cancelled), Progress::Failed { reason: Reason::Cancelled, maybe_delivered: false });
        (found == Some(wanted)).then_some(()).ok_or(format!("the cancelled note reads {found:?}"))?;

        let last = sim.send_as(SENDER, RECIPIENT, 1 << 20, rare);
        self.day(&mut sim, |_| {});
        sim.wait_of(last).ok_or(format!("later mail is {:?}", sim.activity(last)))?;
        assert_no_breach_of_small_policy(&mut sim);
        Ok(())
    }
}

fn sweep(cases: impl Iterator<Item = Case>) {
    let failure = |case @ Case { table, route, rejects, loses_news }: Case| {
        Some(format!("{}, {route:?}, rejects {rejects}, loses news {loses_news}: {}", table.name, case.run().err()?))
    };
    let failures = Vec::from_iter(cases.filter_map(failure));
    assert!(failures.is_empty(), "{} cases fail: {failures:#?}", failures.len());
}

#[test]
fn every_fate_is_heard_and_mail_goes_on_in_a_sample_of_cases() {
    sweep(cases().step_by(7));
}

#[test]
#[ignore = "takes minutes"]
fn every_fate_is_heard_and_mail_goes_on_in_all_cases() {
    sweep(cases());
}

#[test]
fn a_thin_recipient_with_a_full_table_tells_of_all_that_it_collected() {
    Case { table: TABLES[0], route: Route::ThinRecipient, rejects: false, loses_news: false }.run().unwrap();
}

#[test]
fn a_table_that_uncollected_mail_has_filled_says_so_and_lets_urgent_mail_pass() {
    let mut sim = Case { table: TABLES[0], route: Route::Direct, rejects: false, loses_news: false }.network();
    act(&mut sim, [Action::Start(office(RECIPIENT))]);
    let send = |sim: &mut Sim, priority, channel| {
        sim.send_as(SENDER, RECIPIENT, 10, Mail { channel: Some(channel), priority, ..Mail::default() })
    };
    (0..100).for_each(|channel| _ = send(&mut sim, Priority::Normal, channel));
    sim.run_for(minutes(1));
    let waiting = Vec::from_iter((0..100).map(|channel| send(&mut sim, Priority::Bulk, channel)));
    sim.run_for(minutes(1));
    assert!(waiting.iter().all(|row| sim.activity(*row) == Some(Activity::Waiting(Reason::RecipientFull))));
    let urgent = send(&mut sim, Priority::Urgent, 0);
    assert_read_within(&mut sim, urgent, seconds(2));
    sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
    assert!(sim.settle(minutes(1)));
    assert_eq!(sim.readings().len(), 201);
}
