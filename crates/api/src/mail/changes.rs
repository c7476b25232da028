//! Marking, erasing and cancelling items. Each acts only on what its user saw.

use super::erasing::{Erasure, erase_released_files};
use super::folders::{Found, find};
use super::index::Entry;
use super::letter::{Document, Stored, Version, now_ms};
use super::marks::{Dismissed, Read, Removed};
use super::state::{Mail, MailApp, to_the_end, unknown};
use super::view::{Kind, Marked};
use super::{sending, sent};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::Named;
use crate::outbox::room;
use crate::types::Code;
use axum::Json;
use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::try_join_all;
use serde::Deserialize;
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::Progress;
use splitmesh_store::{DocumentEdit, Filter, Stage};
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::MutexGuard;

const MOST_MARKED: usize = 1000;

/// An item as its user saw it.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Seen {
    /// Its version, if it was a draft.
    draft: Option<Version>,
    /// Its `level`. What has come since is left as it is.
    level: Option<u64>,
    #[serde(default)]
    removed: bool,
}

impl Seen {
    /// A draft must be the one that was seen. A letter must not be under way, since removal would not stop it.
    async fn may_go(&self, mail: &Arc<Mail>, entry: &Entry) -> Result<bool> {
        let office = &mail.api.office;
        let stored = if entry.kind == Kind::Draft { Stored::load(office, &entry.id)? } else { None };
        let is_accepting = mail.accepting.lock().contains(&entry.id);
        let is_under_way = is_accepting || entry.kind == Kind::Sent && may_be_pending(mail, &entry.id).await?;
        Ok(stored.map(|stored| stored.version) == self.draft && !is_under_way)
    }

    fn level(&self, entry: &Entry) -> u64 {
        self.level.map_or(entry.level, |level| level.min(entry.level))
    }
}

