//! Keeps the office's card true, since senders key their first messages on it.

use super::shared::Shared;
use crate::Time;
use splitmesh_flow::OperatorId;
use splitmesh_roster::Card;

/// An operator counts as unreachable once it has been so for this long.
const LOST_AFTER: Time = Time::from_secs(15);
/// Good news is not urgent, and every card goes to every office.
pub(super) const CARD_PAUSE: Time = Time::from_secs(600);
pub(super) const CARD_CHECK: Time = Time::from_secs(15);

/// The card that the office should publish in place of its present one, if any.
pub(super) fn correction(now: Time, shared: &Shared, last_published: Time) -> Option<Card> {
    let card = &shared.links.roster().office(shared.id)?.card;
    let mut true_card = Card { links: shared.config.links, ..card.clone() };
    if let Some(blocked) = &card.blocked {
        let lost: Vec<(OperatorId, Time)> = shared.reach.lost_operators().collect();
        let newly_lost = lost.iter().filter(|(id, since)| !blocked.contains(id) && now >= *since + LOST_AFTER).count();
        let regained = blocked.iter().any(|id| shared.reach.has_operator(*id)) && now >= last_published + CARD_PAUSE;
        // A plan on a card survives the loss of one operator, so an outage makes no office publish.
        if newly_lost >= 2 || regained {
            true_card.blocked = Some(lost.into_iter().map(|(id, _)| id).collect());
        }
    }
    (true_card != *card).then_some(true_card)
}
