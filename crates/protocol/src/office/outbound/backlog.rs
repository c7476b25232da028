//! The messages that a sender holds for one recipient, and what the recipient's word makes of them.

use crate::office::driver::{Outgoing, Progress, Reason, RecordKey, Write};
use crate::office::shared::Shared;
use crate::office::slim::{free_if_empty, free_seqs_if_empty};
use crate::wire::{LatestRun, RunAccount, RunOffer, Seqs, Tail, Talk, append};
use crate::{MessageId, RunId, Time, Warning};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub(super) struct Message {
    pub order: u64,
    pub payload_len: u32,
    pub keyed: bool,
    deadline: Time,
    progress: Progress,
    held_since: Time,
}

struct Run {
    id: RunId,
    messages: BTreeMap<u64, Message>,
    /// Those that the sender can and will supply.
    wanted: Seqs,
    end: u64,
    /// The recipient's living run has accounted for all below this.
    from: u64,
    /// The next that may take flight.
    launch_from: u64,
    keyed_below: u64,
    doubt_below: u64,
    delivered_below: u64,
}

impl Run {
    fn has_work(&self) -> bool {
        self.messages.range(self.from..).next().is_some()
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Notes {
    /// The recipient's run as last seen.
    their_run: Option<RunId>,
    /// For each of the sender's runs, what an earlier run of the recipient may have shown.
    doubts: Vec<(RunId, u64)>,
    /// The sender's latest runs that had mail for this recipient.
    recent_runs: Vec<RunId>,
}

/// A later format is a new variant.
#[derive(Serialize, Deserialize)]
enum Record {
    First(Notes),
}

/// Leaves room in an offer for the recipient's latest run, and for the uptime.
const RUNS_OFFERED: usize = Talk::MAX_RUNS - 2;

pub(super) struct Backlog {
    to: OfficeId,
    /// Oldest first. The current run is last, once it has had a message.
    runs: Vec<Run>,
    notes: Notes,
    notes_saved: bool,
    /// A run of the recipient has been adopted in this run.
    has_met: bool,
    /// The run that the recipient's living run has asked to have listed.
    their_latest: Option<LatestRun>,
    /// Each recipient may add one run to the lineage, so that a stolen one cannot crowd out the others.
    has_named_a_run: bool,
    /// Of the messages that are pending.
    pub pending_bytes: u64,
    /// The recipient needs a new offer to get on.
    pub offer_outdated: bool,
    offer_was_cut: bool,
    /// No offer may be sent before this write is durable, or a crash could bring back what it leaves out.
    pub last_release: u64,
}

impl Backlog {
    pub fn new(to: OfficeId) -> Self {
        Self {
            to,
            runs: Vec::new(),
            notes: Notes::default(),
            notes_saved: true,
            has_met: false,
            their_latest: None,
            has_named_a_run: false,
            pending_bytes: 0,
            offer_outdated: true,
            offer_was_cut: false,
            last_release: 0,
        }
    }

    pub fn restore(&mut self, record: &[u8]) -> Option<()> {
        Record::First(self.notes) = postcard::from_bytes(record).ok()?;
        Some(())
    }

    pub fn add(&mut self, now: Time, shared: &mut Shared, outgoing: Outgoing) {
        let Outgoing { id, order, payload_len, deadline, keyed, progress } = outgoing;
        if self.runs.last().is_none_or(|run| run.id != id.run) {
            self.note_run(id.run);
            if id.run == shared.run && shared.lineage.note_mail() {
                shared.write(shared.lineage.record());
            }
            if self.has_met {
                // After a restart with no note of the recipient's run, this message would be in doubt.
                self.save_notes(shared);
            }
            let doubts = &self.notes.doubts;
            let doubt_below = doubts.iter().find(|(run, _)| *run == id.run).map_or(0, |(_, below)| *below);
            let (messages, wanted) = Default::default();
            let [end, from, launch_from, keyed_below, delivered_below] = [0; 5];
            self.runs.push(Run {
                id: id.run,
                messages,
                wanted,
                end,
                from,
                launch_from,
                keyed_below,
                doubt_below,
                delivered_below,
            });
            self.offer_outdated = true;
        }
        let Some(run) = self.runs.last_mut() else { return };
        run.messages.insert(id.seq, Message { order, payload_len, keyed, deadline, progress, held_since: now });
        run.end = id.seq + 1;
        match progress {
            Progress::Pending => {
                shared.deadlines.insert((deadline, id));
                self.pending_bytes += u64::from(payload_len);
            }
            Progress::Delivered => run.delivered_below = run.end,
            _ => return,
        }
        run.wanted.insert(id.seq..run.end);
    }

    fn note_run(&mut self, run: RunId) {
        let recent = &mut self.notes.recent_runs;
        if !recent.contains(&run) {
            recent.push(run);
            recent.drain(..recent.len().saturating_sub(Talk::RECENT_RUNS));
            self.notes_saved = false;
        }
    }

    fn run(&self, id: RunId) -> Option<&Run> {
        self.runs.iter().rfind(|run| run.id == id)
    }

    fn position(&self, id: RunId) -> Option<usize> {
        self.runs.iter().rposition(|run| run.id == id)
    }

    pub fn get(&self, id: MessageId) -> Option<Message> {
        self.run(id.run)?.messages.get(&id.seq).copied()
    }

    /// The recipient is still to be sent it.
    pub fn is_owed(&self, id: MessageId) -> bool {
        self.run(id.run).is_some_and(|run| id.seq >= run.from && run.wanted.contains(id.seq))
    }

    pub fn slim(&mut self) {
        self.runs.shrink_to_fit();
        for run in &mut self.runs {
            free_if_empty(&mut run.messages);
            free_seqs_if_empty(&mut run.wanted);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.runs.iter().all(|run| run.messages.is_empty())
    }

    /// Something awaits more than collection.
    pub fn has_work(&self) -> bool {
        self.runs.iter().any(Run::has_work)
    }

    pub fn undelivered(&self) -> impl Iterator<Item = Time> {
        let messages = self.runs.iter().flat_map(|run| run.messages.range(run.from..));
        messages.filter(|(_, message)| message.progress != Progress::Delivered).map(|(_, message)| message.held_since)
    }

    /// No run of the recipient can have any of these, so they may be sent before it has given an account.
    pub fn is_all_new(&self, current: RunId) -> bool {
        self.runs.iter().all(|run| run.id == current && run.doubt_below == 0)
    }

    pub fn next_to_launch(&self, from: OfficeId) -> Option<(MessageId, Message)> {
        self.runs.iter().find_map(|run| {
            let seq = run.wanted.first_from(run.launch_from.max(run.from))?;
            Some((MessageId { from, to: self.to, run: run.id, seq }, *run.messages.get(&seq)?))
        })
    }

    pub fn mark_launched(&mut self, id: MessageId) {
        if let Some(at) = self.position(id.run) {
            self.runs[at].launch_from = id.seq + 1;
        }
    }

    pub fn mark_all_grounded(&mut self) {
        self.runs.iter_mut().for_each(|run| run.launch_from = 0);
    }

    pub fn mark_keyed(&mut self, id: MessageId) {
        let Some(run) = self.position(id.run).map(|at| &mut self.runs[at]) else { return };
        run.keyed_below = run.keyed_below.max(id.seq + 1);
        run.messages.entry(id.seq).and_modify(|message| message.keyed = true);
    }

    /// The recipient's living run is now `their_run`, and nothing is known of what it holds.
    pub fn meet(&mut self, current: RunId, their_run: RunId) {
        let is_same = self.notes.their_run == Some(their_run);
        for run in &mut self.runs {
            run.from = 0;
            if !is_same && run.id != current {
                // This disk may be older than what that run went on to send.
                run.doubt_below = run.end;
            } else if !is_same && self.has_met {
                let is_planted = splitmesh_planted::is_planted(splitmesh_planted::Bug::FalseMarks);
                run.doubt_below = if is_planted { u64::MAX } else { run.keyed_below };
            }
        }
        let doubts = self.runs.iter().filter(|run| run.doubt_below > 0).map(|run| (run.id, run.doubt_below)).collect();
        (self.notes.their_run, self.notes.doubts) = (Some(their_run), doubts);
        self.notes_saved &= is_same;
        (self.has_met, self.offer_outdated, self.their_latest) = (true, true, None);
    }

    /// The recipient must be told where `latest` belongs among the offered runs. Returns whether that is news.
    pub fn list(&mut self, shared: &mut Shared, latest: LatestRun) -> bool {
        if !self.has_named_a_run && shared.lineage.hear_of(latest.run) {
            self.has_named_a_run = true;
            shared.write(shared.lineage.record());
        }
        let is_news = self.their_latest.replace(latest) != Some(latest);
        self.offer_outdated |= is_news;
        if is_news && self.is_foreign(shared, latest) {
            self.give_up_before(shared, shared.lineage.first_after(latest));
        }
        is_news
    }

    fn is_foreign(&self, shared: &Shared, latest: LatestRun) -> bool {
        shared.lineage.position(latest.run).is_none() && !self.notes.recent_runs.contains(&latest.run)
    }

    /// The next offer lets later messages overtake these, so they must stay withdrawn even if the recipient forgets that.
    fn give_up_before(&mut self, shared: &mut Shared, start: usize) {
        let (from, to) = (shared.id, self.to);
        let runs = self.runs.iter().filter(|run| shared.lineage.position(run.id) < Some(start));
        let ids = runs.flat_map(|run| run.messages.keys().map(|&seq| MessageId { from, to, run: run.id, seq }));
        let pending: Vec<MessageId> = ids.filter(|id| self.is_pending(*id)).collect();
        pending.into_iter().for_each(|id| self.give_up(shared, id, Reason::Superseded, false));
    }

    fn save_notes(&mut self, shared: &mut Shared) {
        if !std::mem::replace(&mut self.notes_saved, true) {
            let value = Some(append(&Record::First(self.notes.clone()), Vec::new()));
            shared.write(Write::Record { key: RecordKey { peer: self.to, run: None }, value });
        }
    }

    /// Lists the recent runs that are finished, and the recipient's latest, each in its place. One that this disk has
    /// not been through goes after all runs that are not surely later, and so the recipient closes those.
    pub fn offer(&mut self, shared: &mut Shared) -> Vec<RunOffer> {
        self.save_notes(shared);
        let mut offers = self.unfinished_runs(shared.run);
        let finished = self.notes.recent_runs.iter().filter(|run| self.run(**run).is_none());
        offers.extend(finished.copied().map(RunOffer::finished).take(RUNS_OFFERED - offers.len()));
        let latest = self.their_latest.filter(|latest| offers.iter().all(|offered| offered.run != latest.run));
        offers.extend(latest.map(|latest| RunOffer::finished(latest.run)));
        let foreign = latest.filter(|latest| self.is_foreign(shared, *latest));
        offers.sort_by_cached_key(|offered| match (shared.lineage.position(offered.run), foreign) {
            (Some(at), _) => 2 * at + 1,
            (None, Some(foreign)) if foreign.run == offered.run => 2 * shared.lineage.first_after(foreign),
            (None, _) => 0,
        });
        offers
    }

    fn unfinished_runs(&mut self, current: RunId) -> Vec<RunOffer> {
        let (mut offers, mut room) = (Vec::new(), Talk::MAX_RANGES);
        (self.offer_outdated, self.offer_was_cut) = (false, self.runs.len() > RUNS_OFFERED);
        // Runs that await only collection give way to those with something to deliver.
        let delivered = self.runs.iter().take_while(|run| !run.has_work()).count();
        let left_out = delivered.min(self.runs.len().saturating_sub(RUNS_OFFERED));
        for run in self.runs.iter().skip(left_out).take(RUNS_OFFERED) {
            let floor = run.messages.keys().next().copied().unwrap_or(run.end);
            let from = run.from.max(floor);
            let (wanted, cut) = run.wanted.excerpt(from, &mut room);
            let tail = match cut {
                Some(_) => Tail::Cut,
                None if run.id == current => Tail::Open,
                None => Tail::Ended,
            };
            let Run { id, doubt_below, delivered_below, end, .. } = *run;
            offers.push(RunOffer {
                run: id,
                floor,
                from,
                wanted,
                end: cut.unwrap_or(end),
                tail,
                doubt_below,
                delivered_below,
            });
            if cut.is_some() {
                self.offer_was_cut = true;
                break;
            }
        }
        offers
    }

    /// Stops offering a message. It fails at once only if no share of it can exist, or nobody is left to ask.
    pub fn give_up(&mut self, shared: &mut Shared, id: MessageId, reason: Reason, recipient_is_gone: bool) {
        let (Some(at), Some(message)) = (self.position(id.run), self.get(id)) else { return };
        let may_be_out = message.keyed || id.run != shared.run;
        let progress = match message.progress {
            Progress::Pending if !may_be_out => Progress::Failed { reason, maybe_delivered: false },
            Progress::Pending | Progress::Overdue(_) if recipient_is_gone => {
                Progress::Failed { reason, maybe_delivered: true }
            }
            Progress::Pending => Progress::Overdue(reason),
            other => other,
        };
        self.runs[at].wanted.remove(id.seq..id.seq + 1);
        self.offer_outdated = true;
        self.set(shared, at, id.seq, progress);
        self.drop_finished_runs(shared.run);
    }

    pub fn is_pending(&self, id: MessageId) -> bool {
        self.get(id).is_some_and(|message| message.progress == Progress::Pending)
    }

    pub fn overdue(&self, from: OfficeId) -> Vec<MessageId> {
        let messages =
            self.runs.iter().flat_map(|run| run.messages.iter().map(|(seq, message)| (run.id, *seq, message)));
        let overdue = messages.filter(|(.., message)| matches!(message.progress, Progress::Overdue(_)));
        overdue.map(|(run, seq, _)| MessageId { from, to: self.to, run, seq }).collect()
    }

    /// Returns whether it told anything new.
    pub fn on_account(&mut self, now: Time, shared: &mut Shared, account: &RunAccount) -> bool {
        // An earlier run's receipt may be lost. Its messages must not stay pending behind ones known to have arrived.
        let is_next = |at: &usize| !self.runs[..*at].iter().any(Run::has_work);
        let Some(at) = self.position(account.run).filter(is_next) else { return false };
        let run = &mut self.runs[at];
        if account.next < run.delivered_below && run.from == 0 && !account.closed {
            shared.links.warn_sparingly(
                now,
                Warning::RecipientRolledBack(crate::OfficeName::of(shared.links.roster(), self.to)),
            );
        }
        let reached = if account.closed { run.end } else { account.next.min(run.end) }.max(run.from);
        let judged: Vec<(u64, Message)> =
            run.messages.range(run.from..reached).map(|(seq, message)| (*seq, *message)).collect();
        let mut is_news = std::mem::replace(&mut run.from, reached) != reached;
        for (seq, message) in judged {
            let progress = verdict(seq, message, account, seq < self.runs[at].doubt_below);
            let is_surprise = match progress {
                Progress::Failed { reason, .. } => reason == Reason::Superseded,
                _ => !message.keyed && message.progress == Progress::Pending,
            };
            if is_surprise {
                shared.links.warn_sparingly(
                    now,
                    Warning::OutboxRolledBack(crate::OfficeName::of(shared.links.roster(), self.to)),
                );
            }
            self.set(shared, at, seq, progress);
        }
        for collected in account.uncollected.missing_in(0..account.next.min(reached)) {
            while let Some((&seq, _)) = self.runs[at].messages.range(collected.clone()).next() {
                self.set(shared, at, seq, Progress::Collected);
                is_news = true;
            }
        }
        self.offer_outdated |= self.offer_was_cut && is_news;
        self.drop_finished_runs(shared.run);
        is_news
    }

    fn set(&mut self, shared: &mut Shared, at: usize, seq: u64, progress: Progress) {
        let run = &mut self.runs[at];
        let Some(message) = run.messages.get_mut(&seq).filter(|message| message.progress != progress) else { return };
        let id = MessageId { from: shared.id, to: self.to, run: run.id, seq };
        if std::mem::replace(&mut message.progress, progress) == Progress::Pending {
            shared.deadlines.remove(&(message.deadline, id));
            self.pending_bytes -= u64::from(message.payload_len);
        }
        if matches!(progress, Progress::Delivered | Progress::Collected) {
            run.delivered_below = run.delivered_below.max(seq + 1);
        }
        if progress.is_settled() {
            run.messages.remove(&seq);
            run.wanted.remove(seq..seq + 1);
        } else if progress == Progress::Delivered {
            run.wanted.insert(seq..seq + 1);
        }
        let write = shared.write(Write::Progress { id, progress });
        if progress != Progress::Delivered {
            self.last_release = write;
        }
    }

    fn drop_finished_runs(&mut self, current: RunId) {
        self.runs.retain(|run| run.id == current || !run.messages.is_empty());
    }
}

/// What becomes of a message that the recipient has gone past. With `doubt`, an earlier run of it may have shown it.
fn verdict(seq: u64, message: Message, account: &RunAccount, doubt: bool) -> Progress {
    let reached = seq < account.next;
    let forgotten = seq < account.known_from;
    if reached && account.uncollected.contains(seq) && !account.passed.contains(seq) {
        return Progress::Delivered;
    }
    match message.progress {
        _ if reached && !forgotten && !account.passed.contains(seq) => Progress::Collected,
        Progress::Delivered => Progress::DeliveredButLost,
        Progress::Overdue(reason) => Progress::Failed { reason, maybe_delivered: doubt || forgotten },
        _ => Progress::Failed { reason: Reason::Superseded, maybe_delivered: doubt || forgotten },
    }
}
