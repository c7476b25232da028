//! Which streams have a place in the offer, while more have work than one can list. Only those send.
//!
//! The oldest mail goes first, and the priorities share the places evenly. A stream keeps its place until what it has sent
//! is delivered, since the recipient holds that until an offer lists it.

use super::Outbox;
use crate::conversation::context::Context;
use crate::conversation::send::queue::Queue;
use crate::wire::Control;

/// The rest are for a page.
const PLACES: usize = Control::MAX_QUEUES - 16;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Place {
    #[default]
    Held,
    Awaited,
    /// It has had to wait, so the recipient may have mail of it that no answer has told of. First an offer must list it,
    /// and then that must be answered.
    Given,
    Offered,
    /// Only for what is on its way.
    Ending,
}

impl Place {
    pub fn may_send(self) -> bool {
        !matches!(self, Self::Awaited | Self::Ending)
    }
}

impl Outbox {
    /// Call before any launch. While places are short, only an answer or an offer changes them.
    pub fn review_places(&mut self, cx: &Context) {
        if !self.is_short_of_places || self.are_places_stale {
            self.assign_places(cx);
        }
    }

    pub(super) fn assign_places(&mut self, cx: &Context) {
        self.are_places_stale = false;
        if self.queues.len() <= PLACES && !self.is_short_of_places {
            return;
        }
        // Each stream with work, by its first queue that has any.
        let mut heads = Vec::from_iter((0..self.queues.len()).filter(|at| self.queues[*at].has_work()));
        heads.dedup_by_key(|at| self.queues[*at].id.stream);
        let was_short = std::mem::replace(&mut self.is_short_of_places, heads.len() > PLACES);
        if !was_short && !self.is_short_of_places {
            return;
        }
        let age = |at: &usize| {
            let queue = &self.queues[*at];
            let start = cx.lineage.start(queue.id.incarnation).map_or(0, |start| start.number);
            // After the recipient's restart, all its uncollected mail is asked after. New mail passes that.
            let is_only_asked = self.stream_from(*at).all(|it| !it.has_undelivered() && it.damaged().is_empty());
            let seq = queue.first_owed().map(|position| queue.least_seq_from(position));
            (queue.id.stream.priority(), is_only_asked, start, seq)
        };
        heads.sort_by_cached_key(age);
        let priorities =
            heads.chunk_by(|a, b| self.queues[*a].id.stream.priority() == self.queues[*b].id.stream.priority());
        let mut line = Vec::from_iter(priorities.flat_map(|heads| heads.iter().copied().enumerate()));
        line.sort_by_key(|(rank, at)| (self.queues[*at].id.stream.is_named_channel(), *rank));
        let must_stay = |at: usize| {
            !self.queues[at].id.stream.is_named_channel() || self.stream_from(at).any(Queue::has_mail_on_its_way)
        };
        let mut free = PLACES.saturating_sub(line.iter().filter(|(_, at)| must_stay(*at)).count());
        let mut places = vec![Place::Given; self.queues.len()];
        for (nth, (_, at)) in line.into_iter().enumerate() {
            let place = match (must_stay(at), nth < PLACES) {
                (true, true) => Place::Given,
                (true, false) => Place::Ending,
                (false, true) if free > 0 => {
                    free -= 1;
                    Place::Given
                }
                (false, _) => Place::Awaited,
            };
            places[at - self.earlier(at).count()..at + self.stream_from(at).count()].fill(place);
        }
        for (queue, place) in self.queues.iter_mut().zip(places) {
            queue.place = match (queue.place, place) {
                (_, Place::Given) if !queue.has_work() => Place::Held,
                (before, Place::Given) if before.may_send() => before,
                (_, place) => place,
            };
            self.is_outdated |= queue.place == Place::Given;
        }
    }

    /// The queue at `at`, and the later ones of its stream.
    fn stream_from(&self, at: usize) -> impl Iterator<Item = &Queue> {
        self.queues[at..].iter().take_while(move |queue| queue.id.stream == self.queues[at].id.stream)
    }

    /// For the offer in the frame numbered `count`. The answer that ends its page also tells of these.
    pub(super) fn note_places_offered(&mut self, count: u64) {
        for queue in self.queues.iter_mut().filter(|queue| queue.place == Place::Given) {
            queue.place = Place::Offered;
            self.audit.iter_mut().for_each(|audit| audit.await_answer_to(count));
        }
    }

    /// Call for each ack.
    pub(super) fn note_places_answered(&mut self, ends_page: bool) {
        self.are_places_stale = true;
        if ends_page {
            self.queues.iter_mut().filter(|it| it.place == Place::Offered).for_each(|it| it.place = Place::Held);
        }
    }
}
