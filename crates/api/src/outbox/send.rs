//! Accepting messages, one or many.

use super::batch_key::{self, FirstUse, has_same_content};
use super::staging::{PIECE, Staging, as_passing};
use super::{bulletins, messages};
use crate::access::tokens::Way;
use crate::access::{Access, key_of};
use crate::error::{Error, Result};
use crate::http::encoding;
use crate::http::multipart::{Multipart, disposition};
use crate::http::params::{self, Query, Seconds};
use crate::http::upload::{Stretches, Upload};
use crate::members::peers;
use crate::office::Staged;
use crate::types::{Code, LARGEST_MESSAGE, Messages, Priority, Receipt, State, is_old_piece, parse_name};
use crate::{Api, App};
use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::IntoResponse;
use bytes::Bytes;
use futures_util::stream;
use serde::Deserialize;
use splitmesh_node::runtime::Failure;
use splitmesh_node::settings::{LONGEST_DEADLINE_DAYS, USUAL_DEADLINE_DAYS};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{Admission, Content, Draft, Refusal, RetryKey};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, MAX_BODY, Meta};
use splitmesh_store::{RetryKeyHasher, retry_key, with_name};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub const USUAL_DEADLINE: Duration = Duration::from_hours(24 * USUAL_DEADLINE_DAYS as u64);
const LONGEST_DEADLINE: Duration = Duration::from_hours(24 * LONGEST_DEADLINE_DAYS as u64);
const MAX_KEY_LEN: usize = 1024;
const MAX_BATCH_BYTES: usize = 64 << 20;
const MAX_BATCH_PARTS: usize = 10_000;
const IDEMPOTENCY_KEY: &str = "idempotency-key";
pub const RECIPIENT_ID: &str = "recipient-id";
pub const META_PREFIX: &str = "meta-";

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    pub to: Option<String>,
    /// These two are for a bulletin, in place of `to`.
    pub site: Option<String>,
    pub group: Option<String>,
    pub deadline_s: Option<Seconds>,
    pub filename: Option<String>,
    /// In place of the header, for clients that cannot choose theirs.
    pub content_type: Option<String>,
    pub subject: Option<String>,
    pub channel: Option<String>,
    pub priority: Option<Priority>,
    /// It cut the bytes on the link for a JSON form from 2.73 to 0.23 MB. It is off, since relays then see how well the
    /// body compresses. Ask for it on a thin link, unless a secret lies beside text that an outsider chose:
    /// journal/compression.md.
    #[serde(default)]
    pub compress: bool,
    /// It comes in headers.
    #[serde(skip)]
    pub meta: Meta,
}

impl Options {
    /// For a request whose body is the message.
    pub fn with_headers(self, headers: &HeaderMap) -> Result<Self> {
        let content_type = self.content_type.or(text(headers, header::CONTENT_TYPE.as_str())?);
        Ok(Self { content_type, meta: meta(headers, self.meta)?, ..self })
    }
}

/// The headers `Meta-NAME`, and those of `defaults` that they leave out.
pub fn meta(headers: &HeaderMap, defaults: Meta) -> Result<Meta> {
    let mut fields = Vec::new();
    for (header, value) in headers {
        if let Some(name) = header.as_str().strip_prefix(META_PREFIX) {
            fields.push((name, str::from_utf8(value.as_bytes()).map_err(|_| not_utf8(header.as_str()))?));
        }
    }
    Meta::new(fields).and_then(|meta| meta.or(defaults)).map_err(|error| Error::bad_request(error.to_string()))
}

/// All that is known of a single message before its body is read.
pub struct Addressed {
    pub blank: Draft,
    /// What its recipient was called.
    pub name: String,
    pub key: Option<Vec<u8>>,
    pub compress: bool,
}

impl Addressed {
    pub async fn by(api: &Api, access: &Access, options: Options, headers: &HeaderMap) -> Result<Self> {
        let key = idempotency_key(headers)?.map(|key| key_of_single(api, access, key)).transpose()?;
        let name = options.to.clone().unwrap_or_default();
        let to = match text(headers, RECIPIENT_ID)? {
            Some(id) => recipient_by_id(api, &id)?,
            None => or_earlier_recipient(api, access, recipient(api, &options), &name, key.as_deref()).await?,
        };
        Ok(Self { compress: options.compress, blank: blank_draft_for(api, to, access, options)?, name, key })
    }

