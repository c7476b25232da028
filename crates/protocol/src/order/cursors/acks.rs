//! What the recipient tells a sender of its cursors.

use super::{Cursors, Queue};
use crate::conversation::Context;
use crate::order::QueueKey;
use crate::wire::{QueueAck, QueueOffer};
use crate::{Incarnation, Ranges};
use std::ops::Range;

/// A receipt repeats so many of the last positions, in case the one before it was lost.
const REPEATED: u64 = 32;
/// A sealed receipt names every queue's incarnation, since none is known to be the living one.
pub(super) const NONE_LIVING: Incarnation = Incarnation(0);

impl Cursors {
    /// What became of a queue's positions from the given one on, for a sealed receipt, and where its `room` ran out.
    pub fn tell(&self, key: QueueKey, from: u64, room: &mut usize) -> (QueueAck, Option<u64>) {
        let mut told = self.bare_ack(key, NONE_LIVING);
        let cut = self.describe(key, from..u64::MAX, room, &mut told);
        (told, cut)
    }

    /// Sorts a stream's queues in the order of their delivery.
    pub fn turn_of(&self, key: QueueKey) -> u64 {
        self.queues.get(&key).map_or(0, |queue| queue.cursor.rank).wrapping_sub(1)
    }

    /// Answers all that an offer asks, as far as one frame has room.
    pub fn answer(&mut self, cx: &Context, offer: &[QueueOffer], living: Incarnation) -> Vec<QueueAck> {
        let [mut room, mut audit_room] = [cx.tuning.ranges_per_frame_at(cx.links.uplink().kbit_s()); 2];
        let mut answer = |offered: &QueueOffer| {
            // Each gets a range, so that ragged queues cannot hold up the mail of later ones.
            room = room.max(1);
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let has_gone_back = self.lacks_delivered(offered, living).then_some(true);
            let mut ack = QueueAck { has_gone_back, ..self.bare_ack(key, living) };
            let cut = self.describe(key, offered.ask_from..u64::MAX, &mut room, &mut ack);
            self.has_told_more |=
                self.news.has(key) && self.news.remove(key, &(offered.ask_from..cut.unwrap_or(u64::MAX)).into());
            ack
        };
        let mut acks: Vec<_> = offer.iter().map(&mut answer).collect();
        // In the order of the sender's pager, which goes on from the first that is cut.
        let mut audits: Vec<_> = offer.iter().zip(&mut acks).collect();
        audits.sort_by_key(|(offered, _)| (offered.stream, offered.ended.unwrap_or(living)));
        for (offered, ack) in audits {
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let describe = |from| self.describe(key, from..offered.ask_from, &mut audit_room, ack);
            ack.audit_cut_at = offered.audit_from.and_then(describe);
        }
        acks.retain(|ack| !says_nothing(ack));
        acks
    }

    /// Whether the offer shows that this store has gone back.
    pub fn lacks_delivered(&self, offered: &QueueOffer, living: Incarnation) -> bool {
        let key = (offered.stream, offered.ended.unwrap_or(living));
        offered.delivered_below > Some(self.next(key)) && !self.may_have_forgotten_queue(key, living)
    }

    /// Tells the news, as far as one frame has room.
    pub fn receipt(&mut self, cx: &Context, living: Incarnation) -> Vec<QueueAck> {
        let uplink = cx.links.uplink().kbit_s();
        let (mut room, mut acks) = (cx.tuning.ranges_per_frame_at(uplink), Vec::new());
        while room > 0
            && acks.len() < cx.tuning.queues_per_frame_at(uplink)
            && let Some((key, mut news)) = self.news.take_next()
        {
            let mut ack = self.bare_ack(key, living);
            let untold = news.iter().find_map(|positions| self.describe(key, positions, &mut room, &mut ack));
            self.describe(key, ack.next.saturating_sub(REPEATED)..ack.next, &mut room, &mut ack);
            acks.push(ack);
            if let Some(from) = untold {
                news.remove(0..from);
                *self.news.of(key) = news;
                break;
            }
            self.has_told_more = true;
        }
        acks
    }

