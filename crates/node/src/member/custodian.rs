//! The thread that looks after the copies: it verifies this member's, repairs those that are too few, adopts content
//! from before the store was a member's, and says when the disk is full.

use super::proposal::{Action, Proposal};
use super::shared::Shared;
use super::transfers::Transfers;
use super::waiters::Proposed;
use parking_lot::Mutex;
use splitmesh_placement::{Address, Job, Kind, Members, Repairer, Report, Room, Scrubber, Session, Shelf, Step, Write};
use splitmesh_protocol::store::Limits;
use splitmesh_sharing::MAX_BODY;
use splitmesh_store::{Adoption, Item, Page, Reader, Result, Slot, lacks_parity, unstrip_parity};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

const IDLE_PAUSE: Duration = Duration::from_secs(1);
const LOOK_FOR_STOP: Duration = Duration::from_millis(50);
/// While there is mail, copying rests this many times as long as it takes, and so has a tenth of the link.
const REST_FACTOR: u32 = 9;
/// A step that took longer met a stall or an outage, and had no part of the link meanwhile.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// A member counts as full once its inbox has no room for this, and no longer once it has room for twice as much.
const LEAST_INBOX_ROOM: u64 = 2 * MAX_BODY as u64;

/// Ends a pause.
pub enum Nudge {
    Suspect(Address),
    /// The members have changed, or this one is stopping.
    Look,
}

/// One walk over the rows that may need adopting.
#[derive(Default)]
struct Pass {
    /// In the first, each member takes only its part of the pages.
    number: u32,
    page: Page,
    pages_seen: usize,
    is_clean: bool,
    /// The first thing that it could not read, and that the last pass could not.
    unreadable: Option<Item>,
    stuck_at: Option<Item>,
}

pub struct Custodian {
    shared: Arc<Shared>,
    transfers: Transfers,
    reader: Arc<Mutex<Reader>>,
    limits: Limits,
    repairer: Repairer,
    scrubber: Scrubber,
    pass: Pass,
    started: Instant,
    copies_again_at: Instant,
    /// While its copies count.
    scrubs_again_at: Instant,
}

impl Custodian {
    pub fn new(transfers: Transfers, reader: Arc<Mutex<Reader>>, limits: Limits) -> Self {
        let shared = transfers.shared.clone();
        let (repairer, scrubber, now) = (Repairer::new(shared.member), Scrubber::new(shared.member), Instant::now());
        let (pass, started, copies_again_at, scrubs_again_at) = (Pass::default(), now, now, now);
        Self { shared, transfers, reader, limits, repairer, scrubber, pass, started, copies_again_at, scrubs_again_at }
    }