    /// For a body that is not in it.
    pub fn draft(self, of_body: Option<RetryKey>) -> Draft {
        addressed_as(&self.name, Fingerprint::mark(of_body, self.blank))
    }
}

/// What a repeat under an idempotency key must match, however its body comes.
pub struct Fingerprint(Option<RetryKeyHasher>);

impl Fingerprint {
    /// `key` comes from [`filed_key`].
    pub fn under(key: Option<&[u8]>) -> Self {
        Self(key.map(RetryKeyHasher::new))
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.0.iter_mut().for_each(|hasher| hasher.update(bytes));
    }

    pub fn finish(self) -> Option<RetryKey> {
        self.0.map(RetryKeyHasher::finish)
    }

    fn mark(of_body: Option<RetryKey>, draft: Draft) -> Draft {
        // The same bytes on another channel, or as an old piece of another file, are another message.
        let Envelope { channel, content_type, .. } = &draft.content.envelope;
        let details = channel.iter().chain(content_type.iter().filter(|it| is_old_piece(it)));
        let bind = |retry: RetryKey, detail: &String| RetryKey {
            fingerprint: retry_key(&retry.fingerprint, detail.as_bytes()).fingerprint,
            ..retry
        };
        Draft { retry: of_body.map(|it| details.fold(it, bind)), ..draft }
    }
}

pub async fn one(
    api: App,
    access: Access,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    let mut options = options.with_headers(&headers)?;
    let old_piece = options.content_type.take_if(|it| is_old_piece(it));
    let mut message = Addressed::by(&api, &access, options, &headers).await?;
    check_not_overloaded(&api)?;
    let admission = if old_piece.is_some() {
        // A refusal would tell a repeat that its first try, before the upgrade, was not accepted.
        let first = first_use(&api, message.key.as_deref()).await?.ok_or_else(no_more_pieces)?;
        message.blank.content.envelope.content_type = old_piece;
        repeat(&api, message, first, Stretches::of(body, MAX_BODY)?).await?
    } else if body.size_hint().exact().is_some_and(|len| len <= MAX_BODY as u64) {
        let (body, memory) = api.uploads.read(body, MAX_BODY).await?;
        in_memory(&api, message, body, memory).await?
    } else {
        streamed(&api, message, body).await.map_err(as_passing)?
    };
    Ok((StatusCode::ACCEPTED, Json(receipts(&api, &[admission]).await?.remove(0))))
}

async fn in_memory(
    api: &Api,
    message: Addressed,
    body: Vec<u8>,
    memory: impl Send + Sync + 'static,
) -> Result<Admission> {
    let mut draft = addressed_as(&message.name, fill(message.blank, message.key.as_deref(), body));
    draft.content = compressed_if(message.compress, draft.content).await?;
    Ok(admit(api, vec![draft], None, memory).await?.remove(0))
}

/// It needs no room, since its bytes are only compared.
async fn repeat(
    api: &Api,
    message: Addressed,
    (id, first): (MessageId, RetryKey),
    body: Stretches,
) -> Result<Admission> {
    let mut fingerprint = Fingerprint::under(message.key.as_deref());
    body.pass(|bytes| fingerprint.update(bytes)).await?;
    let Draft { to, retry, .. } = message.draft(fingerprint.finish());
    let is_same = |retry| has_same_content(retry, first);
    let conflict = || Error::refused(Failure::Refused(Refusal::KeyConflict(0)), &api.office);
    (to == id.to && retry.is_some_and(is_same)).then_some(Admission::Repeat(id)).ok_or_else(conflict)
}

fn no_more_pieces() -> Error {
    let way = "send the whole file, of up to 2 GiB, as the body of one `POST /v1/messages`, or by tus at /v1/uploads";
    Error::bad_request(format!("a file is no longer sent in pieces: {way}"))
}

