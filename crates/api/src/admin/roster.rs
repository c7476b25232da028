//! Who is in the network, and handing it signed changes.

pub mod fellows;

use crate::App;
use crate::error::{Error, Result};
use crate::http::params::Query;
use crate::types::Code;
use axum::Json;
use axum::body::Body;
use axum::http::header;
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use serde_json::json;
use splitmesh_flow::OperatorId;
use splitmesh_roster::names::spelling;
use splitmesh_roster::quorum::{SECOND_QUORUM, may_make_second_quorum};
use splitmesh_roster::{Applied, Roster, Signer, Update, file};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const MAX_UPDATES: usize = 64 << 20;
/// The longest that a removal waits for an office that has just started to have its rules confirmed.
const CONFIRMING: Duration = Duration::from_secs(10);

pub fn operator_name(roster: &Roster, id: OperatorId) -> String {
    roster.operator_name(id).map_or_else(|| format!("#{}", id.0), str::to_owned)
}

/// Names that a bulletin takes for one are listed as one, so that the list shows whom it would reach.
#[derive(Default)]
struct FirstSpellings<'a>(BTreeMap<String, &'a str>);

impl<'a> FirstSpellings<'a> {
    fn of(&mut self, name: &'a str) -> &'a str {
        self.0.entry(spelling(name)).or_insert(name)
    }
}

pub async fn offices(api: App) -> impl IntoResponse {
    #[derive(Serialize)]
    struct Office<'a> {
        id: splitmesh_roster::OfficeId,
        name: &'a str,
        site: &'a str,
        groups: Vec<&'a str>,
        revoked: bool,
    }

    #[derive(Serialize)]
    struct Offices<'a> {
        offices: Vec<Office<'a>>,
    }

    let roster = api.office.roster();
    let (mut sites, mut groups) = (FirstSpellings::default(), FirstSpellings::default());
    let offices = roster.offices().map(|(id, entry)| Office {
        id,
        name: &entry.name,
        site: sites.of(&entry.card.site),
        groups: entry.groups.iter().map(|group| groups.of(group)).collect(),
        revoked: entry.revoked,
    });
    Json(Offices { offices: offices.collect() }).into_response()
}

pub async fn export(api: App) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/octet-stream")], file::export(&api.office.roster()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    #[serde(default)]
    removed_are_stopped: bool,
}

async fn refuse_second_quorum(api: &App, updates: &[Update]) -> Result<()> {
    let before = Roster::clone(&api.office.roster());
    if !updates.iter().any(|update| matches!(update.signer(), Signer::Root | Signer::Operator(_))) {
        return Ok(());
    }
    let (mut after, updates) = (before.clone(), updates.to_vec());
    let is_risky = tokio::task::spawn_blocking(move || {
        updates.iter().for_each(|update| _ = after.apply(update));
        may_make_second_quorum(&before, &after)
    });
    let (is_risky, started) = (is_risky.await.unwrap_or(true), Instant::now());
    while is_risky && !api.office.ask(|office, _, now| office.status(now).rules_confirmed).await? {
        if started.elapsed() > CONFIRMING {
            return Err(Error::new(Code::RosterRefused, SECOND_QUORUM));
        }
        tokio::time::sleep(CONFIRMING / 100).await;
    }
    Ok(())
}

/// Updates before a refused one stay applied: each stands on its own signature.
pub async fn submit(api: App, Query(terms): Query<Terms>, body: Body) -> Result<impl IntoResponse> {
    let (bytes, _memory) = api.uploads.read(body, MAX_UPDATES).await?;
    let updates = file::decode_updates(&bytes).map_err(|error| Error::bad_request(error.to_string()))?;
    if !terms.removed_are_stopped {
        refuse_second_quorum(&api, &updates).await?;
    }
    let (total, mut new, mut outdated) = (updates.len(), 0, None);
    for update in updates {
        let permit = crate::access::guard::permit()?;
        let submitted = api.office.ask(move |office, _, now| (office.submit_update(now, &update), permit));
        match submitted.await?.0 {
            Ok(Applied::New) => new += 1,
            Ok(Applied::Known) => {}
            Err(error) if error.is_outdated() => outdated = outdated.or(Some(error)),
            Err(error) => {
                tracing::warn!(%error, "refused a roster update from the API");
                return Err(Error::new(Code::RosterRefused, error.to_string()));
            }
        }
    }
    if let Some(error) = outdated {
        tracing::warn!(%error, "passed over an outdated roster update from the API");
    }
    // The driver publishes the roster before each question, so the client's next request sees the change.
    let (reply, saved) = tokio::sync::oneshot::channel();
    // The office may have had the change by a link, and `roster_published` must now speak of that too.
    api.office.ask(|office, _, now| office.recount_publication(now)).await?;
    api.office.ask(|_, notices, _| notices.confirm_roster_saved(|outcome| drop(reply.send(outcome)))).await?;
    saved.await.unwrap_or_else(|error| Err(error.to_string())).map_err(|cause| Error::new(Code::Internal, cause))?;
    crate::members::peers::have_roster_fetched(&api).await;
    Ok(Json(json!({ "new": new, "known": total - new })))
}
