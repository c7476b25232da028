//! Turns a draft into messages, once however often it is asked.

use super::letter::{CHUNK, Dispatch, Document, File, Stored, Version, check_id, now_ms};
use super::marks::{Removed, SentAgain};
use super::state::{Mail, MailApp, conflict, to_the_end};
use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::params::Named;
use crate::send::{Options, blank_draft_for, check_can_send};
use crate::types::Code;
use crate::{FileDigest, Piece, bulletins, params};
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use splitmesh_protocol::store::{Admission, Draft, RetryKey};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{MAX_BODY, Part, Priority};
use splitmesh_store::{DocumentEdit, retry_key};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

/// A letter that comes to no more than this is accepted in one commit, all or none. Its recipients share each body.
const BATCH_BYTES: u64 = 12 << 20;
const BATCH_MESSAGES: usize = 10_000;
const MOST_MESSAGES: usize = 50_000;

/// What one message to each recipient carries: the text, a file, or a piece of a file.
struct Slice<'a> {
    part: u16,
    file: Option<&'a File>,
    content_type: Option<String>,
    /// Without its digest.
    piece: Option<Piece>,
    bytes: Range<u64>,
}

impl Slice<'_> {
    fn len(&self) -> u64 {
        self.bytes.end - self.bytes.start
    }
}

/// A letter, cut into messages.
struct Plan<'a> {
    id: &'a str,
    stored: &'a Stored,
    slices: Vec<Slice<'a>>,
}

impl<'a> Plan<'a> {
    fn new(id: &'a str, stored: &'a Stored) -> Result<Self> {
        let (letter, mut slices) = (&stored.letter, Vec::new());
        if !letter.text.is_empty() || letter.files.is_empty() {
            let (content_type, bytes) = (Some("text/plain; charset=utf-8".into()), 0..letter.text.len() as u64);
            slices.push(Slice { part: 0, file: None, content_type, piece: None, bytes });
        }
        for (part, file) in (slices.len() as u16..).zip(&letter.files) {
            let (content_type, size) = (file.content_type.clone(), file.bytes);
            if size <= MAX_BODY as u64 {
                slices.push(Slice { part, file: Some(file), content_type, piece: None, bytes: 0..size });
                continue;
            }
            // A file that is sent again must not be joined with the pieces of its first try.
            let first = Piece { file: check_id(id)? ^ check_id(&file.id)?, index: 0, size, sha256: None, content_type };
            slices.extend((0..first.count()).map(|index| {
                let (piece, start) = (Piece { index, ..first.clone() }, u64::from(index) * Piece::LEN);
                Slice {
                    part,
                    file: Some(file),
                    content_type: Some(piece.to_string()),
                    bytes: start..start + piece.bytes(),
                    piece: Some(piece),
                }
            }));
        }
        Ok(Self { id, stored, slices })
    }

    fn total(&self) -> usize {
        self.slices.len() * self.stored.letter.to.len()
    }

    /// Version 0.4 could write an older draft over a sent letter.
    fn fits(&self, dispatch: &Dispatch) -> bool {
        let (total, accepted) = (self.total(), dispatch.messages.len());
        dispatch.total == total && total > 0 && accepted <= total
    }

    fn check(&self, mail: &Mail, access: &Access) -> Result<()> {
        if self.total() == 0 {
            return Err(Error::bad_request("a letter needs a recipient"));
        }
        if self.total() > MOST_MESSAGES {
            return Err(Error::new(Code::TooLarge, format!("a letter may come to {MOST_MESSAGES} messages at most")));
        }
        for file in &self.stored.letter.files {
            self.stored.has_chunks(&mail.api.office, file, file.chunks())?.then_some(()).ok_or_else(not_whole)?;
        }
        self.recipients(mail)?;
        self.slices.iter().try_for_each(|slice| self.blank(mail, access, slice).map(drop))
    }