/// For a body that is large, or of unknown length.
async fn streamed(api: &Arc<Api>, message: Addressed, body: Body) -> Result<Admission> {
    let (len, mut body) = (body.size_hint().exact(), Stretches::of(body, LARGEST_MESSAGE as usize)?);
    if let Some(first) = first_use(api, message.key.as_deref()).await? {
        return repeat(api, message, first, body).await;
    }
    let mut fingerprint = Fingerprint::under(message.key.as_deref());
    let mut first_piece = None;
    if len.is_none() {
        let (piece, memory) = body.next(&api.uploads, PIECE, 0).await?;
        if body.has_ended()? {
            return in_memory(api, message, piece, memory).await;
        }
        first_piece = Some((piece, memory));
    }
    let mut staging = Staging::begin(api, len.map(|len| len as u32), std::slice::from_ref(&message.blank)).await?;
    let (mut piece, mut memory) = match first_piece {
        Some(piece) => piece,
        None => staging.wait_for(body.next(&api.uploads, PIECE, 0)).await?,
    };
    loop {
        let is_last = body.has_ended()?;
        fingerprint.update(&piece);
        let content = compressed_if(message.compress, Content::of_bytes(piece)).await?;
        if is_last {
            staging.append(content, memory).await?;
            let drafts = vec![message.draft(fingerprint.finish())];
            return Ok(admit(api, drafts, Some(staging.staged()), ()).await?.remove(0));
        }
        (piece, memory) = staging.append_beside(content, memory, body.next(&api.uploads, PIECE, 0)).await?;
    }
}

pub async fn batch(
    api: App,
    access: Access,
    Query(defaults): Query<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    let boundary = boundary(&headers)?;
    let defaults = Options { meta: meta(&headers, Meta::default())?, ..defaults };
    if headers.contains_key(RECIPIENT_ID) {
        return Err(Error::bad_request("a batch may have many recipients, so put `Recipient-Id` on each part"));
    }
    let batch_key = idempotency_key(&headers)?;
    check_not_overloaded(&api)?;
    let (mut upload, chunks) = Upload::begin(&api.uploads, body, MAX_BATCH_BYTES).await?;
    let mut parts = Multipart::new(Box::pin(chunks), &boundary);
    let mut count = 0;
    while let Some(part) = upload.wait_for(parts.next_part()).await?? {
        if count == MAX_BATCH_PARTS {
            return Err(Error::new(Code::TooLarge, format!("a batch has at most {MAX_BATCH_PARTS} parts")));
        }
        // Its headers wait with the bodies, so that a slow client holds no memory for them.
        upload.add_part(stream::iter([Ok(packed(&part))]), 0, MAX_BODY).await?;
        upload.add_part(parts.body(), 0, MAX_BODY).await.map_err(|error| error.in_part(count))?;
        count += 1;
    }
    if count == 0 {
        return Err(Error::bad_request("a batch needs at least one part"));
    }
    drop(parts);
    let (parts, memory) = upload.finish().await?;
    let _labels = api.uploads.reserve_labels(count).await?;
    // Finding a name in any spelling takes longer than the rest of a small part.
    let (mut parts, mut drafts, mut recipients) = (parts.into_iter(), Vec::with_capacity(count), BTreeMap::new());
    let (mut names, mut first_uses) = (Vec::with_capacity(count), Vec::with_capacity(count));
    while let Some((part, body)) = parts.next().map(|part| unpacked(&part)).zip(parts.next()) {
        let index = drafts.len();
        let in_part = |error: Error| error.in_part(index);
        let options = part_options(&part, defaults.clone()).map_err(in_part)?;
        let key = part_key(&part, batch_key, index).map_err(in_part)?;
        let look_up = match (batch_key, index) {
            (None, _) => key_of_single,
            (_, 0) => key_of_batch,
            _ => message_key,
        };
        let key = key.map(|key| look_up(&api, &access, &key)).transpose()?;
        let name = options.to.clone().unwrap_or_default();
        let to = if let Some(id) = text(&part, RECIPIENT_ID).map_err(in_part)? {
            recipient_by_id(&api, &id).map_err(in_part)?
        } else {
            let named = recipients.get(&options.to).copied().map_or_else(|| recipient(&api, &options), Ok);
            named.iter().for_each(|to| _ = recipients.insert(options.to.clone(), *to));
            or_earlier_recipient(&api, &access, named, &name, key.as_deref()).await.map_err(in_part)?
        };
        let compress = options.compress;
        let mut draft = fill(blank_draft_for(&api, to, &access, options).map_err(in_part)?, key.as_deref(), body);
        draft.content = compressed_if(compress, draft.content).await?;
        drafts.push(draft);
        names.push(name);
        first_uses.extend(batch_key.and(key).map(|key| known_use(&api, &key)).transpose()?);
    }
    if batch_key.is_some() {
        batch_key::bind(&mut drafts, &first_uses);
    }
    let drafts = names.iter().zip(drafts).map(|(name, draft)| addressed_as(name, draft)).collect();
    let admissions = match batch_key {
        Some(_) => batch_key::admit(&api, drafts, &first_uses, memory).await?,
        None => admit(&api, drafts, None, memory).await?,
    };
    let messages = receipts(&api, &admissions).await?;
    Ok((StatusCode::ACCEPTED, Json(Messages { messages })))
}

