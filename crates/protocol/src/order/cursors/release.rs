//! Whether a message may be delivered. On either route it must be next at its cursor, later than its channel's last
//! delivery, and above the watermark. The routes differ only in how the sender proves the second.

use super::{Cursors, queue_id};
use crate::conversation::Context;
use crate::order::{Place, QueueKey};
use crate::store::{CheckedDates, ClockOffset, Command, Cursor, Era, doubt_date_if_late};
use crate::wire::{Latest, QueueOffer, SealedHeader};
use crate::{Incarnation, Stream};
use splitmesh_planted::{Bug, is_planted};
use splitmesh_sharing::{Envelope, Origin};

/// The next message that a stream must deliver.
pub(crate) struct Due {
    pub place: Place,
    pub in_doubt: bool,
    pub is_direct: bool,
    pub first_offset: Option<ClockOffset>,
    pub checked_dates: Option<CheckedDates>,
}

impl Due {
    pub(super) fn judge_date(&self, cx: &Context, envelope: &mut Envelope) {
        if envelope.undated_at_ms.is_some() {
            self.first_offset.into_iter().for_each(|offset| offset.correct_date(envelope));
        } else if !self.checked_dates.is_some_and(|checked| checked.cover(envelope)) {
            doubt_date_if_late(envelope, cx.links.latest_network_time(cx.now));
        }
    }
}

/// What becomes of a sealed message.
pub(crate) enum Release {
    /// It has been delivered or skipped before.
    Passed,
    /// It lies below the watermark, so it may have been.
    Forgotten,
    /// Its predecessor has not come, or nothing proves it later than its channel's last delivery.
    Refused,
    Due,
}

impl Cursors {
    /// What a new queue of this stream must be proved to follow.
    pub(super) fn rival(&self, stream: Stream) -> Option<Latest> {
        self.rival_in(self.channel(stream))
    }

    /// The channel's last delivery, unless that lies below the watermark's floor, which then stands for it.
    fn rival_in(&self, channel: Stream) -> Option<Latest> {
        let latest = self.latest(channel).and_then(|key| Some((key.1, &self.queues.get(&key)?.cursor)));
        match (latest, self.watermark().floor) {
            (Some((incarnation, cursor)), floor) if floor.is_none_or(|floor| cursor.rank > floor.rank) => {
                Some(Latest { incarnation, seq: cursor.last_seq, era: cursor.era })
            }
            (_, floor) => floor.map(Latest::from),
        }
    }

    /// It has delivered, and another queue of its channel has since.
    pub(super) fn is_overtaken(&self, key: QueueKey) -> bool {
        self.has_delivered(key) && self.latest(self.channel(key.0)) != Some(key)
    }

    /// Skips all that one stream's part of an offer does not owe, and gives the message that must be delivered next.
    /// `decoded` gives the number and envelope of a message that has come whole.
    pub fn seek<'a>(
        &mut self,
        cx: &mut Context,
        stream: &[QueueOffer],
        living: Incarnation,
        decoded: impl Fn(Place) -> Option<(u64, &'a Envelope)>,
    ) -> Option<Due> {
        loop {
            let due = self.next_offered(cx, stream, living)?;
            let Some((seq, envelope)) = decoded(due.place) else { return Some(due) };
            let (key, position) = ((due.place.0, due.place.1), due.place.2);
            if self.known_channel(key.0).is_none() && !key.0.is_of_parcels() {
                // The sender's last store may have had another number for this channel. If so, it must hear of it.
                self.change(due.place, |queue, _| queue.cursor.channel = Some(Stream::by_name(envelope)));
            } else if self.may_be_forgotten(key, seq) {
                self.skip(cx, key, position + 1)?;
            } else {
                return Some(due);
            }
        }
    }

    fn next_offered(&mut self, cx: &mut Context, stream: &[QueueOffer], living: Incarnation) -> Option<Due> {
        let rival = self.rival(stream.first()?.stream).map(|rival| rival.incarnation);
        let mut is_past_rival = rival.is_none();
        for offered in stream {
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let next = self.next(key);
            let owed = offered.owed.first_from(next).filter(|position| *position < offered.end);
            let position = owed.unwrap_or(offered.end.max(next));
            is_past_rival |= rival == Some(key.1);
            if (position > 0 || owed.is_some() || offered.ended.is_none()) && self.ensure_cursor(cx, key).is_none() {
                self.refuse_stream(key.0);
                return None;
            }
            if position > next {
                self.skip(cx, key, position)?;
            }
            if owed.is_none() && offered.is_cut || self.awaits_withdrawal(key, offered) || position == u64::MAX {
                return None;
            }
            if owed.is_some() || offered.ended.is_none() {
                // The living incarnation is later than any other. One that has ended needs its sender's proof.
                let is_later =
                    offered.ended.is_none() || offered.after == rival || !self.is_overtaken(key) && is_past_rival;
                let in_doubt = Some(position) < offered.doubt_below;
                return is_later.then_some(Due {
                    place: (key.0, key.1, position),
                    in_doubt,
                    is_direct: true,
                    first_offset: offered.first_offset,
                    checked_dates: offered.checked_dates.as_deref().copied(),
                });
            }
        }
        None
    }

    /// The offer still owes a message that this store will never deliver. Nothing may overtake it until its sender has
    /// withdrawn it durably, or it would be offered again, and shown late, after the loss of this store.
    fn awaits_withdrawal(&self, key: QueueKey, offered: &QueueOffer) -> bool {
        let Some(skipped) = self.queues.get(&key).map(|queue| &queue.cursor.skipped) else { return false };
        offered.owed.within(0..self.next(key)).any(|positions| skipped.within(positions).next().is_some())
    }

