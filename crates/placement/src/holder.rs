//! One member's file of bodies: which blocks may take new bytes, and when.
//!
//! A block is *pending* from its write until the log has passed the job that it belongs to, and *named* while the
//! catalog lists it. Pending blocks are known only in memory. So a holder touches no block before it has entered the
//! view: every entry that names an earlier session's blocks has then been applied, or will be refused.

use crate::catalog::{Event, Location};
use crate::claims::Claims;
use crate::members::{MemberId, Members, Session};
use crate::space::{Space, blocks};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::time::Duration;

/// Asks a holder to store some blobs. Their bytes travel beside it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub writer: Session,
    pub holder: Session,
    /// New mail is the first to be refused as a disk fills.
    pub is_new_mail: bool,
    /// The most that any of its writes [asks for](crate::Write::leaves_room).
    pub leaves_room: u64,
    /// When it was ready to go, on its writer's clock.
    pub since: Duration,
    /// Each blob's job and length.
    pub blobs: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    NoRoom,
    /// It does not serve, its disk fails, or it could not be reached.
    Unable,
}

/// The blocks that a database names. A snapshot brings unadopted content at its source's offsets, where the catalog may
/// still list copies that this member has lost. So the two can overlap, and a block is free only once neither has it.
#[derive(Clone, Default)]
pub struct Named {
    /// By the catalog.
    pub listed: Claims,
    /// By rows from before there was one.
    pub unadopted: RangeSet<u64>,
}

pub struct Holder {
    me: MemberId,
    members: Members,
    serving: Option<Serving>,
    /// Also from before it serves: the entries that follow its view come before word of that view.
    passed_below: BTreeMap<Session, u64>,
    /// With those that a crash would bring back into the database.
    named: RangeSet<u64>,
    listed: Claims,
    unadopted: RangeSet<u64>,
    freed: RangeSet<u64>,
    /// Freed by entries that the database's sync under way covers.
    syncing: RangeSet<u64>,
}

struct Serving {
    session: Session,
    space: Space,
    pending: BTreeMap<(Session, u64), Vec<Range<u64>>>,
}

impl Holder {
    /// For the database as it is on the disk.
    pub fn new(me: MemberId, Named { listed, unadopted }: Named) -> Self {
        let named = listed.iter().chain(unadopted.iter()).cloned().collect();
        let (members, serving, passed_below, freed, syncing) = Default::default();
        Self { me, members, serving, passed_below, named, listed, unadopted, freed, syncing }
    }

    /// `is_in_view` says whether the member's session is this very process's.
    pub fn on_members(&mut self, members: &Members, is_in_view: bool, file_len: u64) {
        self.members.clone_from(members);
        let session = members.session_of(self.me).filter(|_| is_in_view);
        if self.serving.as_ref().map(|serving| serving.session) != session {
            let space = Space::new(&self.named, file_len);
            self.serving = session.map(|session| Serving { session, space, pending: BTreeMap::new() });
        }
        self.passed_below.retain(|writer, _| !members.has_ended(*writer));
        if let Some(serving) = &mut self.serving {
            let ended: Vec<_> = serving.pending.keys().copied().filter(|job| members.has_ended(job.0)).collect();
            ended.into_iter().for_each(|job| serving.end_job(job, &self.named));
        }
    }

    pub fn on_event(&mut self, event: &Event) {
        match *event {
            Event::Moved { len, ref before, ref after } => {
                let own = |copies: &Option<Vec<Location>>| {
                    let copy = copies.iter().flatten().find(|copy| copy.member == self.me)?;
                    Some(blocks(copy.offset..copy.offset + len))
                };
                match (own(before), own(after)) {
                    (Some(blocks), None) => {
                        self.listed.remove(blocks.clone());
                        self.free_unless_named(blocks);
                    }
                    (None, Some(blocks)) => self.name(blocks),
                    _ => {}
                }
            }
            Event::Passed { writer, job, below } => {
                self.passed_below.insert(writer, below);
                let Some(serving) = &mut self.serving else { return };
                let passed = serving.pending.range((writer, 0)..(writer, below)).map(|(job, _)| *job);
                for job in passed.chain([(writer, job)]).collect::<Vec<_>>() {
                    serving.end_job(job, &self.named);
                }
            }
        }
    }

