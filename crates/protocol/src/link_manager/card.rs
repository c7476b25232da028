//! Keeps the office's card true, since senders key their first messages on it.

use super::LinkManager;
use crate::Time;
use splitmesh_flow::OperatorId;
use splitmesh_roster::Card;

impl LinkManager {
    pub(super) fn keep_card_true(&mut self, now: Time) {
        if now < self.next_card_check || !self.is_settled() {
            return;
        }
        self.next_card_check = now + self.tuning.links.card_check;
        let update = self.corrected_card(now).and_then(|card| self.roster().sign_card(&self.identity, card).ok());
        if update.is_some_and(|update| self.submit_update(now, &update).is_ok()) {
            self.card_published_at = now;
        }
    }

    fn corrected_card(&self, now: Time) -> Option<Card> {
        let (card, tuning) = (&self.roster().office(self.office)?.card, &self.tuning.links);
        let mut true_card = Card { links: self.config.links, ..card.clone() };
        if let Some(blocked) = &card.blocked {
            let lost: Vec<(OperatorId, Time)> = self.lost_operators().collect();
            let is_new =
                |(id, since): &&(OperatorId, Time)| !blocked.contains(id) && now >= *since + tuning.blocked_after;
            let has_regained = blocked.iter().any(|id| self.has_operator(*id));
            // A plan on a card survives the loss of one operator, so an outage makes no office publish.
            if lost.iter().filter(is_new).count() >= 2
                || has_regained && now >= self.card_published_at + tuning.card_pause
            {
                true_card.blocked = Some(lost.into_iter().map(|(id, _)| id).collect());
            }
        }
        (true_card != *card).then_some(true_card)
    }
}
