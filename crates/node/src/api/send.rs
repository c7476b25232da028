//! Accepting messages, one or many.

use super::budget::too_large;
use super::error::{Code, Error, Result};
use super::messages::{self, State};
use super::params::{self, Query, Seconds};
use super::{Api, App};
use crate::store::{Admission, Draft, RetryKey};
use axum::Json;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::IntoResponse;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::Content;
use splitmesh_sharing::{Envelope, MAX_BODY};
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;

const DEFAULT_DEADLINE: Duration = Duration::from_secs(7 * 24 * 3600);
const LONGEST_DEADLINE: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
const MAX_KEY_LEN: usize = 1024;
const MAX_BATCH_BYTES: usize = 64 << 20;
const MAX_BATCH_PARTS: usize = 10_000;
const IDEMPOTENCY_KEY: &str = "idempotency-key";

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    to: Option<String>,
    deadline_s: Option<Seconds>,
    filename: Option<String>,
}

#[derive(Serialize)]
struct Receipt {
    id: String,
    state: State,
}

pub async fn one(
    api: App,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    let blank = blank_draft(&api, options, &headers)?;
    let key = idempotency_key(&headers)?;
    let (body, memory) = api.uploads.read(body, MAX_BODY).await?;
    let mut receipts = accept(&api, vec![fill(blank, key, body)], memory).await?;
    Ok((StatusCode::ACCEPTED, Json(receipts.pop())))
}

pub async fn batch(
    api: App,
    Query(defaults): Query<Options>,
    headers: HeaderMap,
    body: Body,
) -> Result<impl IntoResponse> {
    let boundary = boundary(&headers)?;
    let batch_key = idempotency_key(&headers)?;
    let mut upload = api.uploads.admit(body, MAX_BATCH_BYTES).await?;
    let mut parts = multer::Multipart::new(upload.chunks(), boundary);
    let mut drafts = Vec::new();
    while let Some(part) = parts.next_field().await? {
        let index = drafts.len();
        if index == MAX_BATCH_PARTS {
            return Err(Error::new(Code::TooLarge, format!("a batch has at most {MAX_BATCH_PARTS} parts")));
        }
        // A header cannot hold a zero byte, so this is no client's own key.
        let key = batch_key.map(|key| [key, &[0], &index.to_be_bytes()].concat());
        drafts.push(read_part(&api, part, defaults.clone(), key).await.map_err(|error| error.in_part(index))?);
    }
    if drafts.is_empty() {
        return Err(Error::bad_request("a batch needs at least one part"));
    }
    drop(parts);
    let count = drafts.len();
    for draft in drafts.iter_mut().filter(|_| batch_key.is_some()) {
        draft.retry = draft.retry.map(|key| key.among(count));
    }
    let receipts = accept(&api, drafts, upload.memory).await?;
    Ok((StatusCode::ACCEPTED, Json(serde_json::json!({ "messages": receipts }))))
}

async fn read_part(api: &Api, mut part: multer::Field<'_>, defaults: Options, key: Option<Vec<u8>>) -> Result<Draft> {
    let headers = part.headers();
    let options = Options {
        to: text(headers, "to")?.or(defaults.to).or(part.name().map(str::to_owned)),
        deadline_s: text(headers, "deadline-s")?.map(|text| seconds(&text)).transpose()?.or(defaults.deadline_s),
        filename: part.file_name().map(str::to_owned).or(defaults.filename),
    };
    let blank = blank_draft(api, options, headers)?;
    let key = match (idempotency_key(headers)?, key) {
        (Some(_), Some(_)) => {
            return Err(Error::bad_request("put `Idempotency-Key` on the batch or its parts, not both"));
        }
        (own, from_batch) => own.map(<[u8]>::to_vec).or(from_batch),
    };
    let (mut chunks, mut len) = (Vec::new(), 0);
    while let Some(chunk) = part.chunk().await? {
        len += chunk.len();
        if len > MAX_BODY {
            return Err(too_large(MAX_BODY));
        }
        chunks.push(chunk);
    }
    Ok(fill(blank, key.as_deref(), chunks.concat()))
}

