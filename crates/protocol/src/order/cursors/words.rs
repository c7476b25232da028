//! The words of rejections, which a cursor keeps until their sender says that it has heard them.

use super::{Cursors, queue_id};
use crate::Ranges;
use crate::conversation::Context;
use crate::order::QueueKey;
use crate::store::{Command, Incoming};
use crate::wire::Heard;

impl Cursors {
    pub fn on_rejected(&mut self, message: &Incoming, words: &str) {
        let place = (message.stream, message.id.incarnation, message.position);
        self.change(place, |queue, _| queue.cursor.reject(message.position, words));
    }

    pub fn unheard(&self) -> impl Iterator<Item = (QueueKey, &Ranges)> {
        let unheard = self.queues.iter().filter_map(|(key, it)| Some((*key, &it.cursor.rejections.as_ref()?.unheard)));
        unheard.filter(|(_, positions)| !positions.is_empty())
    }

    pub fn words_in(&self, key: QueueKey) -> &[(Ranges, String)] {
        self.queues.get(&key).and_then(|queue| queue.cursor.rejections.as_ref()).map_or(&[], |it| it.words())
    }

    /// Returns whether that is news.
    pub fn on_heard(&mut self, cx: &mut Context, heard: &Heard) -> bool {
        let rejections = self.queues.get_mut(&heard.queue).and_then(|queue| queue.cursor.rejections.as_mut());
        let Some(rejections) = rejections else { return false };
        let positions = rejections.unheard.intersection(&heard.positions);
        if positions.is_empty() {
            return false;
        }
        rejections.forget_words(&positions);
        rejections.forget_settled(heard.settled_below);
        cx.apply(Command::ForgetWords(queue_id(cx, heard.queue), positions));
        cx.apply(Command::ForgetRejections(queue_id(cx, heard.queue), heard.settled_below));
        true
    }
}
