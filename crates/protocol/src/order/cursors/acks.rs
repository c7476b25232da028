//! What the recipient tells a sender of its cursors.

use super::{Cursors, Queue};
use crate::order::QueueKey;
use crate::wire::{QueueAck, QueueOffer};
use crate::{Incarnation, OfficeTuning, Ranges};
use std::ops::Range;

/// A receipt repeats so many of the last positions, in case the one before it was lost.
const REPEATED: u64 = 32;
/// A rejection's words take a frame's room for so many ranges.
const WORD_BYTES_IN_A_RANGE: usize = 16;
/// A sealed receipt names every queue's incarnation, since none is known to be the living one.
pub(super) const NONE_LIVING: Incarnation = Incarnation(0);

impl Cursors {
    /// What became of a queue's positions from the given one on, for a sealed receipt, and where its `room` ran out.
    pub fn tell(&self, key: QueueKey, from: u64, room: &mut usize) -> (QueueAck, Option<u64>) {
        let mut told = self.bare_ack(key, NONE_LIVING);
        let cut = self.describe(key, from..u64::MAX, room, &mut told);
        (told, cut)
    }

    /// Answers all that an offer asks, as far as one frame has room.
    pub fn answer(&mut self, offer: &[QueueOffer], living: Incarnation, tuning: &OfficeTuning) -> Vec<QueueAck> {
        let (mut room, mut audit_room) = (tuning.ranges_per_frame, tuning.ranges_per_frame);
        let mut answer = |offered: &QueueOffer| {
            // Each gets a range, so that ragged queues cannot keep the later ones from ever being told of.
            (room, audit_room) = (room.max(1), audit_room.max(1));
            let key = (offered.stream, offered.ended.unwrap_or(living));
            let has_gone_back = self.lacks_delivered(offered, living).then_some(true);
            let mut ack = QueueAck { has_gone_back, ..self.bare_ack(key, living) };
            let cut = self.describe(key, offered.ask_from..u64::MAX, &mut room, &mut ack);
            if let Some(from) = offered.audit_from {
                ack.audit_cut_at = self.describe(key, from..offered.ask_from, &mut audit_room, &mut ack);
            }
            self.news.entry(key).and_modify(|news| news.remove(offered.ask_from..cut.unwrap_or(u64::MAX)));
            ack
        };
        let acks = offer.iter().map(&mut answer).collect();
        self.has_told_more |= self.news.extract_if(.., |_, news| news.is_empty()).count() > 0;
        acks
    }

    /// Whether the offer shows that this store has gone back.
    pub fn lacks_delivered(&self, offered: &QueueOffer, living: Incarnation) -> bool {
        let key = (offered.stream, offered.ended.unwrap_or(living));
        offered.delivered_below > Some(self.next(key)) && !self.may_have_forgotten_queue(key, living)
    }

    /// Tells the news, as far as one frame has room.
    pub fn receipt(&mut self, living: Incarnation, tuning: &OfficeTuning) -> Vec<QueueAck> {
        let (mut room, mut acks) = (tuning.ranges_per_frame, Vec::new());
        while room > 0
            && acks.len() < tuning.queues_per_frame
            && let Some((key, mut news)) = self.news.pop_first()
        {
            let mut ack = self.bare_ack(key, living);
            let untold = news.iter().find_map(|positions| self.describe(key, positions, &mut room, &mut ack));
            self.describe(key, ack.next.saturating_sub(REPEATED)..ack.next, &mut room, &mut ack);
            acks.push(ack);
            if let Some(from) = untold {
                news.remove(0..from);
                self.news.insert(key, news);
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
            is_overtaken: (latest.is_some() && self.is_overtaken(key)).then_some(true),
        }
    }

    /// Adds what became of `positions`. Returns where it stopped for lack of room.
    fn describe(&self, key: QueueKey, positions: Range<u64>, room: &mut usize, ack: &mut QueueAck) -> Option<u64> {
        let Queue { cursor, inbox, .. } = &**self.queues.get(&key)?;
        let end = positions.end.min(cursor.next);
        let mut at = positions.start;
        while at < end {
            let Some(left) = room.checked_sub(1) else { return Some(at) };
            *room = left;
            let next_of = |ranges: &Ranges| ranges.within(at..end).next().unwrap_or(end..end);
            let (uncollected, skipped) = (next_of(&inbox.uncollected), next_of(&cursor.skipped));
            let lost = next_of(&cursor.lost);
            let rejected = cursor.rejections.as_ref().map_or(end..end, |it| next_of(&it.positions));
            let (facts, until) = match at {
                _ if uncollected.start == at => (&mut ack.uncollected, uncollected.end),
                _ if lost.start == at => {
                    ack.lost.get_or_insert_default().insert(lost.clone());
                    (&mut ack.skipped, lost.end)
                }
                _ if let Some(rejections) = cursor.rejections.as_ref().filter(|_| rejected.start == at) => {
                    // The one range that every queue gets has no room for words.
                    if *room == 0 {
                        return Some(at);
                    }
                    let (words, same_until) = rejections.words_at(at);
                    let until = rejected.end.min(same_until);
                    *room = room.saturating_sub(words.len() / WORD_BYTES_IN_A_RANGE);
                    let told = ack.rejected.get_or_insert_default();
                    // The sender takes them in order, and they may be described in any.
                    told.insert(
                        told.partition_point(|(it, _)| it.first() < Some(at)),
                        ((at..until).into(), words.into()),
                    );
                    (&mut ack.collected, until)
                }
                _ if skipped.start == at => (&mut ack.skipped, skipped.end.min(lost.start)),
                _ if at < cursor.known_from => {
                    (&mut ack.skipped, uncollected.start.min(lost.start).min(rejected.start).min(cursor.known_from))
                }
                _ => (&mut ack.collected, uncollected.start.min(skipped.start).min(rejected.start)),
            };
            facts.insert(at..until);
            at = until;
            if ack.forgotten.is_none() && !ack.skipped.is_empty() {
                ack.forgotten = self.forgotten_of(key);
            }
        }
        None
    }
}