    /// A database that is replaying the log meets blocks that were freed and used again between two of its syncs.
    fn name(&mut self, blocks: Range<u64>) {
        self.freed.remove(blocks.clone());
        self.syncing.remove(blocks.clone());
        self.listed.add(blocks.clone());
        self.named.insert(blocks);
    }

    /// The row that named these blocks has been adopted, or has gone.
    pub fn free_unadopted(&mut self, blocks: Range<u64>) {
        self.unadopted.remove(blocks.clone());
        self.free_unless_named(blocks);
    }

    fn free_unless_named(&mut self, blocks: Range<u64>) {
        for unlisted in self.listed.unclaimed(&blocks) {
            self.freed.extend(self.unadopted.gaps(&unlisted));
        }
        if is_planted(Bug::SpaceReusedTooEarly) {
            self.before_sync();
            self.after_sync();
        }
    }

    /// Call before the database begins a sync.
    pub fn before_sync(&mut self) {
        take(&mut self.freed).into_iter().for_each(|blocks| self.syncing.insert(blocks));
    }

    /// Call once it has ended well.
    pub fn after_sync(&mut self) {
        self.after_sync_but_for(|_| RangeSet::new());
    }

    /// `held_of` gives the parts of freed blocks that a backup may still want. They wait for a later sync.
    pub fn after_sync_but_for(&mut self, held_of: impl Fn(&Range<u64>) -> RangeSet<u64>) {
        for freed in take(&mut self.syncing) {
            let held = held_of(&freed);
            for blocks in held.gaps(&freed) {
                self.named.remove(blocks.clone());
                self.space().into_iter().for_each(|space| space.release(blocks.clone()));
            }
            self.syncing.extend(held);
        }
    }

    /// Whether the catalog lists one copy on each of these blocks, and nothing else names any.
    pub fn lists_once(&self, blocks: &Range<u64>) -> bool {
        self.serving.is_some() && self.listed.has_each_once(blocks) && !self.unadopted.overlaps(blocks)
    }

    pub fn awaits_sync(&self) -> bool {
        !(self.freed.is_empty() && self.syncing.is_empty())
    }

    /// Says where to write each blob. The writer may be told once the file is synced.
    pub fn allocate(&mut self, put: &Put) -> Result<Vec<u64>, Refusal> {
        let serving = self.serving.as_mut().filter(|serving| serving.session == put.holder).ok_or(Refusal::Unable)?;
        let passed_below = self.passed_below.get(&put.writer).copied().unwrap_or(0);
        if self.members.has_ended(put.writer) || put.blobs.iter().any(|(job, _)| *job < passed_below) {
            return Err(Refusal::Unable);
        }
        let allocate = |&(job, len): &(u64, u64)| {
            let blocks = serving.space.allocate(len);
            serving.pending.entry((put.writer, job)).or_default().push(blocks.clone());
            blocks.start
        };
        Ok(put.blobs.iter().map(allocate).collect())
    }

    /// Takes back the last allocation, whose writer is refused.
    pub fn undo(&mut self, put: &Put) {
        let Some(serving) = &mut self.serving else { return };
        for (job, _) in put.blobs.iter().rev() {
            let blocks = serving.pending.get_mut(&(put.writer, *job)).and_then(Vec::pop);
            blocks.into_iter().for_each(|blocks| serving.space.release(blocks));
        }
    }

    /// For erasing. `None` while this process is outside the view.
    pub fn space(&mut self) -> Option<&mut Space> {
        self.serving.as_mut().map(|serving| &mut serving.space)
    }
}

impl Serving {
    fn end_job(&mut self, job: (Session, u64), named: &RangeSet<u64>) {
        let orphans = self.pending.remove(&job).into_iter().flatten().filter(|blocks| !named.overlaps(blocks));
        orphans.for_each(|blocks| self.space.release(blocks));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK, View};

