//! Gives all members of an office the same charter and list of offices, also one that reaches no relay.

use crate::{Api, peers};
use serde::{Deserialize, Serialize};
use splitmesh_roster::{Roster, Signer, Update, Versions};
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
    pub fn lacks(&self, roster: &Roster) -> Vec<Update> {
        let updates =
            if roster.has_same_lists(self.digest) { Vec::new() } else { roster.updates_since(&self.versions) };
        updates.into_iter().filter(|update| matches!(update.signer(), Signer::Root | Signer::Delegate)).collect()
    }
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
    for update in peers::roster_updates(api, holding).await.into_iter().flatten() {
        drop(api.office.ask(move |office, _, now| office.submit_update(now, &update).is_ok()).await);
    }
    // The driver publishes the roster before each question.
    drop(api.office.ask(|_, _, _| ()).await);
    *members.roster_fetched_at.lock() = Some(asked_at).filter(|_| was_in_view);
}
