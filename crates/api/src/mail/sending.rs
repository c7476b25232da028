//! Turns a draft into messages, once however often it is asked.

use super::letter::{CHUNK, Dispatch, Document, File, PERSONAL, Stored, Version, check_id, now_ms};
use super::marks::{Dismissed, Removed, SentAgain};
use super::state::{Mail, MailApp, conflict, to_the_end};
use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::http::params::{self, Named};
use crate::office::IS_FINISHING;
use crate::outbox::bulletins;
use crate::outbox::send::{Options, admit, blank_draft_for};
use crate::outbox::staging::{PIECE, Staging, abandon, as_passing};
use crate::types::{Code, DEFAULT_CHANNEL, LARGEST_MESSAGE, Meta};
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use futures_util::future::{OptionFuture, join_all};
use splitmesh_protocol::store::{Admission, Content, Draft, RetryKey};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{MAX_BODY, Part, Priority};
use splitmesh_store::{DocumentEdit, retry_key};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

/// A letter that comes to no more than this, and has no large file, goes in one commit. Its recipients share each body.
const BATCH_BYTES: u64 = 12 << 20;
const BATCH_MESSAGES: usize = 10_000;
const QUESTIONS_AT_ONCE: usize = 64;
const MOST_MESSAGES: usize = 50_000;

/// What one message to each recipient carries: the text, or a file.
struct Slice<'a> {
    file: Option<&'a File>,
    len: u64,
}

impl Slice<'_> {
    fn is_large(&self) -> bool {
        self.len > MAX_BODY as u64
    }

    /// How many messages versions up to 0.5 made of it.
    fn old_pieces(&self) -> usize {
        if self.is_large() { self.len.div_ceil(PIECE as u64) as usize } else { 1 }
    }
}

/// A letter, cut into messages.
struct Plan<'a> {
    id: &'a str,
    stored: &'a Stored,
    slices: Vec<Slice<'a>>,
}

impl<'a> Plan<'a> {
    fn new(id: &'a str, stored: &'a Stored) -> Self {
        let letter = &stored.letter;
        let has_text = !letter.text.is_empty() || letter.files.is_empty();
        let text = has_text.then_some(Slice { file: None, len: letter.text.len() as u64 });
        let files = letter.files.iter().map(|file| Slice { file: Some(file), len: file.bytes });
        Self { id, stored, slices: text.into_iter().chain(files).collect() }
    }

    fn total(&self) -> usize {
        self.slices.len() * self.stored.letter.to.len()
    }

    fn bytes(&self) -> u64 {
        self.slices.iter().map(|slice| slice.len).sum()
    }

    /// The part that each of a recipient's messages belongs to, in the order of sending. `None` if this is not the
    /// letter that was dispatched: version 0.4 could write an older draft over a sent letter.
    fn parts(&self, dispatch: &Dispatch) -> Option<Vec<u16>> {
        let old = (0..).zip(&self.slices).flat_map(|(part, slice)| std::iter::repeat_n(part, slice.old_pieces()));
        let fits = |parts: &Vec<u16>| parts.len() * self.stored.letter.to.len() == dispatch.total;
        let is_sound = dispatch.total > 0 && dispatch.messages.len() <= dispatch.total;
        [(0..self.slices.len() as u16).collect(), old.collect()].into_iter().find(fits).filter(|_| is_sound)
    }

    /// Of an unfinished dispatch in old pieces, only the files that had all theirs accepted count.
    fn adopt(&self, mut dispatch: Dispatch) -> Result<Dispatch> {
        let parts = self.parts(&dispatch).ok_or_else(unfitting)?;
        if !dispatch.is_complete() {
            let rounds = dispatch.messages.chunks(self.stored.letter.to.len()).enumerate();
            let ends_of_parts = rounds.filter(|(round, _)| parts.get(round + 1) != parts.get(*round));
            dispatch.messages = ends_of_parts.flat_map(|(_, ids)| ids.to_vec()).collect();
            dispatch.total = self.total();
        }
        Ok(dispatch)
    }