    pub fn run(mut self, nudges: &Receiver<Nudge>) {
        while !self.shared.is_stopping.load(Relaxed) {
            let pause = self.take_steps().unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot look after this member's copies yet");
                IDLE_PAUSE
            });
            match nudges.recv_timeout(pause) {
                Ok(Nudge::Suspect(address)) => {
                    self.scrubber.suspect(address);
                    self.scrubs_again_at = Instant::now();
                }
                Ok(Nudge::Look) | Err(_) => {}
            }
        }
    }

    /// Says how long to pause.
    fn take_steps(&mut self) -> Result<Duration> {
        let (members, is_in_view) = {
            let placement = self.shared.copies.placement.lock();
            (placement.members.clone(), placement.is_in_view)
        };
        let Some(session) = members.session_of(self.shared.member).filter(|_| is_in_view) else {
            return Ok(IDLE_PAUSE);
        };
        self.report_room(&members)?;
        let has_more_to_verify = self.scrub(session, &members)?;
        let rest = self.copies_again_at.saturating_duration_since(Instant::now());
        let has_more_to_copy = !rest.is_zero() || self.repair(&members)? || self.adopt(&members)?;
        Ok(match (has_more_to_verify, has_more_to_copy) {
            (true, _) => Duration::ZERO,
            (false, true) => self.copies_again_at.saturating_duration_since(Instant::now()).min(IDLE_PAUSE),
            (false, false) => IDLE_PAUSE,
        })
    }

    fn report_room(&mut self, members: &Members) -> Result<()> {
        let (disk, me, holding) = (self.reader.lock().disk()?, self.shared.member, &self.shared.copies.holding);
        let (before, for_keys) = (members.room(me), holding.room_for_keys().load(Relaxed));
        let least = |had_room: bool| LEAST_INBOX_ROOM * if had_room { 1 } else { 2 };
        let room = match () {
            () if holding.cannot_write() || disk.inbox_room() < least(before != Room::None) => Room::None,
            () if !disk.can_accept(least(before != Room::None)) => Room::None,
            () if !disk.can_accept(least(members.takes_new_mail(me)) + for_keys) => Room::ForAcceptedMail,
            // Third copies are never given up, so they stop at half of what the disk can hold.
            () if disk.inbox_room() < least(before == Room::Ample) + holding.bytes_in_use() + for_keys => {
                Room::ForNewMail
            }
            () => Room::Ample,
        };
        if room != before {
            self.propose(Action::Report(Report::Room(room)), Vec::new(), Vec::new());
        }
        Ok(())
    }

    /// This and the next two take one step, and say whether there is more to do.
    fn scrub(&mut self, session: Session, members: &Members) -> Result<bool> {
        if members.is_verified(session.member) && Instant::now() < self.scrubs_again_at {
            return Ok(false);
        }
        self.scrubs_again_at = Instant::now() + IDLE_PAUSE;
        let step = self.scrubber.step(
            session,
            members,
            self.shared.copies.holding.bytes_in_use(),
            &mut *self.reader.lock(),
        )?;
        let Step::Report(report, _) = step else { return Ok(matches!(step, Step::Again)) };
        self.warn_of(&report)?;
        Ok(self.propose(Action::Report(report), Vec::new(), Vec::new()))
    }

    fn warn_of(&self, report: &Report) -> Result<()> {
        match report {
            Report::Damaged(damaged) => {
                // Mail that is erased while a step reads it looks damaged too.
                let mut copies = 0;
                for &(address, _) in damaged {
                    copies += self.reader.lock().list(address, 1)?.iter().filter(|it| it.address == address).count();
                }
                if copies > 0 {
                    tracing::warn!(copies, "this member's disk lacks copies, which the others will make again");
                }
            }
            Report::Unreadable(_) => tracing::warn!("this member's disk gives an error for one of its copies"),
            _ => {}
        }
        Ok(())
    }

    fn repair(&mut self, members: &Members) -> Result<bool> {
        let census = self.shared.copies.placement.lock().census.clone();
        self.repairer.room_for_keys = self.shared.copies.holding.room_for_keys().load(Relaxed);
        let (now, mut reader) = (self.started.elapsed(), self.reader.lock());
        let step = match self.repairer.step(now, members, &census, &mut *reader)? {
            Step::Idle => self.repairer.give_parity(now, members, &mut *reader, lacks_parity, unstrip_parity)?,
            step => step,
        };
        drop(reader);
        let Step::Report(report, writes) = step else { return Ok(matches!(step, Step::Again)) };
        self.warn_of(&report)?;
        Ok(self.propose(Action::Report(report), Vec::new(), writes))
    }

    fn adopt(&mut self, members: &Members) -> Result<bool> {
        if !self.shared.store.has_unadopted.load(Relaxed) {
            return Ok(false);
        }
        let serving: Vec<_> = members.sessions().map(|session| session.member).collect();
        let pass = &mut self.pass;
        // By the end of the first pass the others have adopted most of what they can read.
        let is_first = pass.number == 0;
        let (reader, is_lost) = (self.reader.lock(), |item: &Item| !is_first && self.transfers.do_all_lack(item));
        let Adoption { items, staging, unreadable, next, .. } = reader.adopt(pass.page, &is_lost)?;
        let (slots, mut writes) = (staging.slots, staging.writes);
        drop(reader);
        let is_own_part = pass.number > 0 || serving[pass.pages_seen % serving.len()] == self.shared.member;
        pass.is_clean &= items.is_empty() && unreadable.is_none();
        (pass.pages_seen, pass.unreadable) = (pass.pages_seen + 1, pass.unreadable.take().or(unreadable));
        writes
            .iter_mut()
            .filter(|write| !write.bytes.is_empty())
            .for_each(|write| write.missing = members.copies_wanted());
        if is_own_part && !items.is_empty() && !self.propose(Action::Adopt(items), slots, writes) {
            return Ok(false);
        }
        let pass = &mut self.pass;
        let Some(next) = next else {
            self.shared.store.has_unadopted.store(!pass.is_clean, Relaxed);
            let stuck_at = pass.unreadable.take();
            if let Some(item) = stuck_at.as_ref().filter(|_| stuck_at != pass.stuck_at) {
                tracing::warn!("cannot read {item}: no failure can be spared until another member has, or it is gone");
            }
            *pass = Pass { number: pass.number + 1, is_clean: true, stuck_at, ..Pass::default() };
            return Ok(false);
        };
        pass.page = next;
        Ok(true)
    }

    /// Waits for the outcome, and says whether it was applied.
    fn propose(&mut self, action: Action, slots: Vec<Slot>, writes: Vec<Write>) -> bool {
        let (entry, (done, outcome)) = (Proposal::new(self.limits, action, slots).encode(), mpsc::channel());
        let (began, mail_before, is_copying) =
            (Instant::now(), self.shared.store.mail_entries.load(Relaxed), !writes.is_empty());
        let ticket = self.shared.waiters.ticket(Some(Proposed::Custodian(done)));
        self.shared.writing.submit(Job::new(ticket, Kind::Repair, entry, writes));
        let is_applied = loop {
            match outcome.recv_timeout(LOOK_FOR_STOP) {
                Err(RecvTimeoutError::Timeout) if !self.shared.is_stopping.load(Relaxed) => {}
                outcome => break outcome.is_ok(),
            }
        };
        if is_copying && self.shared.store.mail_entries.load(Relaxed) > mail_before {
            self.copies_again_at = Instant::now() + began.elapsed().min(LONGEST_STEP) * REST_FACTOR;
        }
        is_applied
    }
}
