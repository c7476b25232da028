//! An operator's changes of members, as the leader takes them. `None` means that they may be asked for again.

use super::{change, object_to_removal, retire, settled, why_mail_would_stop};
use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::entry::{Command, Condition, MemberId, next_index};
use crate::agreed::roll::MOST_TOLERATED;
use crate::agreed::zones::zone_name;
use crate::member::committing::sequencer::submit;
use crate::member::process::Process;
use crate::member::retention::durable;
use crate::net::wire::Reply;
use openraft::{BasicNode, ChangeMembers};
use std::sync::Arc;
use tokio::time::{sleep, timeout};

/// Adding the address of a member that has yet to join gives the same id, so a lost reply does no harm.
pub async fn add(process: &Process, address: String) -> Option<Reply> {
    let _turn = process.changing.lock().await;
    // Until the founder's replica has synced, an emptied one could not be told from it.
    process.log.founding().is_none().then_some(())?;
    let (raft, membership, applied) = (process.leading()?, settled(process)?, process.applied());
    let holder = membership.addresses.iter().find(|(_, taken)| **taken == address).map(|(&id, _)| id);
    let declared_dead = process.standing.lock().declared_dead.clone();
    let id = match holder {
        Some(id) if applied.roll.is_leaving(id) || declared_dead.contains(&id) => return None,
        Some(id) if applied.roll.has_joined(id) => {
            return Some(Reply::Refused(format!("member {id} is already at {address}")));
        }
        Some(id) => id,
        None if membership.addresses.len() >= process.tuning.most_members => {
            return Some(Reply::Refused(format!("a group has at most {} members", process.tuning.most_members)));
        }
        None => {
            // An earlier `add` that the log has lost may have had the next id, and been declared dead under it.
            let id = (applied.next_member..=MemberId::MAX).find(|id| !declared_dead.contains(id))?;
            change(process, &raft, &membership, ChangeMembers::AddNodes([(id, BasicNode::new(&address))].into()))
                .await?;
            id
        }
    };
    Some(Reply::Added(id, membership.addresses.into_values().filter(|other| *other != address).collect()))
}

/// Marks the member as leaving. The leader's own steps do the rest.
pub async fn remove(process: &Arc<Process>, member: MemberId, condition: Condition) -> Option<Reply> {
    process.leading().and(settled(process))?;
    let (applied, condition) =
        (process.applied(), if process.is_silent(member) { condition } else { Condition::Living });
    let is_forgotten = member >= applied.next_member && process.seat.members.contains(&member);
    if applied.has_removed(member) || is_forgotten {
        return Some(when_synced(process, &applied).await);
    }
    if let Some(objection) = object_to_removal(process, member) {
        return Some(objection);
    }
    if applied.roll.condition(member) < Some(condition) {
        retire(process, member, condition).await?;
    }
    let mut checkpoints = process.applied.subscribe();
    let removal = checkpoints.wait_for(|checkpoint| checkpoint.has_removed(member));
    let is_removed = timeout(process.tuning.longest_retry, removal).await.is_ok();
    let holdings = process.replica.holdings();
    match () {
        () if is_removed => Some(when_synced(process, &process.applied()).await),
        () if holdings.last_holders.contains(&member) && process.is_silent(member) => Some(Reply::NotYet(format!(
            "member {member} does not answer, and may hold the only good copy of some mail. It is removed by itself \
             once the others have read theirs, or it has returned and handed its own over: repeat this to see. If its \
             disk is gone for good and every other member serves, --lose-mail gives up what only it held"
        ))),
        () => holdings.needed.contains(&member).then_some(Reply::UnderWay),
    }
}

/// After a power cut the others would otherwise wait for a member that has already erased itself.
async fn when_synced(process: &Process, checkpoint: &Checkpoint) -> Reply {
    for _ in 0..process.tuning.silence {
        if durable(process) >= next_index(checkpoint.membership.id) {
            return Reply::Done;
        }
        sleep(process.tuning.tick).await;
    }
    Reply::Unable
}

pub async fn tolerate(process: &Arc<Process>, losses: u8) -> Option<Reply> {
    process.leading()?;
    if !(1..=MOST_TOLERATED).contains(&losses) {
        return Some(Reply::Refused(format!("an office tolerates 1 or {MOST_TOLERATED} lost members")));
    }
    let (needed, staying) = (2 * usize::from(losses) + 1, process.applied().roll.staying());
    if losses > 1 && staying < needed {
        let why = format!("to tolerate {losses} takes {needed} members that have joined, and there are {staying}");
        return Some(Reply::Refused(why));
    }
    if losses > 1 && process.applied().roll.spread_for(losses).tolerance < losses {
        let why = format!("to tolerate {losses}, one zone would need most of the votes: add members in the others");
        return Some(Reply::Refused(why));
    }
    if let Some(why) = why_mail_would_stop(process, |roll| roll.ask(losses)) {
        return Some(Reply::Refused(why));
    }
    submit(process, Command::Tolerate(losses)).await.then_some(Reply::Done)
}

pub async fn set_zone(process: &Arc<Process>, member: MemberId, zone: String) -> Option<Reply> {
    let membership = process.leading().and(settled(process))?;
    if !membership.addresses.contains_key(&member) {
        return Some(Reply::Refused(format!("there is no member {member}")));
    }
    if let Err(why) = zone_name(&zone) {
        return Some(Reply::Refused(why));
    }
    if let Some(why) = why_mail_would_stop(process, |roll| drop(roll.zones.0.insert(member, zone.clone()))) {
        return Some(Reply::Refused(why));
    }
    submit(process, Command::Zone(member, zone)).await.then_some(())?;
    // What the operator reads next must not be the verdict on the old zones.
    let committed = (*process.committed.borrow())?;
    timeout(process.tuning.longest_retry, process.has_applied(committed)).await.ok()?;
    crate::member::report::publish(process);
    Some(Reply::Done)
}
