//! Decides whether a bad tag is evidence against an operator.
//!
//! It is when the sender is known to hold the right keys, and the whole lane is that operator's. A sender whose roster
//! is old tags under the wrong key, and on a lane across two operators either relay may have lied. A recipient's roster
//! may be old too, so a count stands only if the sender has the same key a little later.

use crate::Time;
use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_flow::{Lane, OperatorId};
use splitmesh_roster::{OfficeId, PublicKey, Roster};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Blame {
    /// The key under which a sender's tag has verified, and from when all its own frames will.
    proved: FxHashMap<OfficeId, (PublicKey, Time)>,
    /// Senders in whose name only bad tags have come.
    doubted: FxHashSet<OfficeId>,
    /// Bad tags, by the second from which they count.
    pending: BTreeMap<(u64, OfficeId, PublicKey, OperatorId), u64>,
    counted: BTreeMap<OperatorId, u64>,
}

impl Blame {
    pub fn note_good_tag(&mut self, now: Time, roster: &Roster, sender: OfficeId, key_change_time: Time) {
        if !self.proved.contains_key(&sender)
            && let Some(office) = roster.office(sender)
        {
            let from = if self.doubted.remove(&sender) { now + key_change_time } else { now };
            self.proved.insert(sender, (office.key, from));
        }
    }

    /// From when a bad tag in its name is not of its own making, if it is an office whose key in force has verified.
    fn proved_from(&self, roster: &Roster, sender: OfficeId) -> Option<Time> {
        let (office, (key, from)) = (roster.office(sender)?, self.proved.get(&sender)?);
        (*key == office.key && !office.revoked).then_some(*from)
    }

    pub fn is_proved(&self, now: Time, roster: &Roster, sender: OfficeId) -> bool {
        self.proved_from(roster, sender).is_some_and(|from| now >= from)
    }

    pub fn doubt(&mut self, roster: &Roster, sender: OfficeId) {
        if roster.office(sender).is_some() && self.proved_from(roster, sender).is_none() {
            self.proved.remove(&sender);
            self.doubted.insert(sender);
        }
    }

    pub fn note_bad_tag(&mut self, now: Time, roster: &Roster, sender: OfficeId, lane: Lane, key_change_time: Time) {
        self.doubt(roster, sender);
        let operator = lane.first.operator;
        if self.is_proved(now, roster, sender) && lane.slots().all(|slot| slot.operator == operator) {
            let (due, (key, _)) = ((now + key_change_time).as_secs(), self.proved[&sender]);
            *self.pending.entry((due, sender, key, operator)).or_default() += 1;
        }
    }

    /// Returns when to be called again.
    pub fn advance(&mut self, now: Time, roster: &Roster) -> Time {
        while let Some(first) = self.pending.first_entry().filter(|first| first.key().0 <= now.as_secs()) {
            let ((_, sender, key, operator), frames) = first.remove_entry();
            if roster.office(sender).is_some_and(|office| office.key == key) {
                *self.counted.entry(operator).or_default() += frames;
            }
        }
        self.pending.keys().next().map_or(Time::MAX, |(due, ..)| Time::from_secs(*due))
    }

    pub fn bad_frames(&self, operator: OperatorId) -> u64 {
        self.counted.get(&operator).copied().unwrap_or(0)
    }
}
