//! The leader's steps towards the membership that the log asks for: the right voters, and nobody who has left.
//!
//! An operator's `requests` put that into the log.

pub mod requests;

use super::committing::barrier::confirm_lead;
use super::committing::sequencer::submit;
use super::process::Process;
use super::report::margin::linked;
use super::report::own_pulse;
use crate::agreed::entry::{Command, Condition, MemberId, Membership, is_majority, next_index};
use crate::agreed::roll::Roll;
use crate::net::wire::{Pulse, Reply};
use crate::raft::Raft;
use crate::status::Member;
use crate::task::spawn;
use openraft::{BasicNode, ChangeMembers, Precondition};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::time::timeout;

enum Step {
    Change(ChangeMembers<MemberId, BasicNode>),
    HandOver,
    Log(Command),
    RetireDead(MemberId),
}

/// Takes the next step in the background, unless one is under way. `absent` have been out of the view for a while.
pub fn advance(process: &Arc<Process>, raft: &Raft, absent: &BTreeSet<MemberId>) {
    let Ok(turn) = process.changing.clone().try_lock_owned() else { return };
    let membership = process.membership();
    let Some(step) = next_step(process, &membership, absent) else { return };
    let (process, raft) = (process.clone(), raft.clone());
    spawn(async move {
        match step {
            Step::Change(wanted) => _ = change(&process, &raft, &membership, wanted).await,
            Step::HandOver => _ = hand_over(&process, &raft, |_| true).await,
            Step::Log(command) => _ = timeout(process.tuning.disk_patience / 2, submit(&process, command)).await,
            Step::RetireDead(member) => {
                _ = timeout(process.tuning.disk_patience / 2, retire(&process, member, Condition::Dead)).await;
            }
        }
        drop(turn);
    });
}

/// A leader that has just lost its majority must log none: it would take effect once the member had been made again.
async fn retire(process: &Arc<Process>, member: MemberId, condition: Condition) -> Option<()> {
    timeout(process.tuning.disk_patience / 2, confirm_lead(process)).await.ok()??;
    submit(process, Command::retire(member, condition)).await.then_some(())
}

fn next_step(process: &Process, membership: &Membership, absent: &BTreeSet<MemberId>) -> Option<Step> {
    let set_voters = |voters| Step::Change(ChangeMembers::ReplaceAllVoters(voters));
    if let [_, new] = &membership.voters[..] {
        return Some(set_voters(new.clone()));
    }
    settled(process)?;
    let (voters, applied, holdings) = (&membership.voters[0], process.applied(), process.replica.holdings());
    let roll = &applied.roll;

    // The operator need not ask again: until an absentee is gone, every restart waits for it or draws a new era.
    let declared = process.standing.lock().declared_dead.clone();
    let is_new = |&member: &MemberId| {
        membership.addresses.contains_key(&member) && roll.condition(member) < Some(Condition::Dead)
    };
    let mut dead = declared.into_iter().filter(is_new).filter(|&member| process.is_silent(member));
    if let Some(member) = dead.find(|&member| object_to_removal(process, member).is_none()) {
        return Some(Step::RetireDead(member));
    }

    let is_slow = |&member: &MemberId| pulse_of(process, member).is_some_and(|pulse| pulse.is_slow);
    let slow = membership.addresses.keys().copied().filter(is_slow).collect();
    // A damaged replica would never show that this has been logged.
    if slow != roll.slow && !process.is_damaged() {
        return Some(Step::Log(Command::Slow(slow)));
    }

    // Until the replica has been told of a view, it knows neither who is leaving nor whose copies have ceased to count.
    let may_go = |&member: &MemberId| match roll.condition(member).filter(|_| process.is_silent(member)) {
        Some(Condition::WrittenOff) => true,
        _ if holdings.view != applied.view => false,
        Some(Condition::Dead) => !holdings.last_holders.contains(&member),
        Some(Condition::Living) | None => !holdings.needed.contains(&member),
    };
    let going: BTreeSet<MemberId> = roll.leaving().filter(may_go).collect();
    if let Some(&member) = going.difference(voters).next() {
        return Some(Step::Change(ChangeMembers::RemoveNodes([member].into())));
    }
    let wanted = choose_voters(process, membership, absent, &going);
    (wanted != *voters && is_safe(process, membership, &wanted)).then(|| match () {
        () if wanted.contains(&process.me) => set_voters(wanted),
        () if wanted.is_disjoint(voters) => set_voters(&wanted | voters),
        () => Step::HandOver,
    })
}

