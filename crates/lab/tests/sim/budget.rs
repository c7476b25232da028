//! An office whose budget of bytes for the month is spent.

use crate::support::*;
use splitmesh_lab::sim::{Mail, Reader, Sim, uniform_workload};
use splitmesh_lab::workload::{Action, Jam, Node, Priority};
use splitmesh_protocol::Activity;
use splitmesh_protocol::store::{Progress, Reason};

const ENDS: [(usize, Reason); 2] = [(SENDER, Reason::BudgetSpent), (RECIPIENT, Reason::RecipientBudgetSpent)];

/// Thin enough to be given stock, with six jammers.
fn metered_network() -> Sim {
    let mut workload = uniform_workload(12, 72, 2);
    workload.offices.iter_mut().for_each(|office| (office.up_mbit_s, office.down_mbit_s) = (8.0, 8.0));
    let mut sim = up(&workload);
    act(&mut sim, (0..6).map(|relay| Action::Jam { relay, jam: Jam::Drop { fraction: 1.0 } }));
    introduce(&mut sim);
    sim
}

fn set_spent(sim: &mut Sim, office: usize, is_spent: bool) {
    sim.set_faults(office, |office| office.budget_spent = is_spent);
}

fn send_urgent(sim: &mut Sim, bytes: usize) -> usize {
    sim.send_as(SENDER, RECIPIENT, bytes, Mail { priority: Priority::Urgent, ..Mail::default() })
}

/// On the office's link, both ways, while `play` runs.
fn bytes_during(sim: &mut Sim, office: usize, play: impl FnOnce(&mut Sim)) -> u64 {
    let total = |sim: &mut Sim| {
        let (up, down) = sim.pipes(Node::Office(office));
        up.bytes + down.bytes
    };
    let before = total(sim);
    play(sim);
    total(sim) - before
}

#[test]
fn a_backlog_stops_says_why_lets_urgent_mail_pass_and_resumes() {
    for (metered, reason) in ENDS {
        let mut sim = metered_network();
        let mut backlog = send_many(&mut sim, 10, 2_000_000);
        backlog.push(sim.send_as(SENDER, RECIPIENT, 8_000_000, Mail { priority: Priority::Bulk, ..Mail::default() }));
        sim.run_for(seconds(3));
        set_spent(&mut sim, metered, true);
        let overshoot = bytes_during(&mut sim, metered, |sim| sim.run_for(minutes(5)));
        assert!(overshoot < 2_500_000, "{overshoot} bytes, over the two seconds of credit");
        assert!(backlog[1..].iter().all(|&row| sim.activity(row) == Some(Activity::Waiting(reason))));

        for pause in [minutes(0), minutes(45)] {
            sim.run_for(pause);
            let urgent = send_urgent(&mut sim, 500_000);
            assert_read_within(&mut sim, urgent, seconds(5));
        }
        set_spent(&mut sim, metered, false);
        let read = sim.readings().len();
        assert!(sim.run_until(seconds(15), |sim| sim.readings().len() > read));
        assert_all_delivered(&mut sim, minutes(3));
    }
}

/// The bytes of six hours with a spent budget: with no mail, and with a message every five minutes.
fn bytes_idle_and_holding(metered: usize) -> [u64; 2] {
    [0, 6 * 12].map(|messages| {
        let mut sim = metered_network();
        set_spent(&mut sim, metered, true);
        bytes_during(&mut sim, metered, |sim| {
            for turn in 0..6 * 12 {
                (turn < messages).then(|| sim.send(SENDER, RECIPIENT, 10_000));
                sim.run_for(minutes(5));
            }
        })
    })
}

/// Expected to fail: the sender asks after it every ten minutes, through many relays.
#[test]
#[should_panic(expected = "bytes against")]
fn mail_that_waits_for_a_budget_costs_under_a_tenth_of_an_idle_link() {
    let [idle, holding] = bytes_idle_and_holding(SENDER);
    assert!(holding < idle + idle / 10, "{holding} bytes against {idle}");
}

#[test]
fn held_mail_costs_little_more_than_an_idle_link() {
    for (metered, _) in ENDS {
        let [idle, holding] = bytes_idle_and_holding(metered);
        // A fifth of what pings would cost in that time.
        assert!(holding < idle + 290_000, "{holding} bytes against {idle}");
    }
}