fn packed(headers: &HeaderMap) -> Bytes {
    let pairs: Vec<_> = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes())).collect();
    postcard::to_stdvec(&pairs).expect("plain data always encodes").into()
}

fn unpacked(bytes: &[u8]) -> HeaderMap {
    let pairs: Vec<(&str, &[u8])> = postcard::from_bytes(bytes).expect("it was packed here");
    pairs.into_iter().filter_map(|(name, value)| name.parse::<HeaderName>().ok().zip(value.try_into().ok())).collect()
}

/// The message that was accepted under a key, if that is in force. A member may have yet to hear of it.
pub async fn first_use(api: &Api, key: Option<&[u8]>) -> Result<FirstUse> {
    let Some(key) = key else { return Ok(None) };
    peers::catch_up(api).await?;
    Ok(api.office.reader().first_use(retry_key(key, &[]))?)
}

/// One of the messages that a request of any kind has sent, under a key as its client gave it.
pub async fn sent_under(api: &Api, access: &Access, key: &[u8]) -> Result<Option<MessageId>> {
    peers::catch_up(api).await?;
    known_use(api, &request_key(api, access, key)?)?
        .map_or_else(|| bulletins::sent_under(api, access, key), |(id, _)| Ok(Some(id)))
}

/// Has the draft's key remember the name that its recipient was given.
fn addressed_as(name: &str, draft: Draft) -> Draft {
    Draft { retry: draft.retry.map(|retry| with_name(retry, name)), ..draft }
}

/// A repeat goes where its first try went under the same name, though that office has been renamed since, and another
/// may have taken the name.
async fn or_earlier_recipient(
    api: &Api,
    access: &Access,
    named: Result<OfficeId>,
    name: &str,
    key: Option<&[u8]>,
) -> Result<OfficeId> {
    let Some(key) = key else { return named };
    match &named {
        Ok(_) => {}
        Err(unknown) if matches!(unknown.error, Code::UnknownRecipient | Code::AmbiguousRecipient) => {
            peers::catch_up(api).await?;
        }
        Err(_) => return named,
    }
    match (known_use(api, key)?, named) {
        (Some((id, first)), _) if with_name(first, name) == first => Ok(id.to),
        (Some((id, _)), Err(unknown)) => {
            let sent = match access.allows(Way::Send, messages::row(api, id)?.channel.as_deref()) {
                true => format!("{id} to {}", api.office.office_name(id.to)),
                false => "other mail".into(),
            };
            Err(Error::new(Code::IdempotencyConflict, format!("{unknown}. The idempotency key has sent {sent}")))
        }
        (_, named) => named,
    }
}

fn part_options(part: &HeaderMap, defaults: Options) -> Result<Options> {
    encoding::check_part(part)?;
    let header = |name| text(part, name);
    let priority = |name: String| parse_name(&name).map_err(|error| Error::bad_request(format!("`Priority`: {error}")));
    let compress = |text: String| text.parse().map_err(|_| Error::bad_request("`Compress` must be `true` or `false`"));
    Ok(Options {
        to: header("to")?.or(defaults.to).map_or_else(|| disposition(part, "name"), |to| Ok(Some(to)))?,
        site: defaults.site,
        group: defaults.group,
        deadline_s: header("deadline-s")?.map(|text| seconds(&text)).transpose()?.or(defaults.deadline_s),
        filename: disposition(part, "filename")?.or(defaults.filename),
        content_type: defaults.content_type.or(header("content-type")?),
        subject: header("subject")?.or(defaults.subject),
        channel: header("channel")?.or(defaults.channel),
        priority: header("priority")?.map(priority).transpose()?.or(defaults.priority),
        compress: header("compress")?.map_or(Ok(defaults.compress), compress)?,
        meta: meta(part, defaults.meta)?,
    })
}

