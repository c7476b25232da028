//! Saving a draft and its files.

use super::allowance;
use super::letter::{CHUNK, Dispatch, Document, File, Letter, Stored, Version, check_id, now_ms};
use super::marks::Removed;
use super::state::{MailApp, conflict, to_the_end, unknown};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::Named;
use crate::monitoring::status;
use crate::types::{Code, LARGEST_MESSAGE, Right};
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use splitmesh_node::runtime::Handle;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;

const MOST_FILES: usize = 100;
const MOST_AUDIENCES: usize = 100;

#[derive(Deserialize)]
struct Save {
    letter: Letter,
    version: Version,
    /// The last version that the editor knows to be stored.
    based_on: Option<Version>,
    /// The office that each name meant when the editor was shown it.
    #[serde(default)]
    recipients: BTreeMap<String, OfficeId>,
}

/// A draft may break the rules for a message, since it is better kept than refused.
///
/// A save may have been delayed, so it undoes no removal. It answers `removed`, for an editor who is still at work.
pub async fn save(State(mail): MailApp, access: Access, Named(id): Named<String>, body: Body) -> Result<Response> {
    access.require(Right::Send)?;
    check_id(&id)?;
    let Save { letter, version, based_on, recipients } = mail.read_json(body).await?;
    letter.files.iter().try_for_each(|file| check_id(&file.id).map(drop))?;
    if letter.files.len() > MOST_FILES || letter.files.iter().any(|file| file.bytes > LARGEST_MESSAGE) {
        return Err(Error::new(Code::TooLarge, format!("a letter has at most {MOST_FILES} files of 2 GiB each")));
    }
    if letter.audiences.len() > MOST_AUDIENCES {
        return Err(Error::new(Code::TooLarge, format!("a letter goes to at most {MOST_AUDIENCES} sites and groups")));
    }
    to_the_end(mail.clone(), async move {
        let (_writing, office) = (mail.writing.lock().await, &mail.api.office);
        let owner = access.owner().map(str::to_owned);
        let (mut known_recipients, mut released, mut edits) = (BTreeMap::new(), Vec::new(), Vec::new());
        let len_of = |stored: &Stored| stored.put(&id).1.map_or(0, |bytes| bytes.len() as u64);
        let old = Stored::load(office, &id)?;
        let len_before = old.as_ref().map_or(0, len_of);
        if let Some(old) = old {
            let is_same_editor = old.version.editor == version.editor;
            if old.owner != owner || !is_same_editor && Some(&old.version) != based_on.as_ref() {
                return Err(conflict());
            }
            if is_same_editor && old.version.count >= version.count {
                return saved(office, &id);
            }
            // Another tab's version may still list a whole file, so that waits for the sweep if the disk has room.
            for file in old.letter.files.iter().filter(|old| letter.files.iter().all(|file| file.id != old.id)) {
                edits.push((old.use_of(&id, file), None));
                let is_whole = old.has_chunks(office, file, file.chunks()).unwrap_or(false);
                if !is_whole || status::gather(&mail.api).await?.store.lacks_disk() {
                    released.push(old.file_prefix(file));
                }
            }
            known_recipients = old.recipients;
        }
        known_recipients.extend(recipients);
        if Dispatch::load(office, &id)?.is_some() {
            return Err(conflict());
        }
        let recipients = Stored::identify(&letter.to, &known_recipients, &office.roster());
        let stored = Stored { owner, letter, version, saved_at_ms: now_ms(), recipients };
        allowance::check_text(&mail, &access, len_before, len_of(&stored)).await?;
        edits.push(stored.put(&id));
        edits.extend(stored.letter.files.iter().map(|file| (stored.use_of(&id, file), Some(Vec::new()))));
        mail.write_letter(&id, edits).await?;
        if !released.is_empty() {
            super::erasing::erase_released_files(&mail, released).await?;
        }
        saved(office, &id)
    })
    .await
}

fn saved(office: &Handle, id: &str) -> Result<Response> {
    Ok(match Removed::load_if_sound(office, id)? {
        Some(_) => Json(serde_json::json!({ "removed": true })).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    })
}

type ChunkName = Named<(String, String, u64)>;

fn file_with_chunk<'a>(stored: &'a Stored, id: &str, index: u64) -> Result<&'a File> {
    stored.letter.files.iter().find(|file| file.id == id && index < file.chunks()).ok_or_else(unknown)
}

/// A chunk is written once, so that a sent copy stays what was sent.
pub async fn put_chunk(
    State(mail): MailApp,
    access: Access,
    Named((id, file, index)): ChunkName,
    body: Body,
) -> Result<StatusCode> {
    access.require(Right::Send)?;
    let (bytes, memory) = mail.api.uploads.read(body, CHUNK as usize).await?;
    to_the_end(mail.clone(), async move {
        let _memory = memory;
        let (_writing, office) = (mail.writing.lock().await, &mail.api.office);
        let stored = mail.own_letter(&access, &id)?;
        let file = file_with_chunk(&stored, &file, index)?;
        if bytes.len() as u64 != CHUNK.min(file.bytes - index * CHUNK) || !stored.has_chunks(office, file, index)? {
            return Err(Error::bad_request("a file comes in order, in chunks of 1 MiB"));
        }
        if !stored.has_chunks(office, file, index + 1)? {
            allowance::check_chunk(&mail, &access, bytes.len() as u64).await?;
            mail.write(vec![(format!("{}{index}", stored.file_prefix(file)), Some(bytes))]).await?;
        }
        Ok(StatusCode::NO_CONTENT)
    })
    .await
}

pub async fn chunk(mail: MailApp, access: Access, Named((id, file, index)): ChunkName) -> Result<Vec<u8>> {
    let stored = mail.own_letter(&access, &id)?;
    stored.chunk(&mail.api.office, file_with_chunk(&stored, &file, index)?, index)?.ok_or_else(unknown)
}
