//! Takes a member's entries to the log, each once enough holders have synced its blobs, and the `window` has room.

mod copies;
mod line;
mod window;

use crate::delay::QueueDelay;
use crate::holder::{Put, Refusal};
use crate::manifest::{Manifest, Receipt, Turn, Written};
use crate::members::{MemberId, Members, Session};
use bytes::Bytes;
use copies::Copies;
use line::{Line, Slot};
use splitmesh_planted::{Bug, is_planted};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;
pub use window::LogPace;
use window::Window;

/// Before a job that found too few holders asks them all again.
const RETRY: Duration = Duration::from_millis(250);
/// How long a request or a repair waits for enough holders, while no bytes move towards one that it could use.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Job {
    pub ticket: u64,
    pub kind: Kind,
    /// What goes into the log beside the manifest.
    pub entry: Bytes,
    pub writes: Vec<Write>,
    /// The entry and the writes that take the turn of commands which find no room.
    pub without_room: Option<(Bytes, Vec<Write>)>,
}

impl Job {
    pub fn new(ticket: u64, kind: Kind, entry: Bytes, writes: Vec<Write>) -> Self {
        Self { ticket, kind, entry, writes, without_room: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The office's commands. They take effect in order, and wait for holders for as long as the session lasts.
    Commands,
    /// A client's request. It may pass any other, and fails if it finds too few holders.
    Request,
    /// Its blobs have copies already, so it takes effect with however many more it makes.
    Repair,
}

#[derive(Clone, Default)]
pub struct Write {
    pub bytes: Bytes,
    pub label: Vec<u8>,
    /// The member that will read it, and had best hold it.
    pub reader: Option<MemberId>,
    /// Below the bar for new mail, a holder takes it only if so much room is left.
    pub leaves_room: u64,
    /// For a repair: the members that are listed already, and how many more are to be.
    pub listed: Vec<MemberId>,
    pub missing: usize,
    /// For a repair: the holders that stay, and in how many zones they and the new ones are to be.
    pub kept: Vec<MemberId>,
    pub zones: usize,
}

pub enum Action {
    /// Answer with [`Writer::on_stored`].
    Put { id: u64, put: Put, bytes: Vec<Bytes> },
    /// Answer with [`Writer::on_outcome`]. They must enter the log in this order. With no ticket, the entry is empty.
    Propose { ticket: Option<u64>, manifest: Manifest, entry: Bytes },
    /// It took no effect.
    Fail { ticket: u64, why: Failure },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    NoRoom,
    TooFewHolders,
    NotServing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was applied, or the session has ended and it may never be.
    Done,
    /// The catalog did not admit it.
    Refused,
}

struct Open {
    job: Job,
    writer: Session,
    turn: Turn,
    since: Duration,
    copies: Vec<Copies>,
    /// Writes that have too few receipts.
    unfinished: usize,
    starved_since: Option<Duration>,
    lacks_room: bool,
    proposed_at: Duration,
}

pub struct Writer {
    me: MemberId,
    members: Members,
    session: Option<Session>,
    lines: BTreeMap<MemberId, Line>,
    /// By job number.
    placing: BTreeMap<u64, Open>,
    proposed: BTreeMap<u64, Open>,
    /// The job numbers of the commands that have yet to be proposed, by turn.
    in_order: BTreeMap<u64, u64>,
    starved: BTreeSet<u64>,
    retry_at: Option<Duration>,
    next_job: u64,
    next_turn: u64,
    next_put: u64,
    actions: VecDeque<Action>,
    /// Of the office's commands, until they are applied.
    command_delay: QueueDelay,
    window: Window,
}

impl Writer {
    pub fn new(me: MemberId) -> Self {
        let (members, session, lines, placing, proposed, in_order, starved, retry_at, actions) = Default::default();
        let (next_job, next_turn, next_put) = (0, 0, 0);
        Self {
            me,
            members,
            session,
            lines,
            placing,
            proposed,
            in_order,
            starved,
            retry_at,
            next_job,
            next_turn,
            next_put,
            actions,
            command_delay: QueueDelay::default(),
            window: Window::default(),
        }
    }

    pub fn submit(&mut self, now: Duration, job: Job) {
        let turn = match job.kind {
            Kind::Commands => Turn::InOrder(self.next_turn),
            Kind::Request => Turn::Any,
            Kind::Repair => Turn::Repair,
        };
        self.next_turn += u64::from(job.kind == Kind::Commands);
        self.begin(now, job, turn);
    }

    /// `is_in_view` says whether the member's session is this very process's.
    pub fn on_members(&mut self, now: Duration, members: &Members, is_in_view: bool) {
        let has_new_rule = !self.members.wants_as(members);
        self.members.clone_from(members);
        let session = members.session_of(self.me).filter(|_| is_in_view);
        if std::mem::replace(&mut self.session, session) != session {
            let failed = take(&mut self.placing).into_values();
            self.actions.extend(failed.map(|open| Action::Fail { ticket: open.job.ticket, why: Failure::NotServing }));
            (self.lines, self.in_order, self.starved, self.next_turn, self.window) = Default::default();
        }
        let ended: Vec<_> = self.lines.extract_if(.., |_, line| !members.is_current(line.holder())).collect();
        for holder in members.sessions() {
            self.lines.entry(holder.member).or_insert_with(|| Line::new(holder));
        }
        for (member, line) in ended {
            self.ask_others(now, member, line.into_slots());
        }
        let outdated = self.placing.extract_if(.., |_, open| has_new_rule && open.job.kind != Kind::Repair);
        outdated.collect::<Vec<_>>().into_iter().for_each(|(_, open)| self.begin(now, open.job, open.turn));
    }

    /// With the offset of each of the put's blobs.
    pub fn on_stored(&mut self, now: Duration, id: u64, stored: Result<Vec<u64>, Refusal>) {
        let answered = |line: &mut Line| {
            let (was_ready, slots) = (line.is_ready(now), line.end_put(now, id, stored.as_ref().err())?);
            Some((line.holder(), slots, !was_ready && line.is_ready(now)))
        };
        let Some((holder, slots, has_caught_up)) = self.lines.values_mut().find_map(answered) else { return };
        if has_caught_up {
            // With no holder to spare, all that came while this one was late has waited for it.
            self.retry_at = self.retry_at.map(|_| now);
        }
        match stored {
            Ok(offsets) => {
                for (slot, offset) in slots.into_iter().zip(offsets) {
                    self.take_receipt(now, slot, Receipt { holder, offset });
                }
            }
            Err(refusal) => {
                for slot in slots.iter().filter(|_| refusal == Refusal::NoRoom) {
                    self.placing.entry(slot.job).and_modify(|open| {
                        open.lacks_room = true;
                        open.copies[slot.write].refused_by.push(holder.member);
                    });
                }
                self.ask_others(now, holder.member, slots);
            }
        }
    }

    pub fn on_outcome(&mut self, now: Duration, job: u64, outcome: Outcome) {
        let Some(open) = self.proposed.remove(&job) else { return };
        self.leave_window(now, &open);
        if outcome == Outcome::Done {
            if open.job.kind == Kind::Commands {
                self.command_delay.note(now, open.since);
            }
            return;
        }
        if Some(open.writer) != self.session {
            return self.actions.push_back(Action::Fail { ticket: open.job.ticket, why: Failure::NotServing });
        }
        // The commands that were proposed after it are out of turn, and will be refused too.
        let follows = |later: &Open| later.writer == open.writer && later.job.kind == Kind::Commands;
        let is_ordered = open.job.kind == Kind::Commands;
        let later: Vec<_> = self.proposed.extract_if(.., |_, later| is_ordered && follows(later)).collect();
        later.iter().for_each(|(_, open)| self.leave_window(now, open));
        for open in std::iter::once(open).chain(later.into_iter().map(|(_, open)| open)) {
            self.begin(now, open.job, open.turn);
        }
    }

    /// `moved_at` says when a holder last took bytes of a put that is on its way. Call it when [`Self::due_at`] has come.
    pub fn note_progress(&mut self, moved_at: impl Fn(MemberId) -> Option<Duration>) {
        self.lines.iter_mut().for_each(|(holder, line)| line.note_progress(moved_at(*holder)));
    }

    /// `backlog_of` says how long a member has lately needed for what it had left to apply. One whose disk is known to be
    /// slow does not set the pace, and a member that is alone commits as a plain office does.
    pub fn note_backlogs(&mut self, backlog_of: impl Fn(MemberId) -> Duration) {
        let counted = self.lines.keys().filter(|id| self.lines.len() > 1 && !self.members.is_slow(**id));
        self.window.set_backlog(counted.map(|id| backlog_of(*id)).max().unwrap_or_default());
    }

    /// How much longer the office's commands take than they would with no queue.
    pub fn command_delay(&self, now: Duration) -> Duration {
        self.command_delay.get(now).unwrap_or_default()
    }

    pub fn log_pace(&self) -> LogPace {
        self.window.pace(self.next_commands().is_some())
    }

    /// Whether a job has yet to be proposed.
    pub fn is_placing(&self) -> bool {
        !self.placing.is_empty()
    }

    /// When the blob that has waited longest for a holder's window began to.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.lines.values().filter_map(Line::waiting_since).min()
    }

    /// When [`Self::poll`] has more to do though nothing has happened.
    pub fn due_at(&self) -> Option<Duration> {
        let opens_at = self.next_commands().and_then(|_| self.window.opens_at());
        self.lines.values().filter_map(Line::late_at).chain(self.retry_at).chain(opens_at).min()
    }

    pub fn poll(&mut self, now: Duration) -> Option<Action> {
        if self.actions.is_empty() {
            self.pass_over_the_late(now);
            self.retry_the_starved(now);
            self.send_puts(now);
            self.propose_commands(now);
        }
        self.actions.pop_front()
    }

    fn begin(&mut self, now: Duration, job: Job, turn: Turn) {
        let Some(writer) = self.session else {
            return self.actions.push_back(Action::Fail { ticket: job.ticket, why: Failure::NotServing });
        };
        let wanted = if is_planted(Bug::LoggedBeforeSecondCopy) { 1 } else { self.members.copies_wanted() };
        let needed = |write: &Write| match job.kind {
            Kind::Repair => Copies::new(write.missing, write.zones),
            Kind::Commands | Kind::Request => Copies::new(wanted, self.members.zones_wanted().min(wanted)),
        };
        let copies: Vec<_> = job.writes.iter().map(needed).collect();
        let (number, writes) = (self.next_job, copies.len());
        let unfinished = copies.iter().filter(|copies| !copies.is_done).count();
        self.next_job += 1;
        let open = Open {
            job,
            writer,
            turn,
            since: now,
            copies,
            unfinished,
            starved_since: None,
            lacks_room: false,
            proposed_at: now,
        };
        self.placing.insert(number, open);
        if let Turn::InOrder(turn) = turn {
            self.in_order.insert(turn, number);
        }
        (0..writes).for_each(|write| self.ask_holders(now, number, write));
        self.propose_if_ready(now, number);
    }

    /// Asks as many more holders as one write lacks, each in another zone if it can: this member and its reader first,
    /// and then the least busy. One that is full or slow comes last.
    fn ask_holders(&mut self, now: Duration, job: u64, index: usize) {
        let Some(open) = self.placing.get_mut(&job) else { return };
        let (write, copies, members) = (&open.job.writes[index], &mut open.copies[index], &self.members);
        while !copies.has_asked_enough(write, members) {
            let is_candidate = |(id, line): &(&MemberId, &mut Line)| {
                copies.can_use(**id, write, members) && !members.is_leaving(**id) && line.is_ready(now)
            };
            let best = self.lines.iter_mut().filter(is_candidate).min_by_key(|(id, line)| {
                (
                    members.is_full(**id),
                    !members.takes_new_mail(**id),
                    members.is_slow(**id),
                    !copies.adds_zone(**id, write, members),
                    **id != self.me,
                    Some(**id) != write.reader,
                    line.load(),
                )
            });
            let Some((id, line)) = best else {
                open.starved_since.get_or_insert(now);
                self.starved.insert(job);
                self.retry_at.get_or_insert(now + RETRY);
                if open.lacks_room && open.job.kind != Kind::Commands {
                    self.fail(job, Failure::NoRoom);
                } else if open.lacks_room
                    && let Some((entry, writes)) = open.job.without_room.take()
                {
                    // If they waited, so would the later commands that make room.
                    let (instead, turn) = (Job::new(open.job.ticket, open.job.kind, entry, writes), open.turn);
                    self.placing.remove(&job);
                    self.begin(now, instead, turn);
                }
                return;
            };
            copies.asked.push(*id);
            let is_new_mail = open.job.kind != Kind::Commands;
            line.push(Slot { job, write: index, len: write.bytes.len() as u64, is_new_mail, since: now });
        }
    }

    fn ask_others(&mut self, now: Duration, instead_of: MemberId, slots: Vec<Slot>) {
        for slot in slots {
            let forget = |open: &mut Open| open.copies[slot.write].asked.retain(|id| *id != instead_of);
            self.placing.entry(slot.job).and_modify(forget);
            self.ask_holders(now, slot.job, slot.write);
        }
    }

    fn take_receipt(&mut self, now: Duration, slot: Slot, receipt: Receipt) {
        let Some(open) = self.placing.get_mut(&slot.job) else { return };
        if open.copies[slot.write].is_finished_by(receipt, &open.job.writes[slot.write], &self.members) {
            open.unfinished -= 1;
            self.propose_if_ready(now, slot.job);
        }
    }

    fn propose_if_ready(&mut self, now: Duration, job: u64) {
        if self.placing.get(&job).is_some_and(|open| open.unfinished == 0 && open.job.kind != Kind::Commands) {
            self.propose(now, job);
        }
        self.propose_commands(now);
    }

    /// The job whose turn it is, if it has its copies.
    fn next_commands(&self) -> Option<u64> {
        let job = self.in_order.values().next();
        job.copied().filter(|job| self.placing.get(job).is_some_and(|open| open.unfinished == 0))
    }

    fn propose_commands(&mut self, now: Duration) {
        while self.window.has_room(now)
            && let Some(job) = self.next_commands()
        {
            self.in_order.pop_first();
            self.window.enter(now, self.placing[&job].job.entry.len() as u64);
            self.propose(now, job);
        }
    }

    fn leave_window(&mut self, now: Duration, open: &Open) {
        if open.job.kind == Kind::Commands && Some(open.writer) == self.session {
            self.window.leave(now, open.proposed_at, open.job.entry.len() as u64, self.next_commands().is_some());
        }
    }

    fn propose(&mut self, now: Duration, job: u64) {
        let Some(open) = self.placing.remove(&job) else { return };
        if open.lacks_room && open.starved_since.is_some() {
            self.placing.values_mut().for_each(|other| other.lacks_room = false);
        }
        let written = |(write, copies): (&Write, &Copies)| Written {
            len: write.bytes.len() as u64,
            label: write.label.clone(),
            receipts: copies.receipts.clone(),
        };
        let blobs = open.job.writes.iter().zip(&open.copies).map(written).collect();
        let manifest = Manifest { turn: open.turn, blobs, ..self.empty_manifest(open.writer, job) };
        let (ticket, entry) = (Some(open.job.ticket), open.job.entry.clone());
        self.actions.push_back(Action::Propose { ticket, manifest, entry });
        self.proposed.insert(job, Open { proposed_at: now, ..open });
    }

    /// An empty entry follows, so that the holders erase what they took of it.
    fn fail(&mut self, job: u64, why: Failure) {
        let Some(open) = self.placing.remove(&job) else { return };
        let manifest = self.empty_manifest(open.writer, job);
        self.actions.push_back(Action::Fail { ticket: open.job.ticket, why });
        self.actions.push_back(Action::Propose { ticket: None, manifest, entry: Bytes::new() });
    }

    fn empty_manifest(&self, writer: Session, job: u64) -> Manifest {
        let oldest = self.placing.keys().next().filter(|_| !is_planted(Bug::OrphanFreedTooEarly));
        Manifest { writer, job, passed_below: *oldest.unwrap_or(&self.next_job), turn: Turn::Any, blobs: Vec::new() }
    }

    /// A late holder's receipt still counts if it comes before another's.
    fn pass_over_the_late(&mut self, now: Duration) {
        let late: Vec<_> = self.lines.iter_mut().filter_map(|(id, line)| Some((*id, line.take_late(now)?))).collect();
        late.into_iter().for_each(|(member, slots)| self.ask_others(now, member, slots));
    }

    fn is_stuck(&self, now: Duration, open: &Open) -> bool {
        let is_of_use = |holder: MemberId| {
            let mut unfinished = open.copies.iter().zip(&open.job.writes).filter(|(copies, _)| !copies.is_done);
            !self.members.is_leaving(holder)
                && unfinished.any(|(it, write)| it.asked.contains(&holder) || it.can_use(holder, write, &self.members))
        };
        open.starved_since.is_some_and(|since| since + PATIENCE <= now)
            && !self.lines.iter().any(|(holder, line)| line.has_moved_since(now - PATIENCE) && is_of_use(*holder))
    }

    fn retry_the_starved(&mut self, now: Duration) {
        if self.retry_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for job in take(&mut self.starved) {
            if self.placing.get(&job).is_some_and(|open| open.job.kind != Kind::Commands && self.is_stuck(now, open)) {
                self.fail(job, Failure::TooFewHolders);
            }
            let Some(open) = self.placing.get_mut(&job) else { continue };
            // Only the first command tries for room, so that the others do not flood the full disks.
            let is_behind = open.job.kind == Kind::Commands && self.in_order.values().next() != Some(&job);
            if open.lacks_room && is_behind {
                self.starved.insert(job);
                self.retry_at = Some(now + RETRY);
                continue;
            }
            open.copies.iter_mut().for_each(|copies| copies.refused_by.clear());
            (0..open.copies.len()).for_each(|write| self.ask_holders(now, job, write));
        }
    }

    fn send_puts(&mut self, now: Duration) {
        let Some(writer) = self.session else { return };
        let (writers, is_wanted) =
            (self.lines.len().max(2) as u64 - 1, |slot: &Slot| self.placing.contains_key(&slot.job));
        for line in self.lines.values_mut() {
            while let Some(slots) = line.begin_put(now, self.next_put, writers, is_wanted) {
                let writes = || slots.iter().map(|it| &self.placing[&it.job].job.writes[it.write]);
                let bytes = writes().map(|write| write.bytes.clone()).collect();
                let leaves_room = writes().map(|write| write.leaves_room).max().unwrap_or(0);
                let (is_new_mail, blobs) = (slots[0].is_new_mail, slots.iter().map(|it| (it.job, it.len)).collect());
                // New mail waits because it gives way, which is no sign that the holder's link is full.
                let since = if is_new_mail { now } else { slots[0].since };
                let put = Put { writer, holder: line.holder(), is_new_mail, leaves_room, since, blobs };
                self.actions.push_back(Action::Put { id: self.next_put, put, bytes });
                self.next_put += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests;
