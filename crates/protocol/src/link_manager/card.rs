//! Keeps the office's card true, since senders key their first messages on it.

use crate::Time;
use crate::tuning::{LinkTuning, Tuning};
use splitmesh_flow::OperatorId;
use splitmesh_roster::Card;

#[derive(Default)]
pub(super) struct CardKeeper {
    next_check: Time,
    published_at: Time,
}

impl CardKeeper {
    pub fn take_turn(&mut self, now: Time, tuning: &LinkTuning) -> bool {
        let is_due = now >= self.next_check;
        if is_due {
            self.next_check = now + tuning.notice();
        }
        is_due
    }

    /// The card to publish, if `card` is no longer true. `lost` has the operators with no live link, and since when.
    pub fn correct(
        &self,
        now: Time,
        card: &Card,
        links: Option<u16>,
        lost: &[(OperatorId, Time)],
        is_reached: impl Fn(OperatorId) -> bool,
        tuning: &Tuning,
    ) -> Option<Card> {
        // Every card goes to every office, so good news waits until relays would take another.
        let (pause, tuning) = (tuning.relay.gossip.period, &tuning.links);
        let mut true_card = Card { links, ..card.clone() };
        if let Some(blocked) = &card.blocked {
            let is_new = |(id, since): &&(OperatorId, Time)| !blocked.contains(id) && now >= *since + tuning.notice();
            let has_regained = blocked.iter().any(|id| is_reached(*id));
            // A plan on a card survives the loss of one operator, so an outage makes no office publish.
            if lost.iter().filter(is_new).count() >= 2 || has_regained && now >= self.published_at + pause {
                true_card.blocked = Some(lost.iter().map(|(id, _)| *id).collect());
            }
        }
        (true_card != *card).then_some(true_card)
    }

    pub fn on_published(&mut self, now: Time) {
        self.published_at = now;
    }
}