    fn recipients(&self, mail: &Mail) -> Result<Vec<OfficeId>> {
        // By id, since a name may pass to another office at any moment.
        let chosen = |name: &String| {
            self.stored.recipients.get(name).filter(|id| mail.api.office.roster().office(**id).is_some())
        };
        let office = |name: &String| chosen(name).map_or_else(|| params::office(&mail.api, name), |id| Ok(*id));
        let offices = self.stored.letter.to.iter().map(office).collect::<Result<Vec<_>>>()?;
        let is_each_once = BTreeSet::from_iter(&offices).len() == offices.len();
        is_each_once.then_some(offices).ok_or_else(|| Error::bad_request("an office is named twice"))
    }

    fn blank(&self, mail: &Mail, access: &Access, slice: &Slice) -> Result<Draft> {
        let letter = &self.stored.letter;
        let options = Options {
            filename: slice.file.and_then(|file| file.name.clone()),
            content_type: slice.content_type.clone(),
            subject: Some(letter.subject.trim().to_owned()).filter(|subject| !subject.is_empty()),
            channel: letter.channel.clone(),
            priority: letter.urgent.then_some(Priority::Urgent),
            ..Options::default()
        };
        let mut draft = blank_draft_for(mail.api.office.id, access, options)?;
        let part = Part {
            letter: check_id(self.id)? as u64,
            index: slice.part,
            count: self.slices.last().map_or(0, |last| last.part + 1),
        };
        draft.content.envelope.part = Some(part).filter(|part| part.count > 1);
        Ok(draft)
    }

    fn body(&self, mail: &Mail, slice: &Slice) -> Result<Bytes> {
        let Some(file) = slice.file else { return Ok(self.stored.letter.text.clone().into()) };
        let mut body = Vec::with_capacity(slice.len() as usize);
        for index in slice.bytes.start / CHUNK..slice.bytes.end.div_ceil(CHUNK) {
            body.extend(self.stored.chunk(&mail.api.office, file, index)?.ok_or_else(not_whole)?);
        }
        (body.len() as u64 == slice.len()).then(|| body.into()).ok_or_else(not_whole)
    }

    async fn digests(&self, mail: &Mail) -> Result<BTreeMap<String, [u8; 32]>> {
        let mut digests = BTreeMap::new();
        for file in self.stored.letter.files.iter().filter(|file| file.bytes > MAX_BODY as u64) {
            let mut digest = FileDigest::default();
            for index in 0..file.chunks() {
                digest.update(&self.stored.chunk(&mail.api.office, file, index)?.ok_or_else(not_whole)?);
                tokio::task::yield_now().await;
            }
            digests.insert(file.id.clone(), digest.finish());
        }
        Ok(digests)
    }

    /// The slices from `first` on that fit in one commit, and their bytes.
    fn batch(&self, first: usize) -> (Range<usize>, u64) {
        // A letter that cannot go whole gains nothing from large commits, which take memory.
        let is_whole = self.slices.iter().map(Slice::len).sum::<u64>() <= BATCH_BYTES;
        let (mut numbers, mut bytes, most) = (first..first, 0, if is_whole { BATCH_BYTES } else { Piece::LEN });
        for slice in self.slices[first..].iter().take((BATCH_MESSAGES / self.stored.letter.to.len()).max(1)) {
            if bytes + slice.len() > most && !numbers.is_empty() {
                break;
            }
            (numbers.end, bytes) = (numbers.end + 1, bytes + slice.len());
        }
        (numbers, bytes)
    }

    /// A letter no longer changes once it is dispatched, so the keys need not cover its bytes.
    fn key(&self, slice: usize, to: OfficeId) -> RetryKey {
        retry_key(&key_of(self.stored.owner.as_deref(), format!("letter:{}:{slice}:{}", self.id, to.0).as_bytes()), &[])
    }

