//! Keeps the office's card true, since senders key their first messages on it.

use crate::link_manager::LinkManager;
use crate::{Time, Tuning};
use splitmesh_flow::OperatorId;
use splitmesh_roster::{Card, Identity};

#[derive(Default)]
pub(super) struct CardKeeper {
    next_check: Time,
    published_at: Time,
}

impl CardKeeper {
    pub fn keep_true(&mut self, now: Time, links: &mut LinkManager, identity: &Identity, tuning: &Tuning) {
        if now < self.next_check || !links.is_settled() {
            return;
        }
        self.next_check = now + tuning.links.notice();
        let update = self.correction(now, links, tuning).and_then(|card| links.roster().sign_card(identity, card).ok());
        if update.is_some_and(|update| links.submit_update(now, &update).is_ok()) {
            self.published_at = now;
        }
    }

    /// The card to publish, if the roster's is no longer true.
    fn correction(&self, now: Time, links: &LinkManager, tuning: &Tuning) -> Option<Card> {
        let card = &links.roster().office(links.office())?.card;
        let mut true_card = Card { links: links.wanted_links(), ..card.clone() };
        if let Some(blocked) = &card.blocked {
            let lost: Vec<(OperatorId, Time)> = links.unreached_operators().collect();
            let is_new =
                |(id, since): &&(OperatorId, Time)| !blocked.contains(id) && now >= *since + tuning.links.notice();
            // Every card goes to every office, so good news waits until relays would take another.
            let has_regained = blocked.iter().any(|id| links.has_operator(*id))
                && now >= self.published_at + tuning.relay.gossip.period;
            // A plan on a card survives the loss of one operator, so an outage makes no office publish.
            if lost.iter().filter(is_new).count() >= 2 || has_regained {
                true_card.blocked = Some(lost.iter().map(|(id, _)| *id).collect());
            }
        }
        (true_card != *card).then_some(true_card)
    }
}
