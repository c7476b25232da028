//! Which members can hold copies, and whose copies count. The log changes it, so it is the same at every member.

use crate::catalog::{Address, FIRST_ADDRESS, Location};
use crate::manifest::{Manifest, Receipt, Turn, Written};
use serde::{Deserialize, Serialize};
use splitmesh_planted::{Bug, is_planted};
use std::collections::BTreeMap;

pub type MemberId = u16;

/// One stay of one process among those that serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session {
    pub member: MemberId,
    pub incarnation: u64,
    /// The number of the view in which it entered.
    pub view: u32,
}

/// The log's word on the members.
#[derive(Clone, Copy, Default)]
pub struct View<'a> {
    pub number: u32,
    pub incarnation: u64,
    /// Each with the number of the view in which it entered.
    pub serving: &'a [(MemberId, u32)],
    /// All that have not been removed.
    pub members: &'a [MemberId],
    pub leaving: &'a [MemberId],
    pub copies: u8,
    /// A member that is not listed is alone in its zone.
    pub zones: &'a [(MemberId, String)],
    /// In how many zones each new blob must lie.
    pub least_zones: u8,
    pub slow: &'a [MemberId],
}

/// Where copies had best go.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// A zone goes by the id of its first member.
    zones: BTreeMap<MemberId, MemberId>,
    least_zones: u8,
    slow: Vec<MemberId>,
}

impl Layout {
    fn of(view: View) -> Self {
        let first_in = |zone| view.zones.iter().find(|(_, other)| other == zone).map(|(first, _)| *first);
        let zones = view.zones.iter().filter_map(|(id, zone)| Some((*id, first_in(zone)?))).collect();
        Self { zones, least_zones: view.least_zones, slow: view.slow.to_vec() }
    }
}

/// What a member's disk can take. It is stored by position, and version 0.4 stored the first two as a flag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Room {
    #[default]
    Ample,
    /// It is full, or cannot be written.
    None,
    /// All but third copies.
    ForNewMail,
    /// Keys, deliveries and repairs. What is free is set aside for the keys of queued mail.
    ForAcceptedMail,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Member {
    entered_in: Option<u32>,
    /// It has read all of its copies since it entered, and found no damage since.
    is_verified: bool,
    room: Room,
    is_leaving: bool,
    next_turn: u64,
}

pub type Members = MembersWith<Layout>;
/// As versions up to 0.5 stored them.
pub type EarlierMembers = MembersWith<()>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembersWith<L> {
    incarnation: u64,
    view: u32,
    /// Those that have served. One that was added and never started must not hold up the writes.
    members: BTreeMap<MemberId, Member>,
    copies: u8,
    bytes_addressed: u64,
    layout: L,
}

impl From<EarlierMembers> for Members {
    fn from(EarlierMembers { incarnation, view, members, copies, bytes_addressed, .. }: EarlierMembers) -> Self {
        Self { incarnation, view, members, copies, bytes_addressed, layout: Layout::default() }
    }
}

impl Members {
    pub fn on_view(&mut self, view: View) {
        let wanted_before = self.copies_wanted();
        // A group from before there were placed copies has served with all of its members.
        if self.members.is_empty() {
            self.members.extend(view.members.iter().map(|id| (*id, Member::default())));
        }
        view.serving.iter().for_each(|(id, _)| _ = self.members.entry(*id).or_default());
        self.members.retain(|id, _| view.members.contains(id));
        for (id, member) in &mut self.members {
            let entered_in = view.serving.iter().find(|(serving, _)| serving == id).map(|(_, since)| *since);
            if (member.entered_in, self.incarnation) != (entered_in, view.incarnation) {
                let is_verified = member.is_verified && is_planted(Bug::OldCopyCounted);
                *member = Member { entered_in, is_verified, room: member.room, ..Member::default() };
            }
            member.is_leaving = view.leaving.contains(id);
        }
        (self.incarnation, self.view, self.copies) = (view.incarnation, view.number, view.copies);
        self.layout = Layout::of(view);
        // The log also counts a voter that has yet to serve.
        let zones = self.count_zones(self.ids().filter(|id| !self.is_leaving(*id)));
        self.layout.least_zones = view.least_zones.min(zones as u8);
        // Fewer copies now let a member go, and that many may have failed since they were last read. A leaver that is
        // away is one of the losses, so those that stay cannot all have failed too, unless one stays alone.
        let has_lost_one = self.members.values().any(|member| member.is_leaving && member.entered_in.is_none());
        if self.copies_wanted() < wanted_before && (self.copies_wanted() == 1 || !has_lost_one) {
            self.members.values_mut().for_each(|member| member.is_verified = false);
        }
    }

    /// The number of the last view that it has taken.
    pub fn view(&self) -> u32 {
        self.view
    }

    /// How many copies a body is to have. Two members keep two, though either one's failure stops them.
    pub fn copies_wanted(&self) -> usize {
        usize::from(self.copies.max(2)).min(self.members.values().filter(|member| !member.is_leaving).count()).max(1)
    }

    /// In how many zones a new body's copies must lie.
    pub fn zones_wanted(&self) -> usize {
        self.layout.least_zones.into()
    }