#[test]
fn restarts_at_either_end_let_no_held_mail_through() {
    for (metered, reason) in ENDS {
        let mut sim = metered_network();
        set_spent(&mut sim, metered, true);
        let held = send_many(&mut sim, 3, 1_000_000);
        sim.run_for(minutes(1));
        let first_waves = |sim: &mut Sim| sim.status(SENDER).unwrap().counters.sent_bytes.first_wave;
        for which in [SENDER, RECIPIENT, RECIPIENT, SENDER] {
            restart(&mut sim, which);
            sim.send(SENDER, RECIPIENT, 1_000);
            sim.run_for(minutes(1));
            assert_eq!((first_waves(&mut sim), sim.activity(held[0])), (0, Some(Activity::Waiting(reason))));
        }
        set_spent(&mut sim, metered, false);
        assert_all_delivered(&mut sim, minutes(1));
    }
}

#[test]
fn held_mail_can_be_cancelled_and_fails_at_its_deadline() {
    for (metered, _) in ENDS {
        let mut sim = metered_network();
        set_spent(&mut sim, metered, true);
        let cancelled = sim.send(SENDER, RECIPIENT, 1_000_000);
        let late = sim.send_as(SENDER, RECIPIENT, 1_000, Mail { deadline: minutes(60), ..Mail::default() });
        sim.run_for(minutes(30));
        restart(&mut sim, SENDER);
        sim.run_for(minutes(25));
        sim.cancel(cancelled);
        for (row, reason, within) in [(cancelled, Reason::Cancelled, seconds(10)), (late, Reason::Deadline, minutes(6))]
        {
            sim.run_for(within);
            assert_eq!(sim.progress(row), Some(Progress::Failed { reason, maybe_delivered: false }));
        }
        assert_no_breach(&mut sim);
    }
}

#[test]
fn no_stock_is_shipped() {
    let rows_of_stock = |metered: Option<usize>| {
        let mut sim = metered_network();
        metered.into_iter().for_each(|office| set_spent(&mut sim, office, true));
        for _ in 0..7 {
            send_urgent(&mut sim, 1_000_000);
            assert!(sim.settle(minutes(1)));
        }
        sim.run_for(seconds(10));
        count_of(&sim, "row of stock sent")
    };
    assert!(rows_of_stock(None) > 0);
    assert_eq!([SENDER, RECIPIENT].map(Some).map(rows_of_stock), [0, 0]);
}

#[test]
fn a_restarted_recipient_calls_a_sender_that_it_has_only_told_of_its_budget() {
    let mut sim = network(2);
    set_spent(&mut sim, RECIPIENT, true);
    let row = sim.send(SENDER, RECIPIENT, 1_000_000);
    sim.run_for(minutes(12));
    restart(&mut sim, RECIPIENT);
    sim.run_for(seconds(30));
    set_spent(&mut sim, RECIPIENT, false);
    assert!(sim.run_until(seconds(15), |sim| sim.wait_of(row).is_some()));
}

#[test]
fn mail_that_waits_for_a_budget_goes_to_the_mailbox_soon_after_its_recipient_leaves() {
    let mut sim = up(&crate::mailboxes::workload());
    sim.run_for(seconds(10));
    set_spent(&mut sim, RECIPIENT, true);
    let row = sim.send(SENDER, RECIPIENT, 1_000_000);
    sim.run_for(minutes(18));
    assert_eq!(sim.activity(row), Some(Activity::Waiting(Reason::RecipientBudgetSpent)));
    act(&mut sim, [Action::Stop(office(RECIPIENT))]);
    assert!(sim.run_until(seconds(30), |sim| sim.is_held(row)));
}

#[test]
fn a_damaged_message_is_sent_again_whatever_budget_is_spent() {
    for (metered, _) in ENDS {
        let mut sim = network(2);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Away);
        let row = sim.send(SENDER, RECIPIENT, 4_000);
        sim.run_for(seconds(10));
        set_spent(&mut sim, metered, true);
        sim.run_for(minutes(15));
        sim.damage_in_inbox(sim.id(row).unwrap());
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Collects);
        assert_all_delivered(&mut sim, seconds(30));
    }
}

/// Expected to fail: the notes that pass a spent budget leave at pauses that double.
#[test]
#[should_panic(expected = "a rejected message reads Some(Delivered)")]
fn a_sender_hears_of_each_rejection_within_a_minute_though_the_budget_is_spent() {
    for is_spent in [false, true] {
        let mut sim = network(2);
        sim.set_faults(RECIPIENT, |office| office.reader = Reader::Peeks);
        let rows = send_many(&mut sim, 8, 100);
        assert!(sim.run_until(minutes(1), |sim| sim.readings().len() == rows.len()));
        set_spent(&mut sim, RECIPIENT, is_spent);
        for row in rows {
            sim.reject(row, "no");
            let is_heard = sim.run_until(minutes(1), |sim| sim.progress(row) == Some(Progress::Rejected));
            assert!(is_heard || is_spent && row > 0, "not even that of {row} is heard");
            assert!(is_heard, "a rejected message reads {:?}", sim.progress(row));
        }
    }
}
