//! Keeps the office's card true, since senders key their first messages on it.

use super::conversations::Conversations;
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
    pub fn keep_true(
        &mut self,
        now: Time,
        links: &mut LinkManager,
        peers: &Conversations,
        identity: &Identity,
        tuning: &Tuning,
    ) {
        if now < self.next_check || !links.is_settled() {
            return;
        }
        self.next_check = now + tuning.links.probe_wait();
        let update =
            self.correction(now, links, peers, tuning).and_then(|card| links.roster().sign_card(identity, card).ok());
        if update.is_some_and(|update| links.submit_update(now, &update).is_ok()) {
            self.published_at = now;
        }
    }

    /// The card to publish, if the roster's is no longer true.
    fn correction(&self, now: Time, links: &LinkManager, peers: &Conversations, tuning: &Tuning) -> Option<Card> {
        let card = &links.roster().office(links.office())?.card;
        let mut true_card = Card { links: links.wanted_links(), ..card.clone() };
        if let Some(blocked) = &card.blocked {
            let lost: Vec<(OperatorId, Time)> = links.unreached_operators().collect();
            let is_new = |(id, since): &&(OperatorId, Time)| {
                !blocked.contains(id) && seems_blocked(*id, now - *since, links, peers, tuning)
            };
            // Every card goes to every office, so good news waits until relays would take another.
            let has_regained = blocked.iter().any(|id| links.has_operator(*id))
                && now >= self.published_at + tuning.relay.gossip.period;
            // A plan on a card survives the loss of one operator, so an outage makes no office publish.
            if lost.len() >= 2 && lost.iter().filter(is_new).count() >= 2 || has_regained {
                true_card.blocked = Some(lost.iter().map(|(id, _)| *id).collect());
            }
        }
        (true_card != *card).then_some(true_card)
    }
}

/// An operator that peers at other sites have lost too is out for all, and a card from every office would tell nobody anything.
fn seems_blocked(id: OperatorId, lost_for: Time, links: &LinkManager, peers: &Conversations, tuning: &Tuning) -> bool {
    let roster = links.roster();
    // An office that is nearly cut off can tell nothing of operators.
    if links.peers_miss_operator_by(id).is_none() || links.ends().len() < roster.rules().policy.lanes_needed() {
        return lost_for >= tuning.links.notice();
    }
    let site = |office| roster.office(office).map(|office| &office.card.site);
    let lack_it =
        peers.peers_where(|peer, it| it.still_reaches(id, links) == Some(false) && site(peer) != site(links.office()));
    let have_it = peers.peers_where(|_, it| it.still_reaches(id, links) == Some(true));
    !have_it.is_empty() || lack_it.is_empty() && lost_for >= tuning.links.lasting_outage()
}
