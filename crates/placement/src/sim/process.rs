//! One process of a member. It joins the parts as the node's threads do.

use super::disk::Disk;
use super::replica::{Database, Entry, Operation};
use crate::{
    Address, Blob, Census, Holder, Job, Kind, MemberId, Members, Outcome, Reading, Repairer, Scrubber, Shelf, Step,
    Write, Writer, blocks,
};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

pub const LONGEST_BLOB: usize = 1 << 20;

pub fn bytes_of(len: u64) -> Bytes {
    static ZEROS: [u8; LONGEST_BLOB] = [0; _];
    Bytes::from_static(&ZEROS[..len as usize])
}

pub struct Process {
    pub id: u64,
    pub me: MemberId,
    pub db: Database,
    /// The database as a sync that is under way will leave it.
    pub syncing: Option<Database>,
    pub census: Census,
    pub holder: Holder,
    pub writer: Writer,
    pub is_in_view: bool,
    pub open_tickets: BTreeSet<u64>,
    pub commands_issued: u64,
    /// Its proposals reach the log in order.
    pub last_proposal_at: Duration,
    pub wake_at: Option<Duration>,
    /// Bytes that each entry is made longer by.
    pub padding: usize,
    /// As of their last change.
    members: Members,
    repairer: Repairer,
    scrubber: Scrubber,
    upkeep_ticket: Option<u64>,
    is_scrubbers_turn: bool,
    next_ticket: u64,
}

struct OwnCopies<'a>(&'a Database, &'a Disk);

impl Shelf for OwnCopies<'_> {
    type Error = Infallible;

    /// Short pages, so that a pass takes many steps.
    fn list(&mut self, from: Address, _: usize) -> Result<Vec<Blob>, Infallible> {
        Ok(self.0.blobs.range(from..).take(16).map(|(_, blob)| blob.clone()).collect())
    }

    fn end(&mut self) -> Result<Address, Infallible> {
        Ok(self.0.members.next_address())
    }

    fn read(&mut self, blob: &Blob, offset: u64) -> Result<Reading, Infallible> {
        Ok(if self.1.reads(offset, blob.len) { Reading::Sound(bytes_of(blob.len)) } else { Reading::Damaged })
    }
}

impl Process {
    pub fn start(id: u64, me: MemberId, db: Database) -> Self {
        let own = db.blobs.values().filter_map(|blob| blob.offset_at(me).map(|at| blocks(at..at + blob.len)));
        Self {
            id,
            me,
            holder: Holder::new(me, crate::Named { listed: own.collect(), ..Default::default() }),
            census: db.census(),
            members: db.members.clone(),
            db,
            syncing: None,
            writer: Writer::new(me),
            is_in_view: false,
            open_tickets: BTreeSet::new(),
            commands_issued: 0,
            last_proposal_at: Duration::ZERO,
            wake_at: None,
            padding: 0,
            repairer: Repairer::new(me),
            scrubber: Scrubber::new(me),
            upkeep_ticket: None,
            is_scrubbers_turn: false,
            next_ticket: 0,
        }
    }

    pub fn submit(&mut self, now: Duration, kind: Kind, operation: &Operation, writes: Vec<Write>) -> u64 {
        let (ticket, mut entry) = (self.next_ticket, postcard::to_stdvec(operation).unwrap());
        entry.resize(entry.len() + self.padding, 0);
        self.next_ticket += 1;
        self.open_tickets.insert(ticket);
        self.writer.submit(now, Job::new(ticket, kind, entry.into(), writes));
        ticket
    }

    pub fn on_failure(&mut self, ticket: u64) {
        self.open_tickets.remove(&ticket);
    }

    /// The holder and the writer hear of a batch only as it ends, and of the members only if they have changed.
    pub fn apply(&mut self, now: Duration, batch: &[Entry], disk: &Disk) {
        let (mut events, mut outcomes, members_before) = (Vec::new(), Vec::new(), self.db.members.clone());
        for entry in batch {
            let is_admitted = self.db.apply(entry, &mut events);
            match entry {
                Entry::View(group) => self.is_in_view = group.serving.get(&self.me).is_some_and(|it| it.1 == self.id),
                Entry::Proposal { process, ticket, manifest, .. } if *process == self.id => {
                    outcomes.push((manifest.job, if is_admitted { Outcome::Done } else { Outcome::Refused }));
                    ticket.iter().filter(|_| is_admitted).for_each(|ticket| _ = self.open_tickets.remove(ticket));
                }
                Entry::Proposal { .. } => {}
            }
        }
        for event in &events {
            self.holder.on_event(event);
            self.census.on_event(event);
        }
        if !self.db.members.stand_as(&members_before) {
            self.members.clone_from(&self.db.members);
            self.holder.on_members(&self.members, self.is_in_view, disk.len());
            self.writer.on_members(now, &self.members, self.is_in_view);
        }
        outcomes.into_iter().for_each(|(job, outcome)| self.writer.on_outcome(now, job, outcome));
    }

    pub fn erase(&mut self, disk: &mut Disk) {
        let Some(space) = self.holder.space() else { return };
        while let Some(blocks) = space.next_to_erase(u64::MAX) {
            disk.zero(blocks.clone());
            space.note_erased(blocks);
        }
        space.end_round();
    }

    pub fn mend(&mut self, now: Duration, disk: &Disk) {
        let Some(session) = self.db.members.session_of(self.me).filter(|_| self.is_in_view) else { return };
        if self.upkeep_ticket.is_some_and(|ticket| self.open_tickets.contains(&ticket)) {
            return;
        }
        self.is_scrubbers_turn ^= true;
        let (members, shelf) = (&self.members, &mut OwnCopies(&self.db, disk));
        let Ok(step) = match self.is_scrubbers_turn {
            true => self.scrubber.step(session, members, 0, shelf),
            false => self.repairer.step(now, members, &self.census, shelf),
        };
        if let Step::Report(report, writes) = step {
            self.upkeep_ticket = Some(self.submit(now, Kind::Repair, &Operation::Report(report), writes));
        }
    }
}
