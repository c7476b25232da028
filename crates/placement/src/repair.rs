//! Makes more copies of the blobs that have too few, or have all in one zone, from this member's own.

use crate::catalog::{Address, Blob, Reading, Report, Shelf};
use crate::census::Census;
use crate::members::{MemberId, Members, Room, Session};
use crate::space::BLOCK;
use crate::writer::Write;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A member that is back within this time has cost no copying.
const GRACE: Duration = Duration::from_secs(30);
/// Between two passes for third copies. Mail that leaves sooner costs none.
const REST: Duration = Duration::from_secs(3);
/// Most passes look only at new blobs. So often one looks at all, for copies that have failed.
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// Rows of the catalog that one step looks at.
pub(crate) const PAGE: usize = 1024;
const STEP_BYTES: u64 = 2 << 20;

/// What one step of repairing or scrubbing comes to.
pub enum Step {
    /// Submit it as a [`Kind::Repair`](crate::Kind::Repair), and take the next step once it has been applied or failed.
    Report(Report, Vec<Write>),
    Again,
    /// Take the next step in a second or so.
    Idle,
}

pub struct Repairer {
    me: MemberId,
    /// What a third copy must leave free.
    pub room_for_keys: u64,
    absent_since: BTreeMap<MemberId, Duration>,
    /// Each pass goes through the outgoing blobs, and then through the others.
    is_at_outgoing: bool,
    next: Address,
    /// Where the catalog ended as the pass began.
    outgoing_end: Address,
    /// What the pass for third copies has yet to look at.
    rested: Range<Address>,
    /// When the next such pass may begin, and where it will end.
    next_rested: (Duration, Address),
    sweep_at: Duration,
    /// Those that had room for third copies at the last step, and whether they had verified their own.
    takers: Vec<(Session, bool)>,
    /// Where the pass for parity goes on, and whether it has met a blob that lacks it. `None` once none does.
    parity_pass: Option<(Address, bool)>,
    parity_pass_at: Duration,
}

impl Repairer {
    pub fn new(me: MemberId) -> Self {
        let (room_for_keys, absent_since, next, outgoing_end, rested, next_rested, sweep_at, takers) =
            Default::default();
        Self {
            me,
            room_for_keys,
            absent_since,
            is_at_outgoing: true,
            next,
            outgoing_end,
            rested,
            next_rested,
            sweep_at,
            takers,
            parity_pass: Some((0, false)),
            parity_pass_at: Duration::ZERO,
        }
    }

    pub fn step<S: Shelf>(
        &mut self,
        now: Duration,
        members: &Members,
        census: &Census,
        shelf: &mut S,
    ) -> Result<Step, S::Error> {
        let absent = members.ids().filter(|id| members.session_of(*id).is_none());
        self.absent_since = absent.map(|id| (id, *self.absent_since.get(&id).unwrap_or(&now))).collect();
        if !census.sets().any(|set| set.contains(&self.me) && self.plan(now, members, set).is_some()) {
            (self.is_at_outgoing, self.next) = (true, 0);
            return self.add_third_copies(now, members, census, shelf);
        }
        if self.next == 0 {
            self.outgoing_end = shelf.end()?;
        }
        let page = shelf.list(self.next, PAGE)?;
        // Under load there is always one more row.
        if page.is_empty() || self.is_at_outgoing && self.next >= self.outgoing_end {
            (self.is_at_outgoing, self.next) = (!self.is_at_outgoing, 0);
            return Ok(if self.is_at_outgoing { Step::Idle } else { Step::Again });
        }
        let mut next = self.next;
        let step = self.copy(members, page, &mut next, shelf, |blob, listed| {
            self.plan(now, members, &listed).filter(|_| blob.is_outgoing == self.is_at_outgoing)
        });
        self.next = next;
        step
    }

    /// Three or four members cannot tolerate two losses, and yet any one of them can outlive those with all older mail.
    fn add_third_copies<S: Shelf>(
        &mut self,
        now: Duration,
        members: &Members,
        census: &Census,
        shelf: &mut S,
    ) -> Result<Step, S::Error> {
        let has_room = |id| members.session_of(id).is_some() && members.room(id) == Room::Ample;
        let takers = members.sessions().filter(|session| has_room(session.member));
        let takers: Vec<_> = takers.map(|session| (session, members.is_verified(session.member))).collect();
        // One has returned, made room, or found that it lacks copies.
        if takers.iter().any(|taker| !self.takers.contains(taker)) {
            self.rested = 0..shelf.end()?;
        } else if self.rested.is_empty() && self.next_rested.0 <= now {
            let end = std::mem::replace(&mut self.next_rested, (now + REST, shelf.end()?)).1;
            self.rested = self.rested.end.min(end)..end;
            if self.sweep_at <= now {
                (self.rested.start, self.sweep_at) = (0, now + SWEEP_EVERY);
            }
        }
        self.takers = takers;
        let staying: Vec<_> = members.ids().filter(|id| !members.is_leaving(*id)).collect();
        let lacks_third = |listed: &[MemberId]| {
            staying.len() <= 4
                && staying.iter().filter(|id| listed.contains(id)).count() == 2
                && staying.iter().any(|id| !listed.contains(id) && has_room(*id))
        };
        let is_due = !self.rested.is_empty() && census.sets().any(|set| set.contains(&self.me) && lacks_third(set));
        let mut page = if is_due { shelf.list(self.rested.start, PAGE)? } else { Vec::new() };
        page.retain(|blob| self.rested.contains(&blob.address));
        if page.is_empty() {
            self.rested.start = self.rested.end;
            return Ok(Step::Idle);
        }
        let mut next = self.rested.start;
        let step = self.copy(members, page, &mut next, shelf, |_, mut listed| {
            lacks_third(&listed).then_some(())?;
            let kept = listed.clone();
            listed.extend(members.ids().filter(|id| !has_room(*id)));
            Some(Write { listed, kept, missing: 1, leaves_room: self.room_for_keys, ..Write::default() })
        });
        self.rested.start = next;
        step
    }

