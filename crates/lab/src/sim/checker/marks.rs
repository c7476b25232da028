//! When `redelivered` and `maybe_delivered` may be set, and when they may be missing.

use super::{Checker, MessageFacts, OfficeFacts};
use crate::sim::events::{Nanos, SECOND};
use splitmesh_protocol::store::{Floor, Recent};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_roster::OfficeId;
use std::collections::BTreeSet;

/// A header has whole seconds, and two offices hear the time a little differently.
const SEAL_DATE_ERROR: Nanos = 2 * SECOND;

/// The starts of one recipient that one sender has offered mail to.
#[derive(Default)]
pub struct Contacts {
    /// The last that the sender's present disk knows of, or zero.
    last: u32,
    /// Whether that start had said which store it has. One that awaits its epoch has not.
    knows_store: bool,
    ever: BTreeSet<u32>,
    /// Each start that it has met since it accepted this serial had said so.
    unsure_below: usize,
}

impl OfficeFacts {
    /// It has had another store, and the present one took its epoch in a later start than this.
    fn took_epoch_after(&self, start: u32) -> bool {
        let renewed_at = if self.awaits_epoch { Some(self.starts) } else { self.renewed_at };
        self.went_back_after.is_some() && Some(start) < renewed_at
    }
}

impl Checker {
    /// The sender's disk records that it offers mail to this incarnation of the recipient.
    pub fn met(&mut self, sender: OfficeId, recipient: OfficeId, theirs: Incarnation, knows_store: bool) {
        let Some(start) = self.incarnations.get(&theirs).map(|facts| facts.number) else { return };
        let contacts = self.contacts.entry((sender, recipient)).or_default();
        (contacts.last, contacts.knows_store) = (start, knows_store);
        contacts.ever.insert(start);
        if !knows_store {
            contacts.unsure_below = usize::MAX;
        } else {
            contacts.unsure_below = contacts.unsure_below.min(self.messages.len());
        }
    }

    pub(super) fn forget_contacts(&mut self, sender: OfficeId) {
        self.contacts.range_mut((sender, OfficeId(0))..=(sender, OfficeId(u32::MAX))).for_each(|(_, met)| met.last = 0);
    }

    pub(super) fn last_start_met(&self, id: MessageId) -> u32 {
        self.contacts.get(&(id.from, id.to)).map_or(0, |contacts| contacts.last)
    }

    /// It has been keyed, or sealed for a mailbox.
    pub(super) fn note_left(&mut self, id: MessageId) {
        let Some(serial) = self.messages.get(&id).map(|facts| facts.serial) else { return };
        // A slow split can be overtaken. Its message has been under way since the later one was keyed.
        let own = (serial, self.last_start_met(id));
        let furthest = self.furthest_keyed.entry((self.channel(id), id.incarnation)).or_insert(own);
        *furthest = own.max(*furthest);
        let met = own.1.min(furthest.1);
        let knows_store = self.contacts.get(&(id.from, id.to)).is_some_and(|contacts| contacts.knows_store);
        self.messages.entry(id).and_modify(|facts| {
            facts.left_for_unknown_store |= !knows_store;
            facts.keyed_for_start = Some(facts.keyed_for_start.map_or(met, |earlier| earlier.min(met)));
        });
    }

    /// Whether it was under way to a start of its recipient that crashed, or whose disk has gone back since.
    pub(super) fn may_be_in_doubt(&self, id: MessageId) -> bool {
        if self.may_be_in_another_store(id) || self.may_have_left_unrecorded(id) || self.may_be_lost_to_both(id) {
            return true;
        }
        let (recipient, contacts) = (self.recipient(id), self.contacts.get(&(id.from, id.to)));
        let Some((first, contacts)) = self.messages[&id].keyed_for_start.zip(contacts) else { return false };
        let may_forget = |start: &u32| recipient.crashed.contains(start) || Some(*start) <= recipient.went_back_after;
        recipient.stolen || contacts.ever.range(first..).any(may_forget)
    }

    /// Until it has heard the time, an office that has crashed cannot tell what a lost run may have opened.
    pub(super) fn was_sealed_while_blind(&self, id: MessageId) -> bool {
        let times = self.messages[&id].first_sealed_at.zip(self.recipient(id).blind_until);
        times.is_some_and(|(sealed_at, until)| sealed_at <= until.saturating_add(SEAL_DATE_ERROR))
    }