    fn check(&self, mail: &Mail, access: &Access) -> Result<()> {
        if self.total() == 0 {
            let emptied = self.stored.letter.audiences.first().map(|audience| audience.selection.has_nobody());
            return Err(emptied.unwrap_or_else(|| Error::bad_request("a letter needs a recipient")));
        }
        if self.total() > MOST_MESSAGES {
            return Err(Error::new(Code::TooLarge, format!("a letter may come to {MOST_MESSAGES} messages at most")));
        }
        if self.bytes() > LARGEST_MESSAGE {
            return Err(Error::new(Code::TooLarge, "a letter's text and files may come to 2 GiB at most"));
        }
        for file in &self.stored.letter.files {
            self.stored.has_chunks(&mail.api.office, file, file.chunks())?.then_some(()).ok_or_else(not_whole)?;
        }
        self.stored.letter.check_person(&self.recipients(mail)?)?;
        (0..self.slices.len()).try_for_each(|part| self.blank(mail, access, part).map(drop))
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

    fn blank(&self, mail: &Mail, access: &Access, part: usize) -> Result<Draft> {
        let (letter, file) = (&self.stored.letter, self.slices[part].file);
        let is_personal =
            letter.channel.as_ref().is_some_and(|it| it != DEFAULT_CHANNEL && access.is_person_outside(it));
        let options = Options {
            meta: Meta::new(is_personal.then_some((PERSONAL, "yes"))).expect("the field is a sound one"),
            filename: file.and_then(|file| file.name.clone()),
            content_type: file.map_or(Some("text/plain; charset=utf-8".into()), |file| file.content_type.clone()),
            subject: Some(letter.subject.trim().to_owned()).filter(|subject| !subject.is_empty()),
            channel: letter.channel.clone(),
            priority: letter.urgent.then_some(Priority::Urgent),
            ..Options::default()
        };
        let mut draft = blank_draft_for(&mail.api, mail.api.office.id, access, options)?;
        let part = Part { letter: check_id(self.id)? as u64, index: part as u16, count: self.slices.len() as u16 };
        draft.content.envelope.part = Some(part).filter(|part| part.count > 1);
        Ok(draft)
    }

    fn body(&self, mail: &Mail, slice: &Slice, bytes: Range<u64>) -> Result<Bytes> {
        let Some(file) = slice.file else { return Ok(self.stored.letter.text.clone().into()) };
        let mut body = Vec::with_capacity((bytes.end - bytes.start) as usize);
        for index in bytes.start / CHUNK..bytes.end.div_ceil(CHUNK) {
            body.extend(self.stored.chunk(&mail.api.office, file, index)?.ok_or_else(not_whole)?);
        }
        (body.len() as u64 == bytes.end - bytes.start).then(|| body.into()).ok_or_else(not_whole)
    }

    async fn stage(&self, mail: &Mail, slice: &Slice<'_>, drafts: &[Draft]) -> Result<Staging> {
        // A bulletin needs room for only one of its recipients.
        let drafts = if self.stored.letter.bulletin { &[] } else { drafts };
        let mut staging = Staging::begin(&mail.api, Some(slice.len as u32), drafts).await?;
        for start in (0..slice.len).step_by(PIECE) {
            let memory = mail.api.uploads.reserve(PIECE).await?;
            let piece = self.body(mail, slice, start..slice.len.min(start + PIECE as u64))?;
            staging.append(Content::of_bytes(piece), memory).await?;
        }
        Ok(staging)
    }

    /// Asks the store about all of a letter that takes several commits, before the first. Gives the offices that a
    /// bulletin must pass over.
    async fn check_room(&self, mail: &Mail, access: &Access) -> Result<BTreeSet<OfficeId>> {
        if !self.has_several_commits() {
            return Ok(BTreeSet::new());
        }
        let blank = self.blank(mail, access, 0)?;
        let mut drafts = Vec::from_iter(self.recipients(mail)?.into_iter().map(|to| Draft { to, ..blank.clone() }));
        ask_for_room(mail, self.bytes(), &[]).await?;
        // Each by itself, since one question about all would need disk for all their keys at once.
        let mut answers = Vec::new();
        for some in drafts.chunks(QUESTIONS_AT_ONCE) {
            answers.extend(join_all(some.chunks(1).map(|one| ask_for_room(mail, self.bytes(), one))).await);
        }
        let may_pass_over = self.stored.letter.bulletin && answers.iter().any(Result::is_ok);
        let mut full = BTreeSet::new();
        for (draft, answer) in drafts.iter().zip(answers) {
            match answer {
                Err(error) if error.error == Code::OutboxFull && may_pass_over => _ = full.insert(draft.to),
                answer => answer?,
            }
        }
        // A large file does need that disk.
        if let Some(largest) = self.slices.iter().filter(|slice| slice.is_large()).map(|slice| slice.len).max() {
            drafts.retain(|draft| !full.contains(&draft.to));
            ask_for_room(mail, largest, &drafts).await?;
        }
        Ok(full)
    }

    fn has_several_commits(&self) -> bool {
        self.batch(0).0.end < self.slices.len()
    }

    /// The slices from `first` on that fit in one commit, and their bytes. A large file goes by itself.
    fn batch(&self, first: usize) -> (Range<usize>, u64) {
        // A letter that needs several commits anyway gains nothing from large commits, which take memory.
        let is_whole = !self.slices.iter().any(Slice::is_large) && self.bytes() <= BATCH_BYTES;
        let (mut numbers, mut bytes, most) = (first..first, 0, if is_whole { BATCH_BYTES } else { PIECE as u64 });
        for slice in self.slices[first..].iter().take((BATCH_MESSAGES / self.stored.letter.to.len()).max(1)) {
            if bytes + slice.len > most && !numbers.is_empty() {
                break;
            }
            (numbers.end, bytes) = (numbers.end + 1, bytes + slice.len);
        }
        (numbers, bytes)
    }

    /// A letter no longer changes once it is dispatched, so the keys need not cover its bytes. They are numbered as old
    /// pieces were, since a letter may be half sent at an upgrade.
    fn key(&self, part: usize, to: OfficeId) -> RetryKey {
        let slice = self.slices[..=part].iter().map(Slice::old_pieces).sum::<usize>() - 1;
        retry_key(&key_of(self.stored.owner.as_deref(), format!("letter:{}:{slice}:{}", self.id, to.0).as_bytes()), &[])
    }

    async fn accept_batch(&self, mail: &Mail, access: &Access, dispatch: &mut Dispatch) -> Result<()> {
        let mut passed_over =
            if dispatch.messages.is_empty() { self.check_room(mail, access).await? } else { BTreeSet::new() };
        let recipients = self.recipients(mail)?;
        let (numbers, bytes) = self.batch(dispatch.messages.len() / recipients.len());
        let (large, mut drafts) = (Some(&self.slices[numbers.start]).filter(|it| it.is_large()), Vec::new());
        let memory =
            OptionFuture::from(large.is_none().then(|| mail.api.uploads.reserve(bytes as usize))).await.transpose()?;
        // The rest of a letter is of no use to an office that has been passed over.
        let earlier = dispatch.messages.iter().zip(recipients.iter().cycle());
        passed_over.extend(earlier.filter(|(id, _)| id.is_none()).map(|(_, to)| *to));
        for number in numbers {
            let (slice, mut blank) = (&self.slices[number], self.blank(mail, access, number)?);
            if large.is_none() {
                blank.content.body = self.body(mail, slice, 0..slice.len)?;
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
        let staging = OptionFuture::from(large.map(|slice| self.stage(mail, slice, &drafts))).await.transpose()?;
        let staged = staging.as_ref().map(Staging::staged);
        let admissions = if self.stored.letter.bulletin {
            bulletins::accept_where_room(&mail.api, drafts, staged, None, memory).await?.0
        } else {
            admit(&mail.api, drafts, staged, memory).await?
        };
        let mut ids = admissions.iter().map(Admission::id).peekable();
        dispatch.messages.extend(addressees.into_iter().map(|to| ids.next_if(|id| id.to == to)));
        Ok(())
    }
}

/// The store judges an upload at its beginning, as it would the messages.
async fn ask_for_room(mail: &Mail, bytes: u64, drafts: &[Draft]) -> Result<()> {
    let trial = Staging::begin(&mail.api, Some(bytes.try_into().unwrap_or(u32::MAX)), drafts).await?;
    abandon(&mail.api, trial.staged().upload).await
}

/// Records a batch that was accepted just before a crash. Its keys expire, and a later try would then send it again.
///
/// Call with [`Mail::writing`] held.
pub async fn record_lost_batch(mail: &Arc<Mail>, id: &str) -> Result<()> {
    let office = &mail.api.office;
    let Some((stored, dispatch)) = Stored::load_renamed(office, id)?.zip(Dispatch::load(office, id)?) else {
        return Ok(());
    };
    if dispatch.is_complete() || mail.accepting.lock().contains(id) {
        return Ok(());
    }
    let plan = Plan::new(id, &stored);
    let mut dispatch = plan.adopt(dispatch)?;
    let recipients = plan.recipients(mail)?;
    let slices = plan.batch(dispatch.messages.len() / recipients.len()).0;
    let keys = slices.flat_map(|slice| recipients.iter().map(move |to| (slice, *to)));
    let ids =
        keys.map(|(slice, to)| Ok(office.reader().accepted_under(plan.key(slice, to))?)).collect::<Result<Vec<_>>>()?;
    if ids.iter().all(Option::is_none) {
        return Ok(());
    }
    dispatch.messages.extend(ids);
    record(mail, id, &dispatch).await?;
    mail.letter_changed(id).await
}

/// The letter may have taken the last room on the disk itself.
async fn record(mail: &Mail, id: &str, dispatch: &Dispatch) -> Result<()> {
    // A dismissal is a count of warnings. Once "Not all sent" has ended, it would cover the next failure instead.
    let is_all_sent = dispatch.is_complete() && !dispatch.messages.contains(&None);
    let edits = || [dispatch.put(id)].into_iter().chain(is_all_sent.then(|| Dismissed::delete(id))).collect();
    match mail.write(edits()).await {
        Err(error) if error.error == Code::DiskFull => mail.api.office.note(edits()).await,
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

/// Ends a letter that is not all accepted, so that the rest never goes. Call with [`Mail::writing`] held.
pub async fn cancel_rest(mail: &Arc<Mail>, id: &str, dispatch: &mut Dispatch) -> Result<()> {
    dispatch.cancelled_from = Some(dispatch.messages.len());
    dispatch.messages.resize(dispatch.total, None);
    record(mail, id, dispatch).await?;
    mail.letter_changed(id).await
}

/// See [`Plan::parts`].
pub fn parts(id: &str, stored: &Stored, dispatch: &Dispatch) -> Option<Vec<u16>> {
    Plan::new(id, stored).parts(dispatch)
}

fn unfitting() -> Error {
    Error::new(Code::Corrupt, "the copy of this letter is not the one that was sent")
}

fn not_whole() -> Error {
    Error::bad_request("one of the letter's files has not been uploaded whole")
}

fn refuse_if_removed(mail: &Mail, id: &str) -> Result<()> {
    match Removed::load_if_sound(&mail.api.office, id)? {
        Some(_) => Err(Error::new(Code::DraftConflict, "this letter has been removed: put it back to send it")),
        None => Ok(()),
    }
}

pub async fn send(State(mail): MailApp, access: Access, Named(id): Named<String>, body: Body) -> Result<StatusCode> {
    let version: Version = mail.read_json(body).await?;
    to_the_end(mail.clone(), async move {
        let office = &mail.api.office;
        let named =
            || Some(mail.own_letter(&access, &id)?).filter(|stored| stored.version == version).ok_or_else(conflict);
        if Dispatch::load(office, &id)?.is_none() {
            refuse_if_removed(&mail, &id)?;
            for audience in named()?.letter.audiences {
                audience.selection.require_confirmed_rules(&mail.api).await?;
            }
        }
        let writing = mail.writing.lock().await;
        let (mut stored, earlier) = (named()?, dispatched(&mail, &id).await?);
        if !earlier.as_ref().is_some_and(Dispatch::is_complete) {
            refuse_if_removed(&mail, &id)?;
        }
        if earlier.as_ref().is_some_and(|earlier| earlier.cancelled_from.is_some()) {
            return Err(Error::new(Code::DraftConflict, "this letter has been cancelled: send it again as a new one"));
        }
        if earlier.is_none() {
            stored.follow_audiences(office);
        }
        let plan = Plan::new(&id, &stored);
        let earlier = earlier.map(|earlier| plan.adopt(earlier)).transpose()?;
        if earlier.is_none() {
            plan.check(&mail, &access)?;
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
        cancelled_from: None,
    });
    if is_first_try {
        // A dispatch is read against the recipients that it was made for.
        let followed = (!plan.stored.letter.audiences.is_empty()).then(|| plan.stored.put(id));
        let edits = [dispatch.put(id), Removed::delete(id)].into_iter().chain(followed);
        mail.write_letter(id, edits.chain(mark_original(mail, access, plan, true)?).collect()).await?;
    }
    drop(writing);
    // Its room is checked once, for all of it. No limit then refuses the rest, so two must not count on the same room.
    let _turn = OptionFuture::from(plan.has_several_commits().then(|| mail.finishing.lock())).await;
    while !dispatch.is_complete() {
        let is_finishing = !dispatch.messages.is_empty();
        let accepting = IS_FINISHING.scope(is_finishing, plan.accept_batch(mail, access, &mut dispatch));
        if let Err(error) = accepting.await.map_err(as_passing) {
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