    /// Writes the blobs from before version 0.7 again. `with_parity` gives the bytes for one that `lacks_parity`.
    pub fn give_parity<S: Shelf>(
        &mut self,
        now: Duration,
        members: &Members,
        shelf: &mut S,
        lacks_parity: fn(&Blob) -> bool,
        with_parity: fn(&[u8]) -> Vec<u8>,
    ) -> Result<Step, S::Error> {
        // Parity doubles a short message, and must not take the room for new mail.
        let can_take =
            |&id: &MemberId| members.is_verified(id) && members.room(id) == Room::Ample && !members.is_leaving(id);
        let takers = members.ids().filter(can_take);
        let is_due = self.parity_pass_at <= now && members.are_enough(takers.clone());
        let Some((mut next, has_met_any)) = self.parity_pass.filter(|_| is_due) else { return Ok(Step::Idle) };
        let page = shelf.list(next, PAGE)?;
        let is_wanted = |blob: &Blob| blob.copies.iter().any(|copy| members.has(copy.member)) && lacks_parity(blob);
        let (has_met_any, end) = (has_met_any || page.iter().any(is_wanted), page.last().map(|last| last.address + 1));
        let (is_last_page, ample) = (page.len() < PAGE, takers.count());
        let step = self.copy(members, page, &mut next, shelf, |blob, listed| {
            is_wanted(blob).then(|| Write {
                listed: members.ids().filter(|id| !can_take(id)).collect(),
                missing: listed.len().min(ample).max(members.copies_wanted()),
                zones: members.zones_wanted(),
                leaves_room: self.room_for_keys,
                ..Write::default()
            })
        })?;
        self.parity_pass = Some((next, has_met_any));
        if is_last_page && Some(next) >= end {
            (self.parity_pass, self.parity_pass_at) = (has_met_any.then_some((0, false)), now + REST);
        }
        Ok(match step {
            Step::Report(Report::Copied(addresses), mut writes) => {
                writes.iter_mut().for_each(|write| write.bytes = with_parity(&write.bytes).into());
                Step::Report(Report::GivenParity(addresses), writes)
            }
            step => step,
        })
    }

    /// Moves `next` past the blobs that it has looked at. `plan` is given each one's holders, and leaves the bytes out.
    fn copy<S: Shelf>(
        &self,
        members: &Members,
        page: Vec<Blob>,
        next: &mut Address,
        shelf: &mut S,
        plan: impl Fn(&Blob, Vec<MemberId>) -> Option<Write>,
    ) -> Result<Step, S::Error> {
        let (mut addresses, mut writes, mut bytes) = (Vec::new(), Vec::new(), 0);
        for blob in page {
            if bytes >= STEP_BYTES {
                break;
            }
            *next = blob.address + 1;
            let write = plan(&blob, blob.copies.iter().map(|copy| copy.member).collect());
            let Some((write, offset)) = write.zip(self.own_turn(members, &blob)) else { continue };
            let report = |report| Ok(Step::Report(report, Vec::new()));
            let sound = match shelf.read(&blob, offset)? {
                Reading::Sound(sound) => sound,
                Reading::Damaged => return report(Report::Damaged(vec![(blob.address, offset)])),
                Reading::Unreadable { is_sound_elsewhere: true } => {
                    return report(Report::Unreadable(Some((blob.address, offset))));
                }
                Reading::Unreadable { is_sound_elsewhere: false } => continue,
            };
            bytes += blob.len.next_multiple_of(BLOCK);
            addresses.push(blob.address);
            writes.push(Write { bytes: sound, ..write });
        }
        Ok(if writes.is_empty() { Step::Again } else { Step::Report(Report::Copied(addresses), writes) })
    }

    /// The further copies that a blob with these holders needs, as far as there are members to take them.
    fn plan(&self, now: Duration, members: &Members, listed: &[MemberId]) -> Option<Write> {
        let is_overdue = |id| self.absent_since.get(&id).is_some_and(|since| *since + GRACE <= now);
        let kept = listed.iter().copied().filter(|&id| members.has(id) && !members.is_leaving(id) && !is_overdue(id));
        let can_take = |id| !listed.contains(&id) && !members.is_leaving(id) && !members.is_full(id);
        let takers = members.ids().filter(|&id| members.session_of(id).is_some() && can_take(id));
        let lacking = members.copies_wanted().saturating_sub(kept.clone().count()).min(takers.clone().count());
        let zones = members.count_zones(kept.clone().chain(takers)).min(2);
        let missing = lacking.max(zones.saturating_sub(members.count_zones(kept.clone())));
        (missing > 0).then(|| Write {
            listed: listed.to_vec(),
            kept: kept.collect(),
            missing,
            zones,
            ..Write::default()
        })
    }

    /// The holders that serve share the work. This gives the offset of this member's copy, if the blob falls to it.
    fn own_turn(&self, members: &Members, blob: &Blob) -> Option<u64> {
        let serving: Vec<_> = blob.copies.iter().filter(|copy| members.session_of(copy.member).is_some()).collect();
        let scattered = blob.address.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let source = serving.get(scattered as usize % serving.len().max(1))?;
        (source.member == self.me).then_some(source.offset)
    }
}

#[cfg(test)]
mod tests;
