//! The ledgers of keyed messages, for checking offline. They hold nothing of any message's content.

use crate::access::Access;
use crate::error::Result;
use crate::http::listing::{self, Page, Source};
use crate::http::params::Query;
use crate::outbox::messages;
use crate::types::{
    AuditArrival, AuditCoverage, AuditEntry, AuditGap, AuditMoment, AuditReceived, AuditRescue, Message,
};
use crate::{Api, App};
use axum::Json;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::EpochState;
use splitmesh_store::{Error, Filter, LedgerRow, SentRow, Times, Totals};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

const DAY_S: u64 = 24 * 3600;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
    #[serde(default)]
    gaps: bool,
}

pub async fn export(api: App, access: Access, Query(query): Query<AuditQuery>) -> Result<Response> {
    access.require_all_channels()?;
    let row = |id| api.office.reader().sent_or_piece(id)?.ok_or_else(|| messages::unknown(id));
    let after = query.after.map(|after| messages::order_of(&api, &after, row)).transpose()?.flatten();
    listing::respond("ledgers", Ledgers { api: api.0, lists_gaps: query.gaps }, after, query.limit).await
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
    let kept_from = forgotten_until.map_or(Some(0), |until| latest_date(&totals, until));
    let awaits_relays = api.office.lacks_witnesses() && totals.header.start.is_none_or(|start| !start.is_unwitnessed);
    let is_undated = awaits_relays || totals.header.unwitnessed_at == Some(Time::MAX);
    let unwitnessed_at = if is_undated { UNIX_EPOCH.elapsed().ok() } else { totals.header.unwitnessed_at };
    let unwitnessed_at = unwitnessed_at.map(|at| at.as_secs());
    let whole_from = store_since.zip(kept_from).map(|(store, kept)| store.max(kept));
    let lost_ledgers = store_since.is_none_or(|store| store > kept_from.unwrap_or(0));
    let rolled_back_at = roster.rolled_back_at(office);
    Ok(Json(AuditCoverage { whole_from, kept_from, lost_ledgers, unwitnessed_at, rolled_back_at }))
}

pub async fn received(api: App, access: Access) -> Result<Json<AuditReceived>> {
    access.require_all_channels()?;
    let Totals { header, running_time, .. } = api.office.reader().totals()?;
    let told = api.office.ask(|office, _, now| office.report_clock(now)).await?;
    let now = header.network_time(running_time).unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default());
    let not_before = told.or(header.clock_offset.map(|(offset, _)| running_time + offset)).unwrap_or_default();
    let (at_ms, not_before_ms) = (now.as_millis() as u64, Some(not_before.as_millis() as u64));
    let start = format!("{:016x}", header.start.map_or(0, |start| start.incarnation.0));
    let lasts = api.office.reader().last_sharings(api.office.id)?.into_iter();
    let received = lasts.map(|(id, at)| AuditArrival { id: id.to_string(), at_ms: at.as_millis() as u64 }).collect();
    Ok(Json(AuditReceived { as_of: AuditMoment { start, at_ms, not_before_ms }, received }))
}

/// Running time leaves out the time that the office was off, so the true date can only be earlier.
fn latest_date(totals: &Totals, running_time: Time) -> Option<u64> {
    totals.header.network_time(running_time).map(|time| time.as_secs())
}

struct Ledgers {
    api: Arc<Api>,
    /// Otherwise a lost ledger is an error, since a client that expects no gap would overlook it.
    lists_gaps: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Item {
    Ledger(Box<AuditEntry>),
    Gap(AuditGap),
}

impl Ledgers {
    fn entry(&self, row: &SentRow, view: Message, totals: &Totals) -> Result<Option<AuditEntry>> {
        let Message { id, to, state, cursor, accepted_at, exposure: Some(exposure), .. } = view else {
            return Ok(None);
        };
        let stored = match self.api.office.reader().ledgers(row) {
            Err(Error::Damaged(_) | Error::Lost(_)) => Vec::new(),
            stored => stored?,
        };
        let view = |LedgerRow { sharing, shape, ledger, .. }| AuditRescue {
            sharing: format!("{:016x}", sharing.0),
            kind: shape.kind(),
            shape,
            ledger,
        };
        let mut sharings = stored.into_iter().map(view);
        let (sharing, shape, ledger) = sharings
            .next()
            .map(|first| (Some(first.sharing), Some(first.shape), Some(first.ledger)))
            .unwrap_or_default();
        let rescues = sharings.collect();
        let by_running_time = latest_date(totals, row.settled_at().unwrap_or(totals.running_time));
        let may_be_dated_ahead = by_running_time.is_some_and(|date| accepted_at / DAY_S > date / DAY_S);
        // A later sleep that was counted too long moves that date back, but not this one.
        let Times { keyed, delivered, collected, failed } = row.times;
        let by_age = accepted_at + keyed.max(delivered).max(collected).max(failed).unwrap_or(0).div_ceil(1000);
        let keyed_by = by_running_time.max(latest_date(totals, totals.running_time).min(Some(by_age)));
        Ok(Some(AuditEntry {
            id,
            piece_of: row.file_id().map(|id| id.to_string()),
            to,
            state,
            cursor,
            accepted_at,
            keyed_by,
            may_be_dated_ahead,
            exposure,
            sharing,
            kind: shape.map(|shape| shape.kind()),
            shape,
            ledger,
            rescues,
        }))
    }
}

impl Source for Ledgers {
    type Item = Item;

    async fn page(&self, after: Option<u64>, asked: usize) -> Result<Page<Item>> {
        // A ledger is some kilobytes of JSON.
        let (asked, mut items) = (asked.min(50), BTreeMap::new());
        let all = Filter { after, with_parcels: true, needs_all: true, ..Filter::default() };
        let listed = self.api.office.reader().list_sent(all, asked);
        let totals = self.api.office.reader().totals()?;
        let (resume_after, rows) = match listed {
            Err(error) if self.lists_gaps && error.is_damage() => {
                let span = self.api.office.reader().next_sent_span(after.unwrap_or(0))?;
                for (order, until) in span.iter().filter_map(|(order, it)| Some((*order, *it.as_ref().err()?))) {
                    let gap = AuditGap { cursor: order.to_string(), lost_until: latest_date(&totals, until) };
                    items.insert(order, Item::Gap(gap));
                }
                (span.keys().next_back().copied(), span.into_values().flatten().collect())
            }
            listed => listed.map(|rows| (listing::resume_after(&rows, asked, |row| row.order), rows))?,
        };
        for (row, view) in rows.iter().zip(messages::views_of_rows_alone(&self.api, &rows).await?) {
            items.extend(self.entry(row, view, &totals)?.map(|entry| (row.order, Item::Ledger(entry.into()))));
        }
        Ok(Page { items: items.into_values().collect(), resume_after })
    }
}
