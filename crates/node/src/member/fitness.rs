//! Asks for a share of the conversations while this member can carry them, and gives them up when it cannot.

use super::proposal::Action;
use super::proposer::Proposer;
use crate::runtime::Mailbox;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub async fn run(proposer: Proposer, driver: Mailbox) {
    let member = proposer.shared.member;
    while let Some(is_fit) = driver.ask(|office, _, _| office.is_fit()).await {
        let is_fit = is_fit && proposer.shared.placement.lock().can_own_conversations(member);
        let standing = proposer.shared.standing.borrow().clone();
        let owners = standing.deal.owners();
        // The last owner keeps all, so there is nothing to say.
        if standing.is_in_view && is_fit != owners.contains(&member) && owners != [member] {
            proposer.propose_aside(Action::Fitness(is_fit));
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