fn part_key(headers: &HeaderMap, batch_key: Option<&[u8]>, index: usize) -> Result<Option<Vec<u8>>> {
    match (idempotency_key(headers)?, batch_key) {
        (Some(_), Some(_)) => Err(Error::bad_request("put `Idempotency-Key` on the batch or its parts, not both")),
        (None, Some(key)) => Ok(Some(batch_key::of_part(key, index))),
        (own, None) => Ok(own.map(<[u8]>::to_vec)),
    }
}

fn recipient(api: &Api, options: &Options) -> Result<OfficeId> {
    let name = options.to.as_ref().ok_or_else(|| Error::bad_request("name the recipient, as in `?to=NAME`"))?;
    params::office(api, name)
}

fn recipient_by_id(api: &Api, text: &str) -> Result<OfficeId> {
    let id = text.parse().map(OfficeId).map_err(|_| Error::bad_request("`Recipient-Id` must be an office's number"))?;
    let unknown = || Error::new(Code::UnknownRecipient, format!("no office has the id {}", id.0));
    api.office.roster().office(id).map(|_| id).ok_or_else(unknown)
}

/// All that can be checked before the body is read.
pub fn blank_draft_for(api: &Api, to: OfficeId, access: &Access, options: Options) -> Result<Draft> {
    if options.site.is_some() || options.group.is_some() {
        return Err(Error::bad_request("only a bulletin goes to a `site` or a `group`: see /v1/bulletins"));
    }
    if options.content_type.as_deref().is_some_and(is_old_piece) {
        return Err(no_more_pieces());
    }
    let channel = options.channel.map(params::channel).transpose()?.flatten();
    access.require_channel(Way::Send, channel.as_deref())?;
    let deadline = options.deadline_s.map_or(api.settings.default_deadline(), |seconds| seconds.0);
    if deadline.is_zero() || deadline > LONGEST_DEADLINE {
        return Err(Error::bad_request("`deadline_s` must be over 0, and at most 10 years"));
    }
    let envelope = Envelope {
        filename: options.filename.filter(|name| !name.is_empty()),
        content_type: options.content_type,
        subject: options.subject.filter(|subject| !subject.is_empty()),
        author: access.name().map(str::to_owned),
        meta: options.meta,
        channel,
        priority: options.priority.unwrap_or_default(),
        ..Envelope::default()
    };
    envelope.validate().map_err(|error| Error::bad_request(error.to_string()))?;
    Ok(Draft {
        to,
        content: Content { envelope, body: Default::default() },
        deadline,
        retry: None,
        payer: Default::default(),
    })
}

/// `key` comes from [`filed_key`].
pub fn fill(mut draft: Draft, key: Option<&[u8]>, body: Vec<u8>) -> Draft {
    let mut fingerprint = Fingerprint::under(key);
    fingerprint.update(&body);
    draft.content.body = body.into();
    Fingerprint::mark(fingerprint.finish(), draft)
}

/// Comes after the fingerprint, so that a repeat need not ask for the same.
pub async fn compressed_if(is_asked: bool, content: Content) -> Result<Content> {
    Ok(if is_asked { tokio::task::spawn_blocking(|| content.compressed()).await? } else { content })
}

/// Before the body is read, so that a refusal costs the office nothing.
pub fn check_not_overloaded(api: &Api) -> Result<()> {
    if api.office.would_wait() { Err(crate::http::budget::overloaded()) } else { Ok(()) }
}

pub async fn admit(
    api: &Api,
    drafts: Vec<Draft>,
    staged: Option<Staged>,
    memory: impl Send + Sync + 'static,
) -> Result<Vec<Admission>> {
    api.office.accept(drafts, staged, None, memory).await?.map_err(|refusal| Error::refused(refusal, &api.office))
}

/// Repeats are looked up together, since at a member each look takes round trips, and a failover repeats whole batches.
async fn receipts(api: &Api, admissions: &[Admission]) -> Result<Vec<Receipt>> {
    let repeated = |admission: &Admission| match admission {
        Admission::New(..) => None,
        Admission::Repeat(id) => Some(messages::row(api, *id)),
    };
    let rows = admissions.iter().filter_map(repeated).collect::<Result<Vec<_>>>()?;
    let states = if rows.is_empty() { Vec::new() } else { messages::states(api, &rows).await? };
    let mut states = states.into_iter().map(|(state, _)| state);
    let receipt = |admission: &Admission| match admission {
        Admission::New(outgoing, _) => Receipt { id: outgoing.id.to_string(), state: State::Waiting },
        Admission::Repeat(id) => Receipt { id: id.to_string(), state: states.next().expect("each row has one") },
    };
    Ok(admissions.iter().map(receipt).collect())
}