    fn bare_ack(&self, key: QueueKey, living: Incarnation) -> QueueAck {
        let (queue, ended) = (self.queues.get(&key), (key.1 != living).then_some(key.1));
        let latest = self.rival(key.0).filter(|rival| ended.is_some_and(|ended| ended != rival.incarnation));
        let rejections_from = queue.and_then(|it| it.cursor.rejections.as_ref()).map_or(0, |it| it.known_from);
        QueueAck {
            stream: key.0,
            ended,
            next: self.passed_below(key),
            reopens_from: self.reopens_from(key),
            has_gone_back: None,
            uncollected: Ranges::default(),
            collected: Ranges::default(),
            skipped: Ranges::default(),
            known_from: queue.map(|queue| queue.cursor.known_from).filter(|from| *from > 0),
            audit_cut_at: None,
            damaged: queue
                .map(|queue| queue.inbox.damaged.excerpt(0, &mut { REPEATED as usize }).0)
                .unwrap_or_default(),
            lost: None,
            rejected: None,
            rejections_from: (rejections_from > 0).then_some(rejections_from),
            latest,
            forgotten: None,
            authors: queue.and_then(|queue| queue.cursor.authors),
            trail: None,
            rows_end: ended.filter(|_| !key.0.is_of_parcels()).map(|_| queue.map_or(0, |queue| queue.senders_end)),
            is_overtaken: (latest.is_some() && self.is_overtaken(key)).then_some(true),
        }
    }

    /// Adds what became of `positions`. Returns where it stopped for lack of room.
    fn describe(&self, key: QueueKey, positions: Range<u64>, room: &mut usize, ack: &mut QueueAck) -> Option<u64> {
        let queue @ Queue { cursor, inbox, .. } = &**self.queues.get(&key)?;
        let proofs = self.proofs(key, queue);
        let end = positions.end.min(cursor.next);
        let mut at = positions.start;
        while at < end {
            let Some(left) = room.checked_sub(1) else { return Some(at) };
            *room = left;
            let next_of = |ranges: &Ranges| ranges.within(at..end).next().unwrap_or(end..end);
            let (uncollected, skipped) = (next_of(&inbox.uncollected), next_of(&cursor.skipped));
            let lost = next_of(&cursor.lost);
            let rejected = cursor.rejections.as_ref().map_or(end..end, |it| next_of(&it.positions));
            let unheard = cursor.rejections.as_ref().map_or(end..end, |it| next_of(&it.unheard));
            let (proved_until, mut was_forgotten) = (proofs.show_runs(at, ack), false);
            let (facts, until) = match at {
                _ if uncollected.start == at => (&mut ack.uncollected, uncollected.end),
                _ if lost.start == at => {
                    ack.lost.get_or_insert_default().insert(lost.clone());
                    (&mut ack.skipped, lost.end)
                }
                _ if unheard.start == at => (&mut ack.uncollected, unheard.end),
                _ if rejected.start == at => {
                    let until = rejected.end.min(unheard.start);
                    ack.rejected.get_or_insert_default().insert(at..until);
                    (&mut ack.collected, until)
                }
                _ if (skipped.start == at || at < cursor.known_from) && proofs.show_collected(at, ack) => {
                    was_forgotten = true;
                    (&mut ack.collected, end.min(uncollected.start).min(lost.start).min(rejected.start))
                }
                _ if skipped.start == at => (&mut ack.skipped, skipped.end.min(lost.start)),
                _ if at < cursor.known_from => {
                    (&mut ack.skipped, uncollected.start.min(lost.start).min(rejected.start).min(cursor.known_from))
                }
                _ => (&mut ack.collected, uncollected.start.min(skipped.start).min(rejected.start)),
            };
            let until = until.min(proved_until);
            facts.insert(at..until);
            at = until;
            if ack.forgotten.is_none() && (was_forgotten || !ack.skipped.is_empty()) {
                ack.forgotten = self.forgotten_of(key);
            }
        }
        None
    }
}

/// Of a queue that has ended, or one of parcels, even silence tells the sender something.
fn says_nothing(ack: &QueueAck) -> bool {
    [&ack.uncollected, &ack.collected, &ack.skipped, &ack.damaged].into_iter().all(Ranges::is_empty)
        && (ack.ended, ack.has_gone_back, ack.reopens_from, ack.audit_cut_at) == (None, None, None, None)
        && !ack.stream.is_of_parcels()
}
