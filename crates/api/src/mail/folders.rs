//! Listing and showing items.

use super::index::{Entry, Folder, Only, Search};
use super::letter::{Document, now_ms};
use super::marks::Removed;
use super::sent::{self, Unfinished};
use super::state::{Mail, MailApp, unknown};
use super::view::{Item, Kind, Listing};
use super::{received, words};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::{Named, Query};
use crate::types::Code;
use axum::Json;
use axum::extract::State;
use futures_util::future::try_join_all;
use serde::Deserialize;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{OfficeId, Roster};
use splitmesh_sharing::SharingKind;
use std::sync::Arc;

const PAGE: usize = 50;
const MOST_TERMS: usize = 16;

/// An item, and what `Index::messages` gives for it.
pub type Found = (Entry, Vec<MessageId>);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListQuery {
    folder: Folder,
    #[serde(default)]
    search: String,
    from: Option<String>,
    only: Option<Only>,
    before: Option<String>,
}

fn cursor(text: &str) -> Result<(i64, String)> {
    let parsed = text.split_once('.').and_then(|(place, id)| Some((place.parse().ok()?, id.to_owned())));
    parsed.ok_or_else(|| Error::bad_request("`before` must be the `older` of a list"))
}

/// The office of that name, or else all whose names start so.
fn senders(roster: &Roster, typed: &str) -> Vec<OfficeId> {
    let typed = words::name(typed);
    let names = roster.offices().map(|(id, office)| (id, words::name(&office.name)));
    let (exact, longer): (Vec<_>, Vec<_>) =
        names.filter(|(_, name)| name.starts_with(&typed)).partition(|(_, name)| *name == typed);
    if exact.is_empty() { longer } else { exact }.into_iter().map(|(id, _)| id).collect()
}

pub async fn list(State(mail): MailApp, access: Access, Query(query): Query<ListQuery>) -> Result<Json<Listing>> {
    let (mut terms, before) = (words::terms(&query.search), query.before.as_deref().map(cursor).transpose()?);
    terms.truncate(MOST_TERMS);
    let senders = query.from.map(|typed| senders(&mail.api.office.roster(), &typed));
    let (search, token) = (Search { folder: query.folder, only: query.only, terms, senders, before }, access.clone());
    let (found, older, counts, is_complete) = mail
        .consult(move |catalog, _, is_complete| {
            if matches!(search.folder, Folder::Sent | Folder::Removed) {
                catalog.require_sent_mail()?;
            }
            let mut entries = catalog.index.search(&token, &search, PAGE + 1)?;
            let older = entries.get(PAGE).map(|_| format!("{}.{}", entries[PAGE - 1].place, entries[PAGE - 1].id));
            entries.truncate(PAGE);
            let found = entries.into_iter().map(|entry| catalog.index.messages(&entry).map(|ids| (entry, ids)));
            Ok((found.collect::<rusqlite::Result<_>>()?, older, catalog.index.counts(&token)?, is_complete))
        })
        .await?;
    let _turn = mail.lists.acquire().await;
    let items = items(&mail, access, found).await?.into_iter().map(Item::shortened).collect();
    let (disk_full, revoked) =
        (!mail.api.office.reader().disk()?.can_accept(mail.api.office.signals.room_for_keys(0)), mail.api.is_revoked());
    let budget_spent = mail.api.traffic.status().budget_spent;
    Ok(Json(Listing { items, older, counts, indexing: !is_complete, disk_full, revoked, budget_spent }))
}

fn or_damaged(kind: Kind, view: Result<Option<Unfinished>>) -> Result<Option<Unfinished>> {
    match view {
        Err(error) if error.error == Code::Corrupt => Ok(Some(Item { kind, damaged: true, ..Item::default() }.into())),
        view => view,
    }
}

/// Reads items from the store, and leaves out those that have gone from it.
async fn items(mail: &Arc<Mail>, access: Access, found: Vec<Found>) -> Result<Vec<Item>> {
    let read = move |mail: &Mail, office: &_| {
        let mut all = Vec::new();
        for (entry, messages) in found {
            let view = match entry.kind {
                Kind::Received => received::item(&mail.api, &messages)?.map(Unfinished::from),
                Kind::SentByProgram => or_damaged(entry.kind, sent::by_program(office, &entry.id))?,
                Kind::Draft | Kind::Sent => or_damaged(entry.kind, sent::letter(mail, &access, &entry.id, &messages))?,
            };
            let Some(mut view) = view else { continue };
            let (item, is_received) = (&mut view.item, entry.kind == Kind::Received);
            (item.unread, item.failed) = (entry.needs_attention && is_received, entry.needs_attention && !is_received);
            if entry.removed {
                item.erased_at_ms = Removed::load_if_sound(office, &entry.id)?.map(|mark| mark.due_ms());
            }
            item.erased_at_ms.take_if(|ms| *ms <= now_ms());
            item.level = entry.level;
            (item.id, item.removed, item.office_count) = (entry.id, entry.removed, item.offices.len());
            all.push(view);
        }
        Ok(all)
    };
    try_join_all(mail.aside(read).await?.into_iter().map(|view| view.finish(mail))).await
}

/// Those of the items that exist and that the token opens. An item is acted on only once all of it is known.
pub async fn find(mail: &Arc<Mail>, access: &Access, ids: &[String], must_be_whole: bool) -> Result<Vec<Found>> {
    loop {
        let (access, ids) = (access.clone(), ids.to_vec());
        let found = mail.consult(move |catalog, _, is_complete| {
            let mut found = Vec::new();
            for id in &ids {
                let Some(entry) = catalog.index.find(&access, id)? else { continue };
                let messages = catalog.index.messages(&entry)?;
                found.push((entry, messages));
            }
            let has_sent = found.iter().any(|(entry, _)| matches!(entry.kind, Kind::Sent | Kind::SentByProgram));
            if has_sent || is_complete && found.len() < ids.len() {
                catalog.require_sent_mail()?;
            }
            Ok((is_complete || found.len() == ids.len() && !must_be_whole).then_some(found))
        });
        if let Some(found) = found.await? {
            return Ok(found);
        }
    }
}

pub async fn show(State(mail): MailApp, access: Access, Named(id): Named<String>) -> Result<Json<Item>> {
    let found = find(&mail, &access, &[id], false).await?;
    let collected = Vec::from_iter(found.iter().flat_map(|(_, messages)| messages).copied());
    let mut item = items(&mail, access, found).await?.pop().ok_or_else(unknown)?;
    if let Some(exposure) = item.exposure.as_mut().filter(|it| it.kind != Some(SharingKind::Short))
        && mail.api.office.roster().has_allowed_short()
        && mail.aside(move |mail, _| sent::any_went_short(mail, &collected)).await?
    {
        exposure.kind = Some(SharingKind::Short);
    }
    Ok(Json(item))
}