    /// Whether the same copies are enough for both.
    pub(crate) fn wants_as(&self, other: &Self) -> bool {
        (self.copies_wanted(), self.zones_wanted()) == (other.copies_wanted(), other.zones_wanted())
            && self.layout.zones == other.layout.zones
    }

    pub(crate) fn zone_of(&self, id: MemberId) -> MemberId {
        self.layout.zones.get(&id).copied().unwrap_or(id)
    }

    pub(crate) fn count_zones(&self, ids: impl Iterator<Item = MemberId> + Clone) -> usize {
        let zones = ids.map(|id| self.zone_of(id));
        zones.clone().enumerate().filter(|(at, zone)| !zones.clone().take(*at).any(|other| other == *zone)).count()
    }

    pub fn is_slow(&self, id: MemberId) -> bool {
        self.layout.slow.contains(&id)
    }

    pub fn session_of(&self, member: MemberId) -> Option<Session> {
        Some(Session { member, incarnation: self.incarnation, view: self.members.get(&member)?.entered_in? })
    }

    pub fn sessions(&self) -> impl Iterator<Item = Session> {
        self.ids().filter_map(|id| self.session_of(id))
    }

    pub fn is_current(&self, session: Session) -> bool {
        self.session_of(session.member) == Some(session)
    }

    /// A session that began in a view which has yet to be applied here has not ended.
    pub(crate) fn has_ended(&self, session: Session) -> bool {
        session.incarnation != self.incarnation || session.view <= self.view && !self.is_current(session)
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.members.keys().copied()
    }

    pub fn has(&self, id: MemberId) -> bool {
        self.members.contains_key(&id)
    }

    pub fn is_verified(&self, id: MemberId) -> bool {
        self.members.get(&id).is_some_and(|member| member.is_verified && member.entered_in.is_some())
    }

    pub fn room(&self, id: MemberId) -> Room {
        self.members.get(&id).map_or(Room::Ample, |member| member.room)
    }

    pub fn is_full(&self, id: MemberId) -> bool {
        self.room(id) == Room::None
    }

    pub fn takes_new_mail(&self, id: MemberId) -> bool {
        matches!(self.room(id), Room::Ample | Room::ForNewMail)
    }

    /// Whether too few are left for a body's copies, but for those that are full.
    pub fn are_short_of_room(&self) -> bool {
        let with_room = self.ids().filter(|id| !self.is_full(*id) && !self.is_leaving(*id));
        !self.are_enough(with_room)
    }

    /// Whether copies on these members are all that a body must have.
    pub(crate) fn are_enough(&self, holders: impl Iterator<Item = MemberId> + Clone) -> bool {
        holders.clone().count() >= self.copies_wanted() && self.count_zones(holders) >= self.zones_wanted()
    }

    pub fn is_leaving(&self, id: MemberId) -> bool {
        self.members.get(&id).is_some_and(|member| member.is_leaving)
    }

    /// Keeps the copies that may still be read, best first. With none left, the blob is lost.
    pub fn sort_sources(&self, copies: &mut Vec<Location>, reader: MemberId) {
        copies.retain(|copy| self.has(copy.member));
        copies.sort_by_key(|&Location { member, .. }| {
            let is_far = self.zone_of(member) != self.zone_of(reader);
            (member != reader, self.session_of(member).is_none(), self.is_slow(member), is_far)
        });
    }

    /// Whether an entry takes effect. A holder whose session has ended may have given the space to other bytes.
    pub(crate) fn admit(&mut self, manifest: &Manifest) -> bool {
        let is_unchecked = manifest.turn == Turn::Repair || is_planted(Bug::LoggedBeforeSecondCopy);
        let has_enough =
            |blob: &Written| is_unchecked || self.are_enough(blob.receipts.iter().map(|it| it.holder.member));
        let counts = |receipt: &Receipt| self.is_current(receipt.holder) && !self.is_leaving(receipt.holder.member);
        let is_held = manifest.blobs.iter().all(|blob| has_enough(blob) && blob.receipts.iter().all(counts));
        let is_sound = self.is_current(manifest.writer) && is_held;
        match (manifest.turn, self.members.get_mut(&manifest.writer.member)) {
            (Turn::InOrder(turn), Some(writer)) if is_sound && turn == writer.next_turn => {
                writer.next_turn += 1;
                true
            }
            (Turn::InOrder(_), _) => false,
            (Turn::Any | Turn::Repair, _) => is_sound,
        }
    }

    pub(crate) fn set_verified(&mut self, id: MemberId, is_verified: bool) {
        self.members.entry(id).and_modify(|member| member.is_verified = is_verified);
    }

    pub(crate) fn set_room(&mut self, id: MemberId, room: Room) {
        self.members.entry(id).and_modify(|member| member.room = room);
    }

    /// Whether they differ in nothing but the counts that every entry moves.
    pub fn stand_as(&self, other: &Self) -> bool {
        let standing = |(id, it): (&MemberId, &Member)| (*id, Member { next_turn: 0, ..it.clone() });
        (self.incarnation, self.view) == (other.incarnation, other.view)
            && self.members.iter().map(standing).eq(other.members.iter().map(standing))
    }

    pub fn next_address(&self) -> Address {
        FIRST_ADDRESS + self.bytes_addressed
    }

    pub(crate) fn take_address(&mut self, len: u64) -> Address {
        let address = self.next_address();
        self.bytes_addressed += len.max(1);
        address
    }
}
