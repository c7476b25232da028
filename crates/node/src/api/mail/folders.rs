//! Listing, showing, marking, erasing and cancelling items.

use super::index::{Entry, Folder, Only, Search};
use super::letter::{Dispatch, Document, now_ms};
use super::marks::{Dismissed, Read, Removed};
use super::sent::{self, Unfinished};
use super::state::{Mail, MailApp, Named, to_the_end, unknown};
use super::view::{Item, Kind, Listing, Marked};
use super::{received, sweep, words};
use crate::api::access::Access;
use crate::api::error::{Error, Result};
use crate::api::params::Query;
use crate::api::types::Code;
use crate::store::DocumentEdit;
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::try_join_all;
use serde::Deserialize;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use splitmesh_roster::{OfficeId, Roster};
use std::sync::Arc;

const PAGE: usize = 50;
const MOST_TERMS: usize = 16;
const MOST_MARKED: usize = 1000;

/// An item, and what `Index::messages` gives for it.
type Found = (Entry, Vec<MessageId>);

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
            let mut entries = catalog.index.search(&token, &search, PAGE + 1)?;
            let older = entries.get(PAGE).map(|_| format!("{}.{}", entries[PAGE - 1].place, entries[PAGE - 1].id));
            entries.truncate(PAGE);
            let found = entries.into_iter().map(|entry| catalog.index.messages(&entry).map(|ids| (entry, ids)));
            Ok((found.collect::<rusqlite::Result<_>>()?, older, catalog.index.counts(&token)?, is_complete))
        })
        .await?;
    let items = items(&mail, access, found).await?.into_iter().map(Item::shortened).collect();
    let (disk_full, revoked) = (!mail.api.office.reader().disk()?.can_accept(0), mail.api.is_revoked());
    Ok(Json(Listing { items, older, counts, indexing: !is_complete, disk_full, revoked }))
}

/// Reads items from the store, and leaves out those that have gone from it.
async fn items(mail: &Arc<Mail>, access: Access, found: Vec<Found>) -> Result<Vec<Item>> {
    let read = move |mail: &Mail, office: &_| {
        let mut all = Vec::new();
        for (entry, messages) in found {
            let view = match entry.kind {
                Kind::Received => received::item(office, &messages)?.map(Unfinished::from),
                Kind::SentByProgram => sent::by_program(office, &entry.id)?,
                Kind::Draft | Kind::Sent => sent::letter(mail, &access, &entry.id, &messages)?,
            };
            let Some(mut view) = view else { continue };
            let (item, is_received) = (&mut view.item, entry.kind == Kind::Received);
            (item.unread, item.failed) = (entry.needs_attention && is_received, entry.needs_attention && !is_received);
            if entry.removed {
                item.erased_at_ms = Removed::load(office, &entry.id)?.map(|mark| mark.due_ms());
            }
            (item.id, item.removed, item.office_count) = (entry.id, entry.removed, item.offices.len());
            all.push(view);
        }
        Ok(all)
    };
    try_join_all(mail.aside(read).await?.into_iter().map(|view| view.finish(mail))).await
}