    pub fn has_predecessor(&self, header: &SealedHeader) -> bool {
        let has_come = |(incarnation, position)| self.expects_from((header.stream, incarnation)) > position;
        header.predecessor.is_none_or(has_come) || is_planted(Bug::IgnorePredecessor)
    }

    /// A mailbox erases what is written off. A queue that has passed nothing may still wait for an earlier one.
    fn expects_from(&self, key: QueueKey) -> u64 {
        let Some(cursor) = self.queues.get(&key).map(|queue| &queue.cursor).filter(|it| it.next > 0) else { return 0 };
        let written_off = cursor.skipped.within(cursor.next..u64::MAX).next();
        written_off.filter(|run| run.start == cursor.next).map_or(cursor.next, |run| run.end)
    }

    /// For a message that has come sealed. `sender_key` is the hash of the key that sealed it.
    pub fn judge(
        &mut self,
        cx: &mut Context,
        header: &SealedHeader,
        seq: u64,
        envelope: &Envelope,
        sender_key: u64,
    ) -> Release {
        let key = (header.stream, header.incarnation);
        let position = envelope.position.unwrap_or(seq);
        if position < self.passed_below(key) && !(header.reopens == Some(true) && self.can_reopen(key, position)) {
            return Release::Passed;
        }
        if self.may_be_forgotten(key, seq) {
            return Release::Forgotten;
        }
        if !self.has_predecessor(header) || self.ensure_cursor(cx, key).is_none() {
            return Release::Refused;
        }
        // A refusal then names the right rival, which the sender can prove that it follows.
        let channel = self.known_channel(key.0).unwrap_or_else(|| Stream::by_name(envelope));
        self.queues.entry(key).or_default().cursor.channel = Some(channel);
        let rival = self.rival_in(channel);
        let is_later = rival.is_none_or(|Latest { incarnation, era, .. }| {
            let is_recent = || self.queues.iter().any(|(key, it)| key.1 == incarnation && it.has_delivered_directly);
            follows(cx, header, incarnation, era, sender_key)
                || follows_by_number(cx, header, era, self.origin_of(incarnation), is_recent())
        });
        if is_later && (!self.is_overtaken(key) || rival.is_some_and(|rival| header.began.outlived(rival.era))) {
            Release::Due
        } else {
            Release::Refused
        }
    }

    /// For a tombstone that has overtaken the mail before it. The mailbox keeps it no longer, so it is stored.
    pub fn write_off_ahead(&mut self, cx: &mut Context, header: &SealedHeader, end: u64) -> Option<()> {
        let key = (header.stream, header.incarnation);
        self.ensure_cursor(cx, key)?;
        let cursor = &mut self.queues.get_mut(&key)?.cursor;
        let own = header.predecessor.filter(|(incarnation, _)| *incarnation == key.1);
        let positions = own.map_or(0, |(_, position)| position.saturating_add(1)).max(cursor.next)..end;
        let has_room = cursor.ranges_ahead() < Cursor::MOST_RANGES_AHEAD;
        (has_room && !positions.is_empty()).then(|| {
            cursor.write_off(positions.clone());
            self.last_command = cx.apply(Command::WriteOff(queue_id(cx, key), positions));
        })
    }

    /// Their tombstones may have come before a restart.
    pub fn skip_written_off(&mut self, cx: &mut Context, header: &SealedHeader) {
        self.skip_for(cx, header, self.expects_from((header.stream, header.incarnation)));
    }

    pub fn is_written_off(&self, (stream, incarnation, position): Place) -> bool {
        self.queues.get(&(stream, incarnation)).is_some_and(|queue| queue.cursor.skipped.contains(position))
    }

    /// Skips what lies before `position` in the header's queue. `None` if there is no room for its cursor.
    pub fn skip_for(&mut self, cx: &mut Context, header: &SealedHeader, position: u64) -> Option<()> {
        let key = (header.stream, header.incarnation);
        self.ensure_cursor(cx, key)?;
        if position > self.passed_below(key) {
            // A parcel is at least 4 KiB for one skip, so it needs no limit of its own.
            self.unsynced_skips = 0;
            self.skip(cx, key, position)?;
        }
        Some(())
    }
}

/// Whether the header's incarnation is `other` or a later one.
pub(super) fn follows(cx: &Context, header: &SealedHeader, other: Incarnation, era: Era, sender_key: u64) -> bool {
    // The present key is the latest, but one that was brought back also had starts before its successor's.
    let has_latest_key = || {
        header.began.key == sender_key && header.key_returns == SealedHeader::key_returns_of(cx.links.roster(), cx.peer)
    };
    let is_later_era = if era.key == header.began.key { header.began.epoch > era.epoch } else { has_latest_key() };
    other == header.incarnation || header.follows.contains(&other) || is_later_era
}

/// The same for a start that is older than all that a header has room to name. A low number could also be that of a disk
/// which has gone back since the header was made. It would have claimed an epoch, or be the one that has come directly
/// to this incarnation, which the header's store never met.
pub(super) fn follows_by_number(
    cx: &Context,
    header: &SealedHeader,
    era: Era,
    origin: Option<Origin>,
    has_delivered_directly: bool,
) -> bool {
    header.follows_below.is_some_and(|below| origin.is_none_or(|origin| u64::from(origin.start) < below))
        && era == header.began
        && cx.links.roster().epoch(cx.peer).is_none_or(|epoch| epoch.number <= header.epoch)
        && (!has_delivered_directly || header.knew == Some(cx.incarnation()))
}