    async fn accept_batch(&self, mail: &Mail, access: &Access, dispatch: &mut Dispatch) -> Result<()> {
        let recipients = self.recipients(mail)?;
        if dispatch.messages.is_empty() {
            dispatch.digests = self.digests(mail).await?;
        }
        let (numbers, bytes) = self.batch(dispatch.messages.len() / recipients.len());
        let (memory, mut drafts) = (mail.api.uploads.reserve(bytes as usize).await?, Vec::new());
        // The rest of a letter is of no use to an office that has been passed over, and part of a file is never collected.
        let earlier = dispatch.messages.iter().zip(recipients.iter().cycle());
        let passed_over = BTreeSet::from_iter(earlier.filter(|(id, _)| id.is_none()).map(|(_, to)| *to));
        for number in numbers {
            let slice = &self.slices[number];
            let mut blank = self.blank(mail, access, slice)?;
            blank.content.body = self.body(mail, slice)?;
            if let Some((piece, file)) = slice.piece.clone().zip(slice.file) {
                let sha256 = dispatch.digests.get(&file.id).copied();
                blank.content.envelope.content_type = Some(Piece { sha256, ..piece }.to_string());
            }
            drafts.extend(recipients.iter().map(|&to| Draft {
                to,
                retry: Some(self.key(number, to)),
                ..blank.clone()
            }));
            tokio::task::yield_now().await;
        }
        let addressees: Vec<_> = drafts.iter().map(|draft| draft.to).collect();
        drafts.retain(|draft| !passed_over.contains(&draft.to));
        let admissions = if self.stored.letter.bulletin {
            bulletins::accept_where_room(&mail.api, drafts, None, memory).await?.0
        } else {
            check_can_send(&mail.api)?;
            mail.api
                .office
                .accept(drafts, None, memory)
                .await?
                .map_err(|failure| Error::refused(failure, &mail.api.office))?
        };
        let mut ids = admissions.iter().map(Admission::id).peekable();
        dispatch.messages.extend(addressees.into_iter().map(|to| ids.next_if(|id| id.to == to)));
        Ok(())
    }
}

/// Records a batch that was accepted just before a crash. Its keys expire, and a later try would then send it again.
///
/// Call with [`Mail::writing`] held.
pub async fn record_lost_batch(mail: &Arc<Mail>, id: &str) -> Result<()> {
    let office = &mail.api.office;
    let Some((stored, mut dispatch)) = Stored::load_renamed(office, id)?.zip(Dispatch::load(office, id)?) else {
        return Ok(());
    };
    if dispatch.is_complete() || mail.accepting.lock().contains(id) {
        return Ok(());
    }
    let plan = Plan::new(id, &stored)?;
    plan.fits(&dispatch).then_some(()).ok_or_else(unfitting)?;
    let recipients = plan.recipients(mail)?;
    let slices = plan.batch(dispatch.messages.len() / recipients.len()).0;
    let keys = slices.flat_map(|slice| recipients.iter().map(move |to| (slice, *to)));
    let ids =
        keys.map(|(slice, to)| Ok(office.reader().accepted_under(plan.key(slice, to))?)).collect::<Result<Vec<_>>>()?;
    if ids.iter().all(Option::is_none) {
        return Ok(());
    }
    if dispatch.messages.is_empty() {
        dispatch.digests = plan.digests(mail).await?;
    }
    dispatch.messages.extend(ids);
    record(mail, id, &dispatch).await?;
    mail.letter_changed(id).await
}

/// The letter may have taken the last room on the disk itself.
async fn record(mail: &Mail, id: &str, dispatch: &Dispatch) -> Result<()> {
    match mail.write(vec![dispatch.put(id)]).await {
        Err(error) if error.error == Code::DiskFull => mail.api.office.note(vec![dispatch.put(id)]).await,
        recorded => recorded,
    }
}

/// With all that has been accepted of the letter. Call with [`Mail::writing`] held.
pub async fn dispatched(mail: &Arc<Mail>, id: &str) -> Result<Option<Dispatch>> {
    match record_lost_batch(mail, id).await {
        // A letter whose copy is damaged must still be able to go.
        Err(error) if error.error != Code::Corrupt => Err(error),
        _ => Dispatch::load(&mail.api.office, id),
    }
}

/// The part of the letter that each of a recipient's messages belongs to, in the order of sending.
/// `None` if this is not the letter that was dispatched.
pub fn parts(id: &str, stored: &Stored, dispatch: &Dispatch) -> Result<Option<Vec<u16>>> {
    let plan = Plan::new(id, stored)?;
    Ok(plan.fits(dispatch).then(|| plan.slices.iter().map(|slice| slice.part).collect()))
}