/// Those of the items that exist and that the token opens. An item is acted on only once all of it is known.
async fn find(mail: &Arc<Mail>, access: &Access, ids: &[String], must_be_whole: bool) -> Result<Vec<Found>> {
    loop {
        let (access, ids) = (access.clone(), ids.to_vec());
        let found = mail.consult(move |catalog, _, is_complete| {
            let mut found = Vec::new();
            for id in &ids {
                let Some(entry) = catalog.index.find(&access, id)? else { continue };
                let messages = catalog.index.messages(&entry)?;
                found.push((entry, messages));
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
    items(&mail, access, found).await?.pop().map(Json).ok_or_else(unknown)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Marks {
    ids: Vec<String>,
    /// On a sent item, this dismisses the warning of its failure.
    read: Option<bool>,
    removed: Option<bool>,
}

impl Marks {
    fn edits(&self, (entry, messages): &Found, may_remove: bool) -> impl Iterator<Item = DocumentEdit> {
        let (id, is_received) = (&entry.id, entry.kind == Kind::Received);
        let read = self.read.map(|read| match (read, is_received) {
            (true, true) => Read(entry.level).put(id),
            (false, true) => Read::delete(id),
            (true, false) => Dismissed(entry.level, now_ms() / 1000).put(id),
            (false, false) => Dismissed::delete(id),
        });
        let removed = self.removed.filter(|_| may_remove).map(|removed| {
            let (newest_order, messages) =
                if is_received { (Some(entry.level), messages.clone()) } else { (None, Vec::new()) };
            if removed { Removed { at_ms: now_ms(), newest_order, messages }.put(id) } else { Removed::delete(id) }
        });
        read.into_iter().chain(removed)
    }
}

fn may_remove(mail: &Mail, access: &Access, entry: &Entry) -> bool {
    entry.kind == Kind::Received || mail.own_letter(access, &entry.id).is_ok()
}

pub async fn mark(State(mail): MailApp, access: Access, body: Body) -> Result<Json<Marked>> {
    let marks: Marks = mail.read_json(body).await?;
    if marks.ids.len() > MOST_MARKED {
        return Err(Error::new(Code::TooLarge, format!("mark at most {MOST_MARKED} items at a time")));
    }
    to_the_end(async move {
        let mut found = find(&mail, &access, &marks.ids, marks.removed.is_some()).await?;
        let _writing = mail.writing.lock().await;
        // Undo must not report success for what has been erased meanwhile.
        let is_gone =
            |(entry, _): &Found| entry.removed && matches!(Removed::load(&mail.api.office, &entry.id), Ok(None));
        found.retain(|each| !is_gone(each));
        if found.is_empty() {
            return Err(unknown());
        }
        let marked = Marked { gone: marks.ids.len() - found.len() };
        let edits = found.iter().flat_map(|each| marks.edits(each, may_remove(&mail, &access, &each.0))).collect();
        let written = mail.write(edits).await;
        mail.tell_catalog(move |catalog, office| {
            found.iter().try_for_each(|(entry, _)| catalog.file_marks(office, &entry.id, entry.kind))
        })
        .await?;
        written.map(|()| Json(marked))
    })
    .await
}

pub async fn erase(State(mail): MailApp, access: Access, Named(id): Named<String>) -> Result<StatusCode> {
    to_the_end(async move {
        let found = find(&mail, &access, &[id], true).await?;
        let _writing = mail.writing.lock().await;
        for (entry, messages) in found.into_iter().filter(|(entry, _)| may_remove(&mail, &access, entry)) {
            if entry.kind == Kind::Received {
                sweep::erase(&mail, vec![entry.id], messages).await?;
            } else {
                sweep::erase(&mail, vec![entry.id], Vec::new()).await?;
                sweep::erase_unused_files(&mail).await?;
            }
        }
        Ok(StatusCode::NO_CONTENT)
    })
    .await
}

pub async fn cancel(State(mail): MailApp, access: Access, Named(id): Named<String>) -> Result<StatusCode> {
    let found = find(&mail, &access, &[id], false).await?.pop();
    let (entry, _) = found.filter(|(entry, _)| entry.kind != Kind::Received).ok_or_else(unknown)?;
    let office = &mail.api.office;
    let messages: Vec<MessageId> = match Dispatch::load(office, &entry.id)? {
        Some(dispatch) => dispatch.messages.into_iter().flatten().collect(),
        None => entry.id.parse().into_iter().collect(),
    };
    for answer in try_join_all(messages.iter().map(|id| office.cancel(*id))).await? {
        answer.map_err(|refusal| Error::refused(refusal, office))?;
    }
    for id in messages {
        if office
            .reader()
            .sent(id)?
            .is_some_and(|row| matches!(row.progress, Progress::Overdue(_) | Progress::Failed { .. }))
        {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
    Err(Error::new(Code::TooLate, "all of it has been delivered"))
}