/// Voters stay while they serve. A learner that serves takes the place of one that does not, unless its zone would then
/// have too many votes: a zone that is away must still be able to return and outvote one that is lost.
fn choose_voters(
    process: &Process,
    membership: &Membership,
    absent: &BTreeSet<MemberId>,
    going: &BTreeSet<MemberId>,
) -> BTreeSet<MemberId> {
    let applied = process.applied();
    let roll = &applied.roll;
    let can_be_promoted = |member| {
        (applied.session_of(member).is_some() || !membership.has_enough_voters())
            && is_ready(process, membership, member)
    };
    let members = membership.addresses.keys().copied().filter(|member| !going.contains(member));
    let mut candidates: Vec<_> =
        members.filter(|&member| membership.is_voter(member) || can_be_promoted(member)).collect();
    candidates.sort_by_key(|&member| {
        let is_me = member == process.me;
        let is_present = is_me || !absent.contains(&member);
        let is_quick = !roll.slow.contains(&member);
        Reverse((is_present, !roll.is_leaving(member), is_quick, membership.is_voter(member), is_me))
    });
    let (mut seated, mut surplus, per_zone) = (Vec::new(), Vec::new(), roll.spread().voters_per_zone);
    for member in candidates {
        let neighbours = seated.iter().filter(|&&voter| roll.zones.are_together(voter, member)).count();
        if neighbours < per_zone { seated.push(member) } else { surplus.push(member) }
    }
    seated.into_iter().chain(surplus).take(roll.most_voters()).collect()
}

/// A voter that still runs gives up its vote only to a majority that lacks nothing.
fn is_safe(process: &Process, membership: &Membership, wanted: &BTreeSet<MemberId>) -> bool {
    let drops_one_that_runs = membership.voters[0].difference(wanted).any(|&voter| !process.is_silent(voter));
    is_majority(wanted, |voter| match drops_one_that_runs {
        true => is_ready(process, membership, voter),
        false => !process.is_silent(voter),
    })
}

/// The membership, if it is all applied here and no change is under way.
pub fn settled(process: &Process) -> Option<Membership> {
    Some(process.membership()).filter(|latest| latest.voters.len() == 1 && latest.id == process.applied().membership.id)
}

/// Whether the member holds everything from before `membership`, and keeps up.
fn is_ready(process: &Process, membership: &Membership, member: MemberId) -> bool {
    pulse_of(process, member).is_some_and(|pulse| pulse.is_ready && pulse.applied >= next_index(membership.id))
}

fn pulse_of(process: &Process, member: MemberId) -> Option<Pulse> {
    if member == process.me { Some(own_pulse(process)) } else { process.health.lock().pulse(member) }
}

/// A voter that loses its vote stays as a learner.
pub async fn change(
    process: &Process,
    raft: &Raft,
    from: &Membership,
    change: ChangeMembers<MemberId, BasicNode>,
) -> Option<()> {
    let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: from.id.map(Into::into) };
    let changing = async {
        raft.change_membership_if(change, true, [unchanged]).await.ok()?;
        process.has_applied(process.membership().id?).await;
        Some(())
    };
    timeout(process.tuning.disk_patience / 2, changing).await.ok()?
}

