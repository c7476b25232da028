//! Gives all members of an office the same charter and list of offices, also one that reaches no relay.
//!
//! A member of the anchor vouches only while it has just read a majority of the voters in this way.

use crate::Api;
use crate::members::peers;
use serde::{Deserialize, Serialize};
use splitmesh_group::Role;
use splitmesh_protocol::Fellows;
use splitmesh_roster::{Edition, Roster, Signer, Update, Versions};
use std::sync::Arc;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_secs(1);
/// As long as an online office may take to hear of a change.
const FRESH_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct Holding {
    digest: u64,
    versions: Versions,
}

impl Holding {
    fn of(roster: &Roster) -> Self {
        Self { digest: roster.digest(), versions: roster.versions_for(roster.digest()) }
    }

    /// Relays and cards matter only to a member that reaches relays, and it learns of those there.
    fn lacks(&self, roster: &Roster) -> Vec<Update> {
        let updates =
            if roster.has_same_lists(self.digest) { Vec::new() } else { roster.updates_since(&self.versions) };
        updates.into_iter().filter(|update| matches!(update.signer(), Signer::Root | Signer::Delegate)).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    member: u16,
    /// What the asker lacks.
    updates: Vec<Update>,
    edition: Edition,
    is_in_view: bool,
    is_on_duty: bool,
}

pub async fn answer(api: &Api, holding: &Holding) -> Option<Answer> {
    let is_anchor = api.office.roster().acting_anchors().any(|id| id == api.office.id);
    // Asked first, so that the roster is no older than the one that it went on duty with.
    let is_on_duty = is_anchor && api.office.ask(|office, _, _| office.is_on_duty()).await.ok()?;
    let (roster, member, is_in_view) = (api.office.roster(), peers::own_id(api), api.office.is_in_view());
    Some(Answer { member, updates: holding.lacks(&roster), edition: roster.edition(), is_in_view, is_on_duty })
}

pub async fn keep_level(api: Arc<Api>) {
    while api.office.peers.is_some() {
        fetch(&api).await;
        tokio::time::sleep(PAUSE).await;
    }
}

/// For a member that has just started or been paused, before it answers by its roster.
pub async fn fetch_if_stale(api: &Api) {
    let fetched_at = api.office.peers.as_ref().map(|peers| *peers.roster_fetched_at.lock());
    if fetched_at.is_some_and(|at| at.is_none_or(|at| at.elapsed() > FRESH_FOR)) {
        fetch(api).await;
    }
}

/// Takes what the members that answer have, and this one lacks.
pub async fn fetch(api: &Api) {
    let Some(members) = &api.office.peers else { return };
    let (asked_at, was_in_view, holding) = (Instant::now(), api.office.is_in_view(), Holding::of(&api.office.roster()));
    let mut answers = peers::roster_updates(api, holding).await;
    for update in Vec::from_iter(answers.iter_mut().flat_map(|answer| std::mem::take(&mut answer.updates))) {
        drop(api.office.ask(move |office, _, now| office.submit_update(now, &update).is_ok()).await);
    }
    let group = members.group.status().borrow().clone();
    // The driver also publishes the roster before each question.
    let noted = api.office.ask(move |office, _, now| {
        let fellows = weigh(&group, &answers, office.roster(), now.saturating_sub(asked_at.elapsed()));
        fellows.filter(|_| was_in_view).into_iter().for_each(|fellows| office.on_fellows(fellows));
    });
    drop(noted.await);
    *members.roster_fetched_at.lock() = Some(asked_at).filter(|_| was_in_view);
}

/// `None` unless this member now has all the rules that a majority of the voters had.
fn weigh(group: &splitmesh_group::Status, answers: &[Answer], roster: &Roster, asked_at: Duration) -> Option<Fellows> {
    let read = || answers.iter().filter(|answer| answer.is_in_view && roster.covers(answer.edition));
    let edition_of = |id| match id == group.member {
        true => Some(roster.edition()),
        false => read().find(|answer| answer.member == id).map(|answer| answer.edition),
    };
    let voters = || group.members.iter().filter(|member| member.role != Role::Learner);
    let has_majority = voters().filter(|voter| edition_of(voter.id).is_some()).count() * 2 > voters().count();
    let mut concerned = group.members.iter().filter(|member| member.is_serving || edition_of(member.id).is_some());
    let all_hold = Some(roster.edition()).filter(|own| concerned.all(|member| edition_of(member.id) == Some(*own)));
    has_majority.then(|| Fellows { asked_at, all_hold, is_any_on_duty: read().any(|answer| answer.is_on_duty) })
}
