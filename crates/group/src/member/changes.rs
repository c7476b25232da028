//! Changes of members and of leader, as the leader makes them.

use super::process::Process;
use crate::config::MemberId;
use crate::entry::{Membership, is_majority, next_index};
use crate::net::wire::Reply;
use crate::raft::Raft;
use crate::task::spawn;
use openraft::{BasicNode, ChangeMembers, Precondition};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::timeout;

/// The membership, if it is all applied here and no change is under way.
fn settled(process: &Process) -> Option<Membership> {
    Some(process.membership()).filter(|latest| latest.voters.len() == 1 && latest.id == process.applied().membership.id)
}

async fn change(
    process: &Process,
    raft: &Raft,
    from: &Membership,
    change: ChangeMembers<MemberId, BasicNode>,
) -> Option<()> {
    let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: from.id.map(Into::into) };
    let changing = async {
        raft.change_membership_if(change, false, [unchanged]).await.ok()?;
        process.has_applied(process.membership().id?).await;
        Some(())
    };
    timeout(process.tuning.disk_patience / 2, changing).await.ok()?
}

/// Adding the address of a learner again gives the same id, so a lost reply does no harm.
pub async fn add(process: &Process, address: String) -> Option<Reply> {
    let _turn = process.changing.lock().await;
    let (raft, membership) = (process.leading()?, settled(process)?);
    let holder = membership.addresses.iter().find(|(_, taken)| **taken == address).map(|(&id, _)| id);
    let id = match holder {
        Some(id) if membership.is_voter(id) => {
            return Some(Reply::Refused(format!("member {id} is already at {address}")));
        }
        Some(id) => id,
        None if membership.addresses.len() >= process.tuning.most_members => {
            return Some(Reply::Refused(format!("a group has at most {} members", process.tuning.most_members)));
        }
        None => {
            let id = process.applied().next_member;
            change(process, &raft, &membership, ChangeMembers::AddNodes([(id, BasicNode::new(&address))].into()))
                .await?;
            id
        }
    };
    Some(Reply::Added(id, membership.addresses.into_values().filter(|other| *other != address).collect()))
}

pub async fn remove(process: &Process, member: MemberId) -> Option<Reply> {
    let _turn = process.changing.lock().await;
    let (raft, membership) = (process.leading()?, settled(process)?);
    if process.applied().has_removed(member) {
        return Some(Reply::Done);
    }
    if !membership.addresses.contains_key(&member) {
        return Some(Reply::Refused(format!("there is no member {member}")));
    }
    let rest = &membership.voters[0] - &BTreeSet::from([member]);
    if rest.is_empty() {
        return Some(Reply::Refused(format!("member {member} is the only voter")));
    }
    if !is_majority(&rest, |voter| !process.is_silent(voter)) {
        return Some(Reply::Refused(format!("without member {member}, too few of the voters are running")));
    }
    if member == process.me {
        hand_over(process, &raft).await;
        return None;
    }
    let removal = if membership.is_voter(member) { ChangeMembers::RemoveVoters } else { ChangeMembers::RemoveNodes };
    change(process, &raft, &membership, removal([member].into())).await.map(|()| Reply::Done)
}

/// Promotes learners that are ready, or completes a change that an earlier leader left half made.
pub fn advance(process: &Arc<Process>, raft: &Raft) {
    let membership = process.membership();
    let is_ready = |&member: &MemberId| {
        let pulse = process.health.lock().pulse(member);
        !membership.is_voter(member)
            && pulse.is_some_and(|pulse| pulse.is_ready && pulse.applied >= next_index(membership.id))
    };
    let is_half_made = membership.voters.len() > 1;
    let ready: BTreeSet<_> = membership.addresses.keys().copied().filter(is_ready).filter(|_| !is_half_made).collect();
    if let Some(turn) = process.changing.clone().try_lock_owned().ok().filter(|_| is_half_made || !ready.is_empty()) {
        let (process, raft) = (process.clone(), raft.clone());
        spawn(async move {
            change(&process, &raft, &membership, ChangeMembers::AddVoterIds(ready)).await;
            drop(turn);
        });
    }
}

/// Returns whether there was a voter to hand over to.
pub async fn hand_over(process: &Process, raft: &Raft) -> bool {
    let membership = process.membership();
    let successor = {
        let health = process.health.lock();
        let voters = membership.voters.last().into_iter().flatten().filter(|&&voter| voter != process.me);
        let pulses = voters.filter_map(|&voter| Some((health.pulse(voter)?, voter)));
        pulses.filter(|(pulse, _)| pulse.is_ready).map(|(pulse, voter)| (pulse.committed, voter)).max()
    };
    let Some((_, successor)) = successor else { return false };
    raft.trigger().transfer_leader(successor).await.is_ok()
}