fn unfitting() -> Error {
    Error::new(Code::Corrupt, "the copy of this letter is not the one that was sent")
}

fn not_whole() -> Error {
    Error::bad_request("one of the letter's files has not been uploaded whole")
}

pub async fn send(State(mail): MailApp, access: Access, Named(id): Named<String>, body: Body) -> Result<StatusCode> {
    let version: Version = mail.read_json(body).await?;
    to_the_end(mail.clone(), async move {
        let writing = mail.writing.lock().await;
        let stored =
            Some(mail.own_letter(&access, &id)?).filter(|stored| stored.version == version).ok_or_else(conflict)?;
        let (plan, earlier) = (Plan::new(&id, &stored)?, Dispatch::load(&mail.api.office, &id)?);
        match &earlier {
            None => plan.check(&mail, &access)?,
            Some(earlier) => plan.fits(earlier).then_some(()).ok_or_else(unfitting)?,
        }
        if !mail.accepting.lock().insert(id.clone()) {
            return Err(Error::new(Code::Busy, "this letter is being accepted: ask again"));
        }
        let outcome = dispatch(&mail, &access, &plan, earlier, writing).await;
        mail.accepting.lock().remove(&id);
        mail.letter_changed(&id).await?;
        outcome.map(|()| StatusCode::NO_CONTENT)
    })
    .await
}

async fn dispatch(
    mail: &Arc<Mail>,
    access: &Access,
    plan: &Plan<'_>,
    earlier: Option<Dispatch>,
    writing: tokio::sync::MutexGuard<'_, ()>,
) -> Result<()> {
    let (id, is_first_try) = (plan.id, earlier.is_none());
    let mut dispatch = earlier.unwrap_or(Dispatch {
        at_ms: now_ms(),
        messages: Vec::new(),
        total: plan.total(),
        digests: BTreeMap::new(),
    });
    if is_first_try {
        let edits = [dispatch.put(id), Removed::delete(id)].into_iter().chain(mark_original(mail, access, plan, true)?);
        mail.write_letter(id, edits.collect()).await?;
    } else if !dispatch.is_complete() {
        mail.write_letter(id, vec![Removed::delete(id)]).await?;
    }
    drop(writing);
    while !dispatch.is_complete() {
        if let Err(error) = plan.accept_batch(mail, access, &mut dispatch).await {
            let is_refusal = !matches!(error.error, Code::Busy | Code::OutcomeUnknown | Code::Internal);
            if is_refusal && is_first_try && dispatch.messages.is_empty() {
                let _writing = mail.writing.lock().await;
                mail.write(vec![Dispatch::delete(id)]).await?;
                // By itself, since it may need room on the disk.
                if let Some(unmarked) = mark_original(mail, access, plan, false)? {
                    mail.write(vec![unmarked]).await?;
                }
            }
            return Err(error);
        }
        // If this is lost, the idempotency keys give the same messages to the next try, or to the sweep.
        let recorded = record(mail, id, &dispatch).await;
        recorded.map_err(|error| Error::new(Code::Busy, format!("the letter's progress was not recorded: {error}")))?;
    }
    Ok(())
}

/// Notes on the letter that this one replaces that it has gone again to these offices, or that it has not after all.
///
/// Call with [`Mail::writing`] held.
fn mark_original(mail: &Mail, access: &Access, plan: &Plan, has_gone: bool) -> Result<Option<DocumentEdit>> {
    let original = plan.stored.letter.replaces.as_ref().filter(|original| mail.own_letter(access, original).is_ok());
    let Some(original) = original else { return Ok(None) };
    let mut mark = SentAgain::load_if_sound(&mail.api.office, original)?.unwrap_or_default();
    for to in plan.recipients(mail)? {
        if !has_gone {
            mark.0.remove(&to);
        } else if !mark.0.insert(to) {
            let name = mail.api.office.office_name(to);
            return Err(Error::new(Code::IdempotencyConflict, format!("it has been sent again to {name} already")));
        }
    }
    Ok(Some(if mark.0.is_empty() { SentAgain::delete(original) } else { mark.put(original) }))
}