    /// Its sender sealed it, and only then met its recipient after a crash. A greeting says that there was one, and not when.
    pub(super) fn was_sealed_across_a_crash(&self, id: MessageId) -> bool {
        let Some(met_before) = self.messages[&id].sealed_for_start else { return false };
        let last_met = self.contacts.get(&(id.from, id.to)).and_then(|contacts| contacts.ever.last());
        self.recipient(id).crashed.iter().any(|crashed| *crashed >= met_before && Some(crashed) < last_met)
    }

    /// Each end may have lost a run, for all that it can tell: the sender since it accepted the message, and the recipient
    /// before a start that they had not then met in. A greeting may answer an old question, so that loss may be older.
    /// A mailbox is a sender too, whose meetings are not followed here.
    fn may_be_lost_to_both(&self, id: MessageId) -> bool {
        let has_gap = |office: &OfficeFacts, since: u32| {
            office.went_back_after.max(office.rekeyed_after) >= Some(since) || office.unwitnessed > Some(since)
        };
        let (facts, sender, recipient) = (&self.messages[&id], self.sender(id), self.recipient(id));
        let start = self.incarnations[&id.incarnation].number;
        let may_have_lost = |since| recipient.crashed.last() >= Some(&since) || has_gap(recipient, 0);
        facts.sealed_in_start.is_some_and(may_have_lost)
            || (has_gap(sender, start) || sender.took_epoch_after(start))
                && may_have_lost(facts.accepted_for_start)
                && recipient.starts > facts.accepted_for_start
    }

    /// Its recipient has had another store. Its sender accepted it before it met the present one, and has since crashed,
    /// which is what a snapshot looks like, or changed its key. Or the sender has had another store too, and accepted it in a
    /// start before the one that took the epoch.
    fn may_have_left_unrecorded(&self, id: MessageId) -> bool {
        let (sender, recipient) = (self.sender(id), self.recipient(id));
        let start = self.incarnations[&id.incarnation].number;
        let may_have_gone_back =
            sender.rekeyed_after >= Some(start) || sender.crashed.iter().any(|crashed| *crashed >= start);
        let Some(last_of_another_store) = recipient.went_back_after.max(recipient.rekeyed_after) else { return false };
        let (facts, contacts) = (&self.messages[&id], self.contacts.get(&(id.from, id.to)));
        let knew_present_store = facts.accepted_for_start > last_of_another_store
            && Some(facts.accepted_for_start) >= recipient.renewed_at
            && contacts.is_some_and(|contacts| facts.serial >= contacts.unsure_below);
        sender.took_epoch_after(start) || may_have_gone_back && !knew_present_store
    }

    /// The recipient forgets cursors of this sender, and may so forget whatever the sender no longer owes.
    pub fn watermarked(&mut self, sender: OfficeId, recipient: OfficeId, floor: Option<Floor>) {
        self.floors.entry((sender, recipient)).or_default().extend(floor);
        let between = self.messages.iter_mut().filter(|(id, _)| (id.from, id.to) == (sender, recipient));
        between.for_each(|(_, facts)| facts.below_watermark |= facts.let_go || facts.forgotten);
    }

    /// Only a sender whose disk went back can ask after what lies below a watermark, or fail to prove that it does not.
    pub(super) fn may_be_forgotten(&self, id: MessageId) -> bool {
        let facts = &self.messages[&id];
        facts.resurrected && facts.below_watermark || self.has_no_proof_against_floor(id)
    }

    /// It was delivered, and its sender has gone back to before it heard so. The last digest of its run that that disk can
    /// check is then no longer among those that the recipient keeps.
    pub(super) fn may_be_past_proof(&self, id: MessageId) -> bool {
        let own = &self.messages[&id];
        let is_in_queue =
            |other: MessageId| other.incarnation == id.incarnation && self.channel(other) == self.channel(id);
        let queue = self.messages.iter().filter(|(other, facts)| facts.serial >= own.serial && is_in_queue(**other));
        let mut queue = Vec::from_iter(queue.map(|(_, facts)| facts));
        queue.sort_by_key(|facts| facts.position);
        let checkable = queue.iter().take_while(|facts| facts.delivered.is_some() && !facts.forgotten).last();
        let last = queue.iter().rfind(|facts| facts.delivered.is_some() && facts.forgotten);
        let is_out_of_reach = |last: &&MessageFacts| {
            last.position >= checkable.map_or(own.position, |it| it.position) + Recent::POSITIONS
        };
        own.sender_went_back && own.delivered.is_some() && last.is_some_and(is_out_of_reach)
    }

    /// No disk that is left may know that it was delivered, and one may not know that it has gone back.
    pub(super) fn both_went_back(&self, id: MessageId) -> bool {
        let facts = &self.messages[&id];
        facts.sender_went_back && facts.recipient_went_back && facts.copied_back
    }
}