pub fn text(headers: &HeaderMap, name: &str) -> Result<Option<String>> {
    let value = headers.get(name).map(|value| String::from_utf8(value.as_bytes().to_vec()));
    value.transpose().map_err(|_| not_utf8(name))
}

fn not_utf8(header: &str) -> Error {
    Error::bad_request(format!("the header `{header}` is not UTF-8"))
}

fn seconds(text: &str) -> Result<Seconds> {
    let seconds = text.parse::<f64>().ok().and_then(|seconds| Seconds::try_from(seconds).ok());
    seconds.ok_or_else(|| Error::bad_request("`Deadline-S` must be a number of seconds"))
}

pub fn idempotency_key(headers: &HeaderMap) -> Result<Option<&[u8]>> {
    match headers.get(IDEMPOTENCY_KEY).map(|key| key.as_bytes()) {
        Some(key) if key.is_empty() || key.len() > MAX_KEY_LEN => {
            Err(Error::bad_request(format!("`Idempotency-Key` must have 1 to {MAX_KEY_LEN} bytes")))
        }
        key => Ok(key),
    }
}

/// A key belongs to its token's name, so that a repeat outlasts a change of token. Version 0.4 filed keys under the
/// token's owner, and those count while they are in use.
pub fn filed_key(api: &Api, access: &Access, key: &[u8], is_in_use: impl Fn(&[u8]) -> Result<bool>) -> Result<Vec<u8>> {
    let unreadable = |error| Error::new(Code::Busy, format!("cannot read this token's predecessor: {error:#}"));
    let former = access.name().map(|name| api.tokens.first_revoked(name)).transpose().map_err(unreadable)?.flatten();
    for owner in access.owner().into_iter().chain(former.as_ref().map(|token| &*token.owner)) {
        let by_owner = key_of(Some(owner), key);
        if is_in_use(&by_owner)? {
            return Ok(by_owner);
        }
    }
    Ok(key_of(access.name(), key))
}

/// As this member's store has it.
fn known_use(api: &Api, key: &[u8]) -> Result<FirstUse> {
    Ok(api.office.reader().first_use(retry_key(key, &[]))?)
}

fn message_key(api: &Api, access: &Access, key: &[u8]) -> Result<Vec<u8>> {
    filed_key(api, access, key, |key| Ok(known_use(api, key)?.is_some()))
}

/// For a client's own key, which may be that of a batch from before version 0.7.
fn request_key(api: &Api, access: &Access, key: &[u8]) -> Result<Vec<u8>> {
    let (own, of_batch) = (message_key(api, access, key)?, message_key(api, access, &batch_key::numbered(key, 0))?);
    match known_use(api, &of_batch) {
        Ok(None) => Ok(own),
        _ if known_use(api, &own)?.is_some() => Ok(own),
        in_force => in_force.map(|_| of_batch),
    }
}

fn key_of_single(api: &Api, access: &Access, key: &[u8]) -> Result<Vec<u8>> {
    // Damage to other requests' records must not refuse this one. The commit judges its own key.
    request_key(api, access, key).or_else(|_| message_key(api, access, key))
}

fn key_of_batch(api: &Api, access: &Access, key: &[u8]) -> Result<Vec<u8>> {
    // Before version 0.7, a single send could have the key itself meanwhile.
    let earlier = message_key(api, access, &batch_key::numbered(key, 0))?;
    if known_use(api, &earlier)?.is_some() { Ok(earlier) } else { message_key(api, access, key) }
}

fn boundary(headers: &HeaderMap) -> Result<String> {
    text(headers, header::CONTENT_TYPE.as_str())?
        .and_then(|text| text.parse::<mime::Mime>().ok())
        .filter(|media_type| media_type.type_() == mime::MULTIPART)
        .and_then(|media_type| Some(media_type.get_param(mime::BOUNDARY)?.to_string()))
        .ok_or_else(|| Error::bad_request("a batch needs `Content-Type: multipart/form-data; boundary=...`"))
}