async fn may_be_pending(mail: &Arc<Mail>, letter: &str) -> Result<bool> {
    let office = &mail.api.office;
    let is_pending =
        |id: &MessageId| matches!(office.reader().sent(*id), Ok(Some(row)) if row.progress == Progress::Pending);
    match sending::dispatched(mail, letter).await {
        // Its messages are unknown, so they may be any that wait for its recipients.
        Err(error) if error.error == Code::Corrupt => {
            let stored = Stored::load(office, letter)?.ok_or(error)?;
            for name in &stored.letter.to {
                let to = stored.recipients.get(name).copied();
                let waiting = Filter { stage: Some(Stage::Pending), to, ..Filter::default() };
                if !office.reader().list_sent(waiting, 1)?.is_empty() {
                    return Ok(true);
                }
            }
            Ok(false)
        }
        dispatch => Ok(dispatch?.is_some_and(|it| it.messages.iter().flatten().any(is_pending))),
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Marks {
    ids: Vec<String>,
    #[serde(default)]
    seen: BTreeMap<String, Seen>,
    /// On a sent item, this dismisses the warning of its failure.
    read: Option<bool>,
    removed: Option<bool>,
}

impl Marks {
    fn edits(&self, (entry, messages): &Found, level: u64, may_remove: bool) -> impl Iterator<Item = DocumentEdit> {
        let (id, is_received) = (&entry.id, entry.kind == Kind::Received);
        let read = self.read.map(|read| match (read, is_received) {
            (true, true) => Read(level).put(id),
            (false, true) => Read::delete(id),
            (true, false) => Dismissed(level, now_ms() / 1000).put(id),
            (false, false) => Dismissed::delete(id),
        });
        let removed = self.removed.filter(|_| may_remove).map(|removed| {
            let (newest_order, messages) =
                if is_received { (Some(level), messages.clone()) } else { (None, Vec::new()) };
            if removed { Removed { at_ms: now_ms(), newest_order, messages }.put(id) } else { Removed::delete(id) }
        });
        read.into_iter().chain(removed)
    }
}

fn may_remove(mail: &Mail, access: &Access, entry: &Entry) -> bool {
    entry.kind == Kind::Received || mail.own_letter(access, &entry.id).is_ok()
}

/// The items as they are while no other request can write.
async fn hold<'a>(
    mail: &'a Arc<Mail>,
    access: &Access,
    ids: &[String],
    must_be_whole: bool,
) -> Result<(Vec<Found>, MutexGuard<'a, ()>)> {
    // The first look may have to wait for the index, which must not hold up the saving of drafts.
    find(mail, access, ids, must_be_whole).await?;
    let writing = mail.writing.lock().await;
    Ok((find(mail, access, ids, must_be_whole).await?, writing))
}

/// The index hears only some time later of what a program has collected.
fn is_collected(office: &Handle, (entry, messages): &Found) -> bool {
    entry.kind == Kind::Received && messages.iter().all(|id| matches!(office.reader().in_inbox(*id), Ok(None)))
}

pub async fn mark(State(mail): MailApp, access: Access, body: Body) -> Result<Json<Marked>> {
    let marks: Marks = mail.read_json(body).await?;
    if marks.ids.len() > MOST_MARKED {
        return Err(Error::new(Code::TooLarge, format!("mark at most {MOST_MARKED} items at a time")));
    }
    to_the_end(mail.clone(), async move {
        let (mut found, _writing) = hold(&mail, &access, &marks.ids, marks.removed.is_some()).await?;
        found.retain(|each| !is_collected(&mail.api.office, each));
        if found.is_empty() {
            return Err(unknown());
        }
        let mut marked = Marked { gone: marks.ids.len() - found.len(), changed: Vec::new() };
        let (mut edits, unnamed) = (Vec::new(), Seen::default());
        for each @ (entry, _) in &found {
            let seen = marks.seen.get(&entry.id).unwrap_or(&unnamed);
            let may_remove = may_remove(&mail, &access, entry);
            if marks.removed == Some(true) && !seen.may_go(&mail, entry).await? {
                marked.changed.push(entry.id.clone());
            } else {
                edits.extend(marks.edits(each, seen.level(entry), may_remove));
            }
        }
        let written = mail.write(edits).await;
        if marks.removed == Some(true) {
            mail.countdowns.lock().ask_for_round();
        }
        mail.tell_catalog(move |catalog, office| {
            found.iter().try_for_each(|(entry, _)| catalog.file_marks(office, &entry.id, entry.kind))
        })
        .await?;
        written.map(|()| Json(marked))
    })
    .await
}

/// An item that is not in Removed can be erased too, since a full disk has no room for the mark.
pub async fn erase(State(mail): MailApp, access: Access, Named(id): Named<String>, body: Body) -> Result<StatusCode> {
    let seen = match body.is_end_stream() {
        true => Seen { removed: true, ..Seen::default() },
        false => mail.read_json(body).await?,
    };
    to_the_end(mail.clone(), async move {
        let (found, _writing) = hold(&mail, &access, &[id], true).await?;
        for (entry, messages) in found.into_iter().filter(|(entry, _)| may_remove(&mail, &access, entry)) {
            let is_received = entry.kind == Kind::Received;
            let has_grown = is_received && seen.level(&entry) < entry.level;
            if has_grown || seen.removed && !entry.removed || !seen.may_go(&mail, &entry).await? {
                return Err(Error::new(Code::DraftConflict, "this item has changed since, so it was not erased"));
            }
            let mut erasure = Erasure::default();
            if is_received {
                // On a full disk, a letter that was opened could not be marked as read either.
                erasure.add_received(&entry.id, messages, entry.removed && entry.needs_attention);
                erasure.run(&mail).await?;
            } else {
                erasure.add_letter(&entry.id);
                erase_released_files(&mail, erasure.run(&mail).await?).await?;
            }
        }
        Ok(StatusCode::NO_CONTENT)
    })
    .await
}

pub async fn cancel(State(mail): MailApp, access: Access, Named(id): Named<String>) -> Result<StatusCode> {
    to_the_end(mail.clone(), stop(mail, access, id)).await
}

async fn stop(mail: Arc<Mail>, access: Access, id: String) -> Result<StatusCode> {
    let (mut found, writing) = hold(&mail, &access, &[id], false).await?;
    let (entry, _) = found.pop().filter(|(entry, _)| entry.kind != Kind::Received).ok_or_else(unknown)?;
    if mail.accepting.lock().contains(&entry.id) {
        return Err(Error::new(Code::Busy, "this letter is being accepted: ask again"));
    }
    let office = &mail.api.office;
    let mut dispatch = sending::dispatched(&mail, &entry.id).await?;
    if let Some(unfinished) = dispatch.as_mut().filter(|dispatch| !dispatch.is_complete()) {
        sending::cancel_rest(&mail, &entry.id, unfinished).await?;
    }
    let has_stopped_rest = dispatch.as_ref().is_some_and(|dispatch| dispatch.cancelled_from.is_some());
    let messages: Vec<MessageId> = match dispatch {
        Some(dispatch) => dispatch.messages.into_iter().flatten().collect(),
        None => sent::message_of(&entry.id).into_iter().collect(),
    };
    drop(writing);
    for answer in try_join_all(messages.iter().map(|id| office.cancel(*id))).await? {
        answer.map_err(|refusal| Error::refused(refusal, office))?;
    }
    room::release_if_revoked(&mail.api.office, &messages).await?;
    for id in messages {
        if office.reader().sent(id)?.is_some_and(|row| {
            matches!(row.progress, Progress::Overdue(_) | Progress::Withheld(_) | Progress::Failed { .. })
        }) {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
    has_stopped_rest
        .then_some(StatusCode::NO_CONTENT)
        .ok_or_else(|| Error::new(Code::TooLate, "all of it has been delivered"))
}
