//! `/v1/uploads`: a send that can be resumed, by tus 1.0 with its extensions creation, expiration and termination.

use super::salts;
use super::send::{self, Addressed, Fingerprint, META_PREFIX, Options};
use super::staging::{self, PIECE};
use crate::access::{Access, guard};
use crate::error::{Error, Result};
use crate::http::params::{Named, NoQuery, Query};
use crate::http::upload::{self, Stretches};
use crate::inbox::leases;
use crate::office::Staged;
use crate::types::{Code, LARGEST_MESSAGE, Meta};
use crate::{Api, App};
use axum::Router;
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{from_extractor, map_request, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::MessageId;
use splitmesh_protocol::store::{self as store, Command, Content, Draft, Successor, Upload, UploadId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Piece, Salt, expand};
use splitmesh_store::{ResumableHasher, staged_name};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

const VERSION: &str = "1.0.0";
/// From its last `PATCH`.
const LIFE: Duration = Duration::from_secs(24 * 3600);

pub fn routes() -> Router<Arc<Api>> {
    let describe = async |response: Response| ([("tus-resumable", VERSION), ("tus-version", VERSION)], response);
    Router::new()
        .route("/v1/uploads", post(create).options(offer))
        .route("/v1/uploads/{id}", post(overridden).head(show).patch(extend).delete(terminate).options(offer))
        .route_layer(map_request(check_version))
        .route_layer(from_extractor::<Query<NoQuery>>())
        .route_layer(map_response(describe))
}

async fn check_version(request: axum::extract::Request) -> Result<axum::extract::Request> {
    let is_ours =
        request.method() == "OPTIONS" || request.headers().get("tus-resumable").is_some_and(|it| it == VERSION);
    is_ours.then_some(request).ok_or_else(|| Error::new(Code::UnsupportedVersion, "send `Tus-Resumable: 1.0.0`"))
}

async fn offer() -> impl IntoResponse {
    let extensions = [("tus-extension", "creation,expiration,termination")];
    (StatusCode::NO_CONTENT, extensions, [("tus-max-size", LARGEST_MESSAGE)])
}

/// What the store keeps for the end of the upload.
#[derive(Serialize, Deserialize)]
struct Label {
    metadata: String,
    /// With those that came as headers.
    meta: Meta,
    /// Its name may pass to another office meanwhile.
    to: OfficeId,
    key: Option<Vec<u8>>,
    /// For a repeat, in place of its bytes.
    compared: Option<ResumableHasher>,
    #[serde(deserialize_with = "store::added::or_default")]
    salt: Option<Salt>,
}

impl Label {
    fn encode(&self) -> bytes::Bytes {
        postcard::to_stdvec(self).expect("plain data always encodes").into()
    }
}

/// `Upload-Metadata` is `NAME BASE64`, with commas between.
fn options(metadata: &str) -> Result<Options> {
    let wrong = |cause: &dyn std::fmt::Display| Error::bad_request(format!("`Upload-Metadata`: {cause}"));
    let (mut query, mut fields) = (form_urlencoded::Serializer::new(String::new()), Vec::new());
    for pair in metadata.split(',').map(str::trim).filter(|pair| !pair.is_empty()) {
        let (name, value) = pair.split_once(' ').unwrap_or((pair, ""));
        let value = BASE64_STANDARD.decode(value).map_err(|error| wrong(&error))?;
        // That is what most tus clients call it.
        let name = if name == "filetype" { "content_type" } else { name };
        let value = String::from_utf8(value).map_err(|error| wrong(&error))?;
        match name.to_ascii_lowercase().strip_prefix(META_PREFIX) {
            Some(field) => fields.push((field.to_owned(), value)),
            None => _ = query.append_pair(name, &value),
        }
    }
    let meta = Meta::new(fields).map_err(|error| wrong(&error))?;
    Ok(Options { meta, ..serde_urlencoded::from_str(&query.finish()).map_err(|error| wrong(&error))? })
}

/// The subject that `Upload-Metadata` gives, or `None` if it is refused. For the fuzzer.
#[doc(hidden)]
pub fn subject_in_metadata(metadata: &str) -> Option<Option<String>> {
    options(metadata).ok().map(|options| options.subject)
}

fn number(headers: &HeaderMap, name: &str) -> Result<u64> {
    let number = send::text(headers, name)?.and_then(|text| text.parse().ok());
    number.ok_or_else(|| Error::bad_request(format!("`{name}` must be a number of bytes")))
}

async fn create(api: App, access: Access, headers: HeaderMap) -> Result<Response> {
    // Clients do not ask first, and each part would be sent as a message.
    if headers.contains_key("upload-concat") {
        return Err(Error::bad_request("uploads cannot be joined: turn parallel uploads off in the client"));
    }
    let len = upload::checked_len(number(&headers, "Upload-Length")?)?;
    let metadata = send::text(&headers, "Upload-Metadata")?.unwrap_or_default();
    let mut options = options(&metadata)?;
    options.meta = send::meta(&headers, options.meta)?;
    let Addressed { blank, key, .. } = Addressed::by(&api, &access, options, &headers).await?;
    let is_repeat = send::first_use(&api, key.as_deref()).await?.is_some();
    let compared = key.as_deref().filter(|_| is_repeat).map(ResumableHasher::new);
    let label = Label {
        metadata,
        meta: blank.content.envelope.meta.clone(),
        to: blank.to,
        key,
        compared,
        salt: Some(salts::random()?),
    };
    let id = staging::random_id()?;
    let drafts = [blank];
    let begin = || staging::begin(&api, id, Some(len), &drafts, is_repeat, LIFE, label.encode());
    match begin().await {
        Err(error) if lacks_room(&error) && end_earlier_tries(&api, &access, &label, (len, &drafts[0])).await? => {
            begin().await?
        }
        outcome => outcome?,
    }
    let message = if len == 0 { Some(finish(&api, &access, id, 0).await?) } else { None };
    let location = [(header::LOCATION, format!("/v1/uploads/{:032x}", id.0))];
    Ok((StatusCode::CREATED, location, expiry(), progress(0, message), ()).into_response())
}

fn lacks_room(error: &Error) -> bool {
    matches!(error.error, Code::OutboxFull | Code::DiskFull)
}

/// Ends the unfinished uploads under the same key, whose client may have forgotten them, if the new one then has room.
/// Says whether it has.
async fn end_earlier_tries(api: &Api, access: &Access, new: &Label, (len, draft): (u32, &Draft)) -> Result<bool> {
    let (ids, mut earlier) = (api.office.reader().upload_ids()?, Vec::new());
    for id in if new.key.is_some() { ids } else { Default::default() } {
        let upload = api.office.reader().upload(id)?;
        if upload.is_some_and(|it| it.accepted.is_none() && it.payer.account == access.payer().account)
            && label(api, id).await.is_ok_and(|earlier| earlier.key == new.key)
        {
            earlier.push(id);
        }
    }
    let successor =
        Successor { len, to: draft.to, priority: draft.content.envelope.priority, is_repeat: new.compared.is_some() };
    Ok(!earlier.is_empty() && api.office.apply(Command::MakeWayForUpload(earlier, successor)).await?.is_ok())
}

/// Another token's upload is as unknown as one that never was.
fn open(api: &Api, access: &Access, name: &str) -> Result<(UploadId, Upload, u32)> {
    let id = u128::from_str_radix(name, 16).map(UploadId).map_err(|_| unknown())?;
    let upload = api.office.reader().upload(id)?.filter(|it| it.payer.account == access.payer().account);
    upload
        .filter(|it| leases::now(api) < it.expires_at)
        .and_then(|upload| upload.len.map(|len| (id, upload, len)))
        .ok_or_else(unknown)
}

fn unknown() -> Error {
    Error::new(Code::UnknownUpload, "that upload has expired or been ended")
}

/// A client takes a full offset for success, so the last byte counts only once the message has been accepted.
fn offset(upload: &Upload, len: u32) -> u32 {
    if upload.accepted.is_some() { len } else { upload.stored.min(len.saturating_sub(1)) }
}

fn progress(offset: u32, message: Option<MessageId>) -> HeaderMap {
    let id = message.map(|id| ("message-id", id.to_string().try_into().expect("an id is ASCII")));
    let pairs = [("upload-offset", offset.into())].into_iter().chain(id);
    pairs.map(|(name, value)| (header::HeaderName::from_static(name), value)).collect()
}

fn expiry() -> [(&'static str, String); 1] {
    [("upload-expires", httpdate::fmt_http_date(SystemTime::now() + LIFE))]
}

/// A damaged upload is ended, since its client still has the file and then begins anew.
async fn stored(api: &Api, id: UploadId, what: store::Staged) -> Result<Vec<u8>> {
    match api.office.document(&staged_name(id, what)).await {
        Err(error) if error.is_damage() => end(api, id).await.and(Err(unknown())),
        read => read?.ok_or_else(unknown),
    }
}

async fn end(api: &Api, id: UploadId) -> Result<()> {
    api.office.apply(Command::TerminateUpload(id)).await?.map_err(|failure| Error::refused(failure, &api.office))
}

async fn label(api: &Api, id: UploadId) -> Result<Label> {
    postcard::from_bytes(&stored(api, id, store::Staged::Label).await?).map_err(|_| unknown())
}

async fn show(api: App, access: Access, Named(name): Named<String>) -> Result<Response> {
    // The label goes at the acceptance, so the row is read again after it.
    let label = label(&api, open(&api, &access, &name)?.0).await;
    let (_, upload, len) = open(&api, &access, &name)?;
    let metadata = if upload.accepted.is_some() { None } else { Some(label?.metadata) };
    // tus allows no empty one.
    let metadata = metadata.filter(|pairs| !pairs.is_empty()).map(|pairs| [("upload-metadata", pairs)]);
    Ok(([("upload-length", len.to_string())], metadata, progress(offset(&upload, len), upload.accepted), ())
        .into_response())
}

async fn extend(
    api: App,
    access: Access,
    Named(name): Named<String>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response> {
    let (id, upload, len) = open(&api, &access, &name)?;
    // Generators of clients know only the second.
    let types = ["application/offset+octet-stream", "application/octet-stream"];
    if !types.iter().any(|known| headers.get(header::CONTENT_TYPE).is_some_and(|given| given == known)) {
        return Err(Error::new(Code::UnsupportedEncoding, "send `Content-Type: application/offset+octet-stream`"));
    }
    let at = offset(&upload, len);
    if number(&headers, "Upload-Offset")? != u64::from(at) {
        return Err(Error::new(Code::WrongOffset, format!("the upload goes on at byte {at}")));
    }
    let body = Stretches::of(body, (len - at) as usize)?;
    // It goes on if the client goes away, so that what has come is kept.
    let work = async move {
        let (at, message) = match advance(&api, &access, (id, upload, len), body).await {
            // Another try may have been accepted meanwhile, which erases what was staged.
            Err(error) if error.error == Code::UnknownUpload => {
                // Otherwise it can never end, and its client begins anew only once `HEAD` is refused too.
                let _ = end(&api, id).await;
                (len, Some(open(&api, &access, &name)?.1.accepted.ok_or(error)?))
            }
            outcome => outcome?,
        };
        Ok((StatusCode::NO_CONTENT, expiry(), progress(at, message), ()).into_response())
    };
    tokio::spawn(guard::for_same_caller(work)).await?
}

/// Gives the new offset, and the message once there is one.
async fn advance(
    api: &Api,
    access: &Access,
    (id, upload, len): (UploadId, Upload, u32),
    body: Stretches,
) -> Result<(u32, Option<MessageId>)> {
    let mut at = offset(&upload, len);
    if upload.stored < len && upload.accepted.is_none() {
        at = if upload.is_repeat { compare(api, id, at, body).await? } else { take_in(api, id, at..len, body).await? };
    } else {
        // The store has these bytes.
        body.pass(|bytes| at += bytes.len() as u32).await?;
    }
    // Any `PATCH` renews it, also one that adds nothing.
    if at <= upload.stored && upload.accepted.is_none() {
        staging::stage(api, id, upload.stored, Content::of_bytes(Vec::new()), ()).await?;
    }
    match upload.accepted {
        None if at == len => Ok((at, Some(finish(api, access, id, len).await?))),
        accepted => Ok((at, accepted)),
    }
}

/// Gives the offset at which the body has ended.
async fn take_in(api: &Api, id: UploadId, rest: Range<u32>, mut body: Stretches) -> Result<u32> {
    let Label { metadata, salt, .. } = label(api, id).await?;
    let (mut at, compress) = (rest.start, options(&metadata)?.compress);
    while !body.has_ended()? {
        let (number, begun) = (at / PIECE as u32, at as usize % PIECE);
        let (more, memory) = body.next(&api.uploads, PIECE - begun, begun).await?;
        if more.is_empty() {
            continue;
        }
        let piece = match begun {
            0 => more,
            _ => [stored(api, id, store::Staged::Piece(number as u16)).await?, more].concat(),
        };
        let end = number * PIECE as u32 + piece.len() as u32;
        let is_whole = piece.len() == PIECE || end == rest.end;
        let piece = send::compressed_if(compress && is_whole, Content::of_bytes(piece)).await?;
        staging::stage(api, id, at, salts::salted_piece(piece, salt).await?, memory).await?;
        at = end;
    }
    Ok(at)
}

/// The same for a repeat.
async fn compare(api: &Api, id: UploadId, at: u32, body: Stretches) -> Result<u32> {
    let (mut label, mut end) = (label(api, id).await?, at);
    let hasher = label.compared.as_mut().ok_or_else(unknown)?;
    let hash = |bytes: &[u8]| {
        hasher.update(bytes);
        end += bytes.len() as u32;
    };
    let outcome = body.pass(hash).await;
    staging::pass_over(api, id, at..end, label.encode()).await.and(outcome).map(|()| end)
}

async fn finish(api: &Api, access: &Access, id: UploadId, len: u32) -> Result<MessageId> {
    let Label { metadata, meta, to, key, compared, salt } = label(api, id).await?;
    let options = Options { meta, ..options(&metadata)? };
    let (name, mut fingerprint) = (options.to.clone().unwrap_or_default(), Fingerprint::under(key.as_deref()));
    for number in (0..len.div_ceil(PIECE as u32)).filter(|_| key.is_some() && compared.is_none()) {
        let _memory = api.uploads.reserve(PIECE).await?;
        let piece = stored(api, id, store::Staged::Piece(number as u16)).await?;
        // Only one that is compressed is shorter than its place in the file.
        let own_len = Piece { index: number as u16, file_len: len }.body_len();
        fingerprint.update(&expand(&piece, own_len).unwrap_or(piece));
        tokio::task::yield_now().await;
    }
    let of_body = compared.map(ResumableHasher::finish).or(fingerprint.finish());
    let draft =
        Addressed { compress: options.compress, blank: send::blank_draft_for(api, to, access, options)?, name, key }
            .draft(of_body);
    Ok(send::admit(api, vec![draft], Some(Staged { upload: id, len, salt }), ()).await?[0].id())
}

async fn terminate(api: App, access: Access, Named(name): Named<String>) -> Result<Response> {
    let (id, ..) = open(&api, &access, &name)?;
    end(&api, id).await?;
    Ok(StatusCode::NO_CONTENT.into_response())
}

/// For clients that cannot choose their method.
async fn overridden(api: App, access: Access, name: Named<String>, headers: HeaderMap, body: Body) -> Result<Response> {
    match send::text(&headers, "X-HTTP-Method-Override")?.as_deref() {
        Some("HEAD") => show(api, access, name).await,
        Some("PATCH") => extend(api, access, name, headers, body).await,
        Some("DELETE") => terminate(api, access, name).await,
        _ => Err(Error::new(Code::MethodNotAllowed, "an upload takes HEAD, PATCH and DELETE")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metadata_gives_each_text_as_it_is_and_no_text_panics() {
        let mut random = fastrand::Rng::with_seed(1);
        let bits = ["to", "subject", "deadline_s", " ", ",", "=", "&", "%", "+", "é", "YQ==", "/w==", "MWUzMA==", "\0"];
        for _ in 0..20_000 {
            let text: String = (0..random.usize(..8)).map(|_| bits[random.usize(..bits.len())]).collect();
            let _ = options(&text);
            let Options { subject, to, .. } = options(&format!("subject {}", BASE64_STANDARD.encode(&text))).unwrap();
            assert_eq!((subject, to), (Some(text), None));
        }
    }
}