    /// Frees the two claims on the first block in the order given, and after each asks where a new blob would go.
    fn offsets_given(is_listed_later: bool, unadopted_goes_first: bool) -> [u64; 2] {
        let (first, mut members) = (RangeSet::from_iter(Some(0..BLOCK)), Members::default());
        members.on_view(View {
            number: 1,
            incarnation: 0,
            serving: &[(1, 1)],
            members: &[1],
            copies: 2,
            ..View::default()
        });
        let listed = Claims::from_iter((!is_listed_later).then_some(0..BLOCK));
        let (mut holder, copy) =
            (Holder::new(1, Named { listed, unadopted: first }), Location { member: 1, offset: 0 });
        if is_listed_later {
            holder.on_event(&Event::Moved { len: BLOCK, before: None, after: Some(vec![copy]) });
        }
        holder.on_members(&members, true, BLOCK);
        let session = members.session_of(1).unwrap();
        [unadopted_goes_first, !unadopted_goes_first].map(|is_unadopted| {
            match is_unadopted {
                true => holder.free_unadopted(0..BLOCK),
                false => holder.on_event(&Event::Moved { len: BLOCK, before: Some(vec![copy]), after: None }),
            }
            holder.before_sync();
            holder.after_sync();
            let (since, blobs) = (Duration::ZERO, vec![(0, BLOCK)]);
            holder
                .allocate(&Put { writer: session, holder: session, is_new_mail: true, leaves_room: 0, since, blobs })
                .unwrap()[0]
        })
    }

    #[test]
    fn a_block_that_two_listed_blobs_share_is_free_only_once_both_have_gone() {
        let (mut members, mut holder) = (Members::default(), Holder::new(1, Named::default()));
        members.on_view(View {
            number: 1,
            incarnation: 0,
            serving: &[(1, 1)],
            members: &[1],
            copies: 2,
            ..View::default()
        });
        let (copy, session) = (Some(vec![Location { member: 1, offset: 0 }]), members.session_of(1).unwrap());
        for len in [BLOCK, 2 * BLOCK] {
            holder.on_event(&Event::Moved { len, before: None, after: copy.clone() });
        }
        holder.on_members(&members, true, 2 * BLOCK);
        let offsets = [2 * BLOCK, BLOCK].map(|len| {
            holder.on_event(&Event::Moved { len, before: copy.clone(), after: None });
            holder.before_sync();
            holder.after_sync();
            let (since, blobs) = (Duration::ZERO, vec![(0, BLOCK)]);
            holder
                .allocate(&Put { writer: session, holder: session, is_new_mail: true, leaves_room: 0, since, blobs })
                .unwrap()[0]
        });
        assert_eq!(offsets, [BLOCK, 0]);
    }

    #[test]
    fn a_late_put_is_refused_though_its_job_passed_in_the_batch_that_let_the_holder_in() {
        let (mut members, mut holder) = (Members::default(), Holder::new(1, Named::default()));
        members.on_view(View { number: 1, serving: &[(1, 1), (2, 1)], members: &[1, 2], ..View::default() });
        let [own, writer] = [1, 2].map(|member| members.session_of(member).unwrap());
        holder.on_event(&Event::Passed { writer, job: 0, below: 1 });
        holder.on_members(&members, true, 0);
        let (since, blobs) = (Duration::ZERO, vec![(0, BLOCK)]);
        let put = Put { writer, holder: own, is_new_mail: true, leaves_room: 0, since, blobs };
        assert_eq!(holder.allocate(&put), Err(Refusal::Unable));
    }

    #[test]
    fn a_block_that_the_catalog_and_an_unadopted_row_both_name_is_freed_once() {
        for (is_listed_later, unadopted_goes_first) in [(false, false), (false, true), (true, false), (true, true)] {
            assert_eq!(offsets_given(is_listed_later, unadopted_goes_first), [BLOCK, 0]);
        }
    }
}
