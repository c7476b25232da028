//! The ledgers of keyed messages, for checking offline. They hold nothing of any message's content.

use crate::access::Access;
use crate::error::Result;
use crate::http::listing::{self, Page, Source};
use crate::http::params::Query;
use crate::outbox::messages;
use crate::types::{AuditArrival, AuditCoverage, AuditEntry, AuditMoment, AuditReceived, AuditRescue, Message};
use crate::{Api, App};
use axum::Json;
use axum::response::Response;
use serde::Deserialize;
use splitmesh_protocol::Time;
use splitmesh_protocol::store::EpochState;
use splitmesh_store::{Error, Filter, LedgerRow, SentRow, Totals};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
}

pub async fn export(api: App, access: Access, Query(query): Query<AuditQuery>) -> Result<Response> {
    access.require_all_channels()?;
    let after =
        query.after.map(|after| messages::order_of(&api, &after, |id| messages::row(&api, id))).transpose()?.flatten();
    listing::respond("ledgers", Ledgers(api.0), after, query.limit).await
}

pub async fn coverage(api: App, access: Access) -> Result<Json<AuditCoverage>> {
    access.require_all_channels()?;
    let totals = api.office.reader().totals()?;
    let forgotten_until = api.office.reader().forgotten_until()?;
    let (roster, office) = (api.office.roster(), api.office.id);
    let is_current = match totals.header.epoch_state {
        EpochState::First => roster.epoch(office).is_none(),
        EpochState::Holding(epoch) => roster.epoch(office) == Some(epoch),
        EpochState::New | EpochState::Old | EpochState::Claiming(_) => false,
    };
    let store_since = roster.store_since(office).filter(|_| is_current);
    let kept_since = forgotten_until.map_or(Some(0), |until| latest_date(&totals, until));
    let awaits_relays = api.office.lacks_witnesses() && totals.header.start.is_none_or(|start| !start.is_unwitnessed);
    let is_undated = awaits_relays || totals.header.unwitnessed_at == Some(Time::MAX);
    let unwitnessed_at = if is_undated { UNIX_EPOCH.elapsed().ok() } else { totals.header.unwitnessed_at };
    let unwitnessed_at = unwitnessed_at.map(|at| at.as_secs());
    let whole_from = store_since.zip(kept_since).map(|(store, kept)| store.max(kept));
    let lost_ledgers = store_since.is_none_or(|store| store > kept_since.unwrap_or(0));
    Ok(Json(AuditCoverage { whole_from, lost_ledgers, unwitnessed_at }))
}

pub async fn received(api: App, access: Access) -> Result<Json<AuditReceived>> {
    access.require_all_channels()?;
    let Totals { header, running_time, .. } = api.office.reader().totals()?;
    let now = header.network_time(running_time).unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default());
    let start = format!("{:016x}", header.start.map_or(0, |start| start.incarnation.0));
    let lasts = api.office.reader().last_sharings(api.office.id)?.into_iter();
    let received = lasts.map(|(id, at)| AuditArrival { id: id.to_string(), at_ms: at.as_millis() as u64 }).collect();
    Ok(Json(AuditReceived { as_of: AuditMoment { start, at_ms: now.as_millis() as u64 }, received }))
}

/// Running time leaves out the time that the office was off, so the true date can only be earlier.
fn latest_date(totals: &Totals, running_time: Time) -> Option<u64> {
    totals.header.network_time(running_time).map(|time| time.as_secs())
}

struct Ledgers(Arc<Api>);

impl Ledgers {
    fn entry(&self, row: &SentRow, view: Message, totals: &Totals) -> Result<Option<AuditEntry>> {
        let Message { id, to, state, cursor, accepted_at, exposure: Some(exposure), .. } = view else {
            return Ok(None);
        };
        let stored = match self.0.office.reader().ledgers(row) {
            Err(Error::Damaged(_) | Error::Lost(_)) => Vec::new(),
            stored => stored?,
        };
        let view = |LedgerRow { sharing, shape, ledger, .. }| AuditRescue {
            sharing: format!("{:016x}", sharing.0),
            shape,
            ledger,
        };
        let mut sharings = stored.into_iter().map(view);
        let (sharing, shape, ledger) = sharings
            .next()
            .map(|first| (Some(first.sharing), Some(first.shape), Some(first.ledger)))
            .unwrap_or_default();
        let rescues = sharings.collect();
        let keyed_by = latest_date(totals, row.settled_at().unwrap_or(totals.running_time));
        Ok(Some(AuditEntry { id, to, state, cursor, accepted_at, keyed_by, exposure, sharing, shape, ledger, rescues }))
    }
}

impl Source for Ledgers {
    type Item = AuditEntry;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<AuditEntry>> {
        // A ledger is some kilobytes of JSON.
        let asked = asked.min(50);
        let rows = self
            .0
            .office
            .reader()
            .list_sent(Filter { after, with_parcels: true, needs_all: true, ..Filter::default() }, asked)?;
        let (views, totals) = (messages::views(&self.0, &rows).await?, self.0.office.reader().totals()?);
        let entries = rows.iter().zip(views).filter_map(|(row, view)| self.entry(row, view, &totals).transpose());
        let items = entries.collect::<Result<_>>()?;
        Ok(Page { items, resume_after: listing::resume_after(&rows, asked, |row| row.order) })
    }
}