/// Returns whether there was a voter to hand over to.
pub async fn hand_over(process: &Process, raft: &Raft, is_eligible: impl Fn(MemberId) -> bool) -> bool {
    let Some(successor) = successor(process, is_eligible) else { return false };
    raft.trigger().transfer_leader(successor).await.is_ok()
}

pub fn has_quicker_successor(process: &Process) -> bool {
    let slow = &process.applied().roll.slow;
    slow.contains(&process.me) && successor(process, |_| true).is_some_and(|successor| !slow.contains(&successor))
}

fn successor(process: &Process, is_eligible: impl Fn(MemberId) -> bool) -> Option<MemberId> {
    let (membership, applied) = (process.membership(), process.applied());
    let (health, roll) = (process.health.lock(), &applied.roll);
    let voters = membership.voters.last()?.iter().filter(|&&voter| voter != process.me && is_eligible(voter));
    let ready = voters.filter_map(|&voter| Some((health.pulse(voter).filter(|pulse| pulse.is_ready)?, voter)));
    let rank =
        |(pulse, voter): (Pulse, _)| (!roll.is_leaving(voter), !roll.slow.contains(&voter), pulse.committed, voter);
    ready.map(rank).max().map(|(.., voter)| voter)
}

pub fn object_to_removal(process: &Process, member: MemberId) -> Option<Reply> {
    let (membership, applied) = (process.membership(), process.applied());
    let rest = &membership.all_voters() - &BTreeSet::from([member]);
    match () {
        () if !membership.addresses.contains_key(&member) => {
            Some(Reply::Refused(format!("there is no member {member}")))
        }
        () if applied.roll.is_last(member) => {
            Some(Reply::Refused(format!("member {member} is the only one that would be left")))
        }
        () if !rest.is_empty() && !is_majority(&rest, |voter| !process.is_silent(voter)) => {
            // One may only be restarting, as the removal itself can make it do.
            Some(Reply::NotYet(format!("without member {member}, too few of the voters are running")))
        }
        () => why_mail_would_stop(process, |roll| roll.retire(member, false, false)).map(Reply::NotYet),
    }
}

/// The one check on every change of the roll. A change that finds mail stopped already may be what mends that.
fn why_mail_would_stop(process: &Process, change: impl FnOnce(&mut Roll)) -> Option<String> {
    let (applied, full) = (process.applied(), process.replica.holdings().full);
    let (before, mut after) = (&applied.roll, applied.roll.clone());
    change(&mut after);
    let members = process.status.borrow().members.clone();
    let stops_with = |holders: &dyn Fn(&Roll) -> Vec<MemberId>| {
        let has_enough = |roll: &Roll| roll.has_enough_holders(|member| holders(roll).contains(member));
        has_enough(before) && !has_enough(&after)
    };
    let running = || members.iter().filter(|it| !process.is_silent(it.id));
    let serving = || running().filter(|it| applied.session_of(it.id).is_some());
    let has_room = |member: &&Member| !full.contains(&member.id);
    let together = |roll: &Roll| linked(serving().filter(has_room).filter(|it| !roll.is_leaving(it.id)).collect());
    let has_carrier = |roll: &Roll| serving().any(|it| !it.lacks_relays && !roll.is_leaving(it.id));
    if has_carrier(before) && !has_carrier(&after) && serving().any(|it| !after.is_leaving(it.id)) {
        return Some("no other member reaches the relays, and mail would stop: give one a link first".into());
    }
    let cure = match () {
        () if stops_with(&|_| running().map(|it| it.id).collect()) => "start another member",
        () if stops_with(&|_| running().filter(has_room).map(|it| it.id).collect()) => "free some disk",
        () if stops_with(&|_| serving().filter(has_room).map(|it| it.id).collect()) => "get another member to serve",
        () if stops_with(&together) => "mend the lines between the members",
        () => return None,
    };
    let (copies, apart) = (after.copies(), if after.spread().least_zones > 1 { " in two zones" } else { "" });
    Some(format!("each message would need {copies} members{apart}, and mail would stop: {cure} first"))
}