/// All that can be checked before the body is read.
fn blank_draft(api: &Api, options: Options, headers: &HeaderMap) -> Result<Draft> {
    let name = options.to.ok_or_else(|| Error::bad_request("name the recipient, as in `?to=NAME`"))?;
    let to = params::recipient(api, &name)?;
    let deadline = options.deadline_s.map_or(DEFAULT_DEADLINE, |seconds| seconds.0);
    if deadline.is_zero() || deadline > LONGEST_DEADLINE {
        return Err(Error::bad_request("`deadline_s` must be over 0, and at most 10 years"));
    }
    let filename = options.filename.filter(|name| !name.is_empty());
    let envelope = Envelope { filename, content_type: text(headers, header::CONTENT_TYPE.as_str())? };
    envelope.validate().map_err(|error| Error::bad_request(error.to_string()))?;
    Ok(Draft { to, content: Content { envelope, body: Default::default() }, deadline, retry: None })
}

fn fill(mut draft: Draft, key: Option<&[u8]>, body: Vec<u8>) -> Draft {
    draft.retry = key.map(|key| RetryKey::new(key, &body));
    draft.content.body = body.into();
    draft
}

async fn accept(api: &Api, drafts: Vec<Draft>, memory: OwnedSemaphorePermit) -> Result<Vec<Receipt>> {
    let admissions =
        api.office.accept(drafts, memory).await?.map_err(|refusal| Error::refused(refusal, &api.office))?;
    let mut receipts = Vec::with_capacity(admissions.len());
    for admission in admissions {
        let (id, state) = match admission {
            Admission::New(outgoing) => (outgoing.id, State::Waiting),
            Admission::Repeat(id) => (id, messages::view(api, id).await?.state),
        };
        receipts.push(Receipt { id: id.to_string(), state });
    }
    Ok(receipts)
}

fn text(headers: &HeaderMap, name: &str) -> Result<Option<String>> {
    let value = headers.get(name).map(|value| String::from_utf8(value.as_bytes().to_vec()));
    value.transpose().map_err(|_| Error::bad_request(format!("the header `{name}` is not UTF-8")))
}

fn seconds(text: &str) -> Result<Seconds> {
    let seconds = text.parse::<f64>().ok().and_then(|seconds| Seconds::try_from(seconds).ok());
    seconds.ok_or_else(|| Error::bad_request("`Deadline-S` must be a number of seconds"))
}

fn idempotency_key(headers: &HeaderMap) -> Result<Option<&[u8]>> {
    match headers.get(IDEMPOTENCY_KEY).map(|key| key.as_bytes()) {
        Some(key) if key.is_empty() || key.len() > MAX_KEY_LEN => {
            Err(Error::bad_request(format!("`Idempotency-Key` must have 1 to {MAX_KEY_LEN} bytes")))
        }
        key => Ok(key),
    }
}

fn boundary(headers: &HeaderMap) -> Result<String> {
    text(headers, header::CONTENT_TYPE.as_str())?
        .and_then(|text| text.parse::<mime::Mime>().ok())
        .filter(|media_type| media_type.type_() == mime::MULTIPART)
        .and_then(|media_type| Some(media_type.get_param(mime::BOUNDARY)?.to_string()))
        .ok_or_else(|| Error::bad_request("a batch needs `Content-Type: multipart/form-data; boundary=...`"))
}

impl From<multer::Error> for Error {
    fn from(error: multer::Error) -> Self {
        match error {
            multer::Error::StreamReadFailed(cause) => {
                cause.downcast().map_or_else(|cause| Self::bad_request(cause.to_string()), |own| *own)
            }
            error => Self::bad_request(format!("the batch is not well-formed multipart: {error}")),
        }
    }
}
