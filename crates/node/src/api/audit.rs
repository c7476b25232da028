//! The ledgers of keyed messages, for checking offline. They hold nothing of any message's content.

use super::access::Access;
use super::error::Result;
use super::listing::{self, Page, Source};
use super::messages;
use super::params::Query;
use super::types::{AuditEntry, Message};
use super::{Api, App};
use crate::store::{Error, Filter, SentRow};
use axum::response::Response;
use serde::Deserialize;
use std::num::NonZeroUsize;
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditQuery {
    after: Option<String>,
    limit: Option<NonZeroUsize>,
}

pub async fn export(api: App, access: Access, Query(query): Query<AuditQuery>) -> Result<Response> {
    access.require_all_channels()?;
    let after = query.after.map(|after| messages::order_of(&api, &after)).transpose()?;
    listing::respond("ledgers", Ledgers(api.0), after, query.limit).await
}

struct Ledgers(Arc<Api>);

impl Ledgers {
    fn entry(&self, row: &SentRow, view: Message) -> Result<Option<AuditEntry>> {
        let Message { id, to, state, cursor, accepted_at, exposure: Some(exposure), .. } = view else {
            return Ok(None);
        };
        let stored = match self.0.office.reader().ledger(row) {
            Err(Error::Damaged(_)) => None,
            stored => stored?,
        };
        let sharing = stored.as_ref().map(|stored| format!("{:016x}", stored.sharing.0));
        let (shape, ledger) = stored.map(|stored| (stored.shape, stored.ledger)).unzip();
        Ok(Some(AuditEntry { id, to, state, cursor, accepted_at, exposure, sharing, shape, ledger }))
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
        let views = messages::views(&self.0, &rows).await?;
        let entries = rows.iter().zip(views).filter_map(|(row, view)| self.entry(row, view).transpose());
        let items = entries.collect::<Result<_>>()?;
        Ok(Page { items, resume_after: listing::resume_after(&rows, asked, |row| row.order) })
    }
}
