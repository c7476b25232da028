//! All that the delegate has signed, in an observer's store, and how each office stands against it.

use super::applying::date;
use crate::access::Access;
use crate::error::{Error, Result};
use crate::members::peers;
use crate::monitoring::fleet;
use crate::types::{Code, FleetSettings, SettingsState, SignedSettings};
use crate::{Api, App};
use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use splitmesh_node::central::{Sheets, Stage};
use splitmesh_node::runtime::Precondition;
use splitmesh_protocol::wire::Health;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::sync::Arc;

const NOTE: &str = "settings";
/// The hash of that note, which is cheap to read each second.
const EDITION_NOTE: &str = "settings-edition";

#[derive(Default)]
pub struct Book {
    edition: Option<Vec<u8>>,
    roster_digest: u64,
    pub sheets: Sheets,
    last_signed_at: Option<u64>,
    /// The fingerprint of each office's sheets, unless it is revoked or there are none at all.
    wanted: BTreeMap<OfficeId, u64>,
}

impl Book {
    /// The fingerprint that it should report, if it reports another.
    pub fn due_to(&self, office: OfficeId, health: Option<&Health>) -> Option<u64> {
        let reported = health.and_then(|health| health.settings).map_or(0, |report| report.fingerprint);
        self.wanted.get(&office).copied().filter(|wanted| *wanted != reported)
    }

    /// `None` for an office that has no settings from headquarters, and needs none.
    pub fn standing_of(&self, office: OfficeId, health: Option<&Health>) -> Option<FleetSettings> {
        let report = health.and_then(|health| health.settings);
        let state = match self.due_to(office, health) {
            None => Stage::of(&report?).into(),
            Some(_) if health.is_some_and(|health| !health.takes_dispatches()) => SettingsState::TooOld,
            Some(_) if report.map(|report| report.latest_at) > self.last_signed_at => SettingsState::Ahead,
            Some(_) => SettingsState::Pending,
        };
        Some(FleetSettings { state, signed_at: date(report.and_then(|report| report.running_at)) })
    }
}

pub fn load(api: &Api) -> Result<Arc<Book>> {
    let (edition, mut book) = (api.office.reader().document(EDITION_NOTE)?, api.from_headquarters.book.lock());
    let roster = api.office.roster().clone();
    if book.edition != edition || edition.is_some() && !roster.has_same_lists(book.roster_digest) {
        let sheets = if book.edition == edition { book.sheets.clone() } else { stored(api)? };
        let offices = roster.offices().filter(|(_, office)| !office.revoked && !sheets.is_empty());
        let wanted = offices.map(|(id, _)| (id, sheets.for_office(id, &roster).fingerprint())).collect();
        let (roster_digest, last_signed_at) = (roster.digest(), sheets.last_signed_at());
        *book = Arc::new(Book { edition, roster_digest, sheets, last_signed_at, wanted });
    }
    Ok(book.clone())
}

/// A damaged book begins afresh, since the delegate's folder has it all.
fn stored(api: &Api) -> Result<Sheets> {
    let bytes = match api.office.reader().document(NOTE) {
        Err(error) if error.is_damage() => None,
        read => read?,
    };
    Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default())
}

async fn admit(api: &Api, access: &Access) -> Result<()> {
    // They hold proxies' passwords.
    access.require_all_channels()?;
    peers::catch_up(api).await?;
    fleet::require_observer(api)
}

pub async fn show(api: App, access: Access) -> Result<Json<SignedSettings>> {
    admit(&api, &access).await?;
    Ok(Json(SignedSettings { sheets: load(&api)?.sheets.clone() }))
}

pub async fn add(api: App, access: Access, body: Body) -> Result<StatusCode> {
    admit(&api, &access).await?;
    let (json, _memory) = api.uploads.read(body, SignedSettings::LONGEST).await?;
    let SignedSettings { sheets: offered } = serde_json::from_slice(&json)
        .map_err(|error| Error::bad_request(format!("expected what `splitmesh delegate settings` signs: {error}")))?;
    let (book, roster) = (load(&api)?, api.office.roster().clone());
    if !offered.are_of_present_key(&roster) {
        return Err(Error::bad_request("by this office's roster, the delegate's present key has not signed these"));
    }
    let unchanged = Precondition::new(EDITION_NOTE.into(), book.edition.as_deref());
    let merge = move || anyhow::Ok(serde_json::to_vec(&book.sheets.clone().with_signed(&offered, &roster)?)?);
    let bytes = tokio::task::spawn_blocking(merge).await?.map_err(|error| Error::bad_request(error.to_string()))?;
    if bytes.len() > SignedSettings::LONGEST {
        return Err(Error::new(Code::TooLarge, SignedSettings::TOO_LONG));
    }
    let edition = (EDITION_NOTE.into(), Some(blake3::hash(&bytes).as_bytes().to_vec()));
    match api.office.note_provided([unchanged], vec![(NOTE.into(), Some(bytes)), edition]).await? {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(Error::new(Code::Busy, "other settings have come meanwhile: try again")),
    }
}
