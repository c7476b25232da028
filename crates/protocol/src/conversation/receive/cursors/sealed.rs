//! The same cursors decide on sealed mail: it is released only if it extends the chain.

use super::{Cursors, Due, Key};
use crate::conversation::context::Context;
use crate::store::{Command, Era, Handling, Incoming};
use crate::wire::{Control, Docket, QueueAck};
use crate::{Incarnation, MessageId};
use splitmesh_planted::{Bug, is_planted};

/// On this route no incarnation is known to be the living one.
const NONE_LIVING: Incarnation = Incarnation(0);

pub(in crate::conversation::receive) enum Release {
    /// It has been delivered or skipped before.
    Passed,
    /// Its predecessor has not come, or nothing proves it later than its stream's last delivery.
    Refused,
    /// With whether the recipient itself may have forgotten showing it.
    Due(bool),
}

impl Cursors {
    pub fn has_predecessor(&self, docket: &Docket) -> bool {
        docket.predecessor.is_none_or(|(incarnation, position)| self.next((docket.stream, incarnation)) > position)
            || is_planted(Bug::IgnorePredecessor)
    }

    /// `key` is the hash of the sender's key.
    pub fn judge(&self, cx: &Context, (docket, position): (&Docket, u64), key: u64) -> Release {
        let own = (docket.stream, docket.incarnation);
        if position < self.next(own) {
            return Release::Passed;
        }
        let follows = |other: &Key| {
            let era = self.queues.get(other).map(|queue| queue.cursor.era).unwrap_or_default();
            // A key that has been replaced never comes back.
            let is_later_era =
                if era.key == docket.began.key { docket.began.epoch > era.epoch } else { docket.began.key == key };
            other.1 == docket.incarnation || docket.follows.contains(&other.1) || is_later_era
        };
        let latest = self.latest.get(&docket.stream).map(|latest| (docket.stream, *latest));
        let is_in_order = latest.is_none_or(|latest| follows(&latest)) && !self.is_overtaken(own);
        // A full table has forgotten old queues, whose mail a mailbox could replay.
        let may_be_forgotten = self.queues.len() >= cx.tuning.cursors_kept && !self.queues.contains_key(&own);
        let newer_half = self.top_rank.saturating_sub(cx.tuning.cursors_kept as u64 / 2);
        let is_recent = || self.queues.iter().any(|(other, queue)| queue.cursor.rank > newer_half && follows(other));
        if self.has_predecessor(docket) && is_in_order && (!may_be_forgotten || is_recent()) {
            Release::Due(may_be_forgotten && latest.is_none())
        } else {
            Release::Refused
        }
    }

    /// Skips what lies before `position` in the docket's queue. `None` if there is no room for its cursor.
    pub fn skip_for(&mut self, cx: &mut Context, docket: &Docket, position: u64) -> Option<()> {
        let key = (docket.stream, docket.incarnation);
        if !self.queues.contains_key(&key) {
            self.make_room(cx, key, &[], NONE_LIVING)?;
        }
        if position > self.next(key) {
            // A parcel is at least 4 KiB for one skip, so it needs no limit of its own.
            self.unsynced_skips = 0;
            self.skip(cx, key, position)?;
        }
        Some(())
    }

    pub fn has_damage_in(&self, docket: &Docket) -> bool {
        self.queues.iter().any(|((stream, _), queue)| *stream == docket.stream && !queue.inbox.damaged.is_empty())
    }

    /// What became of each queue's positions from the given one on, as far as a receipt has room.
    pub fn tell(&self, asked: impl Iterator<Item = (Key, u64)>) -> Vec<QueueAck> {
        let mut room = Control::MAX_RANGES;
        let tell = |(key, from)| {
            let mut told = self.bare_ack(key, NONE_LIVING);
            self.describe(key, from..u64::MAX, &mut room, &mut told);
            told
        };
        asked.map(tell).collect()
    }

    /// Call only for what [`Self::seek`] has given.
    pub fn take_parcel(
        &mut self,
        cx: &mut Context,
        (due, id, len): (Due, MessageId, usize),
        era: Era,
        handling: Handling,
    ) {
        let (stream, _, position) = due.place;
        let parcel = Incoming {
            id,
            order: 0,
            stream,
            position,
            body_len: len as u32,
            received_at_ms: None,
            stored_by: cx.incarnation(),
            sender_key: era.key,
            in_doubt: false,
            damaged: false,
        };
        let rank = self.pass(due.place, (id, len), era);
        self.last_command = cx.apply(Command::TakeParcel { parcel, rank, era, handling });
    }
}
