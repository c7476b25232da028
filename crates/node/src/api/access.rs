//! Whose request this is, and what it may do.

use super::connections::{Connection, Holder};
use super::error::{Error, Result};
use super::fellows::catch_up;
use super::proof::{self, CONNECTION_HEADER, PROOF_HEADER};
use super::tokens::{Digest, Scope};
use super::types::{Code, DEFAULT_CHANNEL, Right};
use super::{Api, App};
use axum::Extension;
use axum::body::HttpBody;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone)]
pub struct Access {
    /// `None` for the file `token`, which has all rights.
    scoped: Option<Arc<(String, Scope)>>,
    digest: Digest,
}

impl Access {
    fn of(api: &Api, token: &str) -> Result<Self> {
        let digest = Digest::of(token);
        if digest.matches(&api.own_token) {
            return Ok(Self { scoped: None, digest });
        }
        Self::of_scoped(api, token.split_once('.').map_or("", |(name, _)| name), digest)
    }

    fn of_scoped(api: &Api, name: &str, digest: Digest) -> Result<Self> {
        let found = api.find_token(name).map_err(|error| {
            tracing::error!(error = format!("{error:#}"), "cannot check a token");
            Error::new(Code::Internal, "this office cannot read that token's file: its log says why")
        })?;
        let (_, scope) = found.filter(|(stored, _)| stored.matches(&digest)).ok_or_else(unauthorized)?;
        Ok(Self { scoped: Some(Arc::new((name.to_owned(), scope))), digest })
    }

    /// For a request that has waited, since its token may have been revoked meanwhile.
    pub fn confirm(&self, api: &Api) -> Result<()> {
        self.name().map_or(Ok(()), |name| Self::of_scoped(api, name, self.digest).map(drop))
    }

    pub fn name(&self) -> Option<&str> {
        self.scoped.as_deref().map(|(name, _)| name.as_str())
    }

    pub fn can(&self, right: Right) -> bool {
        self.scoped.as_deref().is_none_or(|(_, scope)| scope.can.contains(&right))
    }

    pub fn require(&self, right: Right) -> Result<()> {
        self.can(right).then_some(()).ok_or_else(|| forbidden(format!("this needs a token that can `{right}`")))
    }

    /// `None` for all.
    pub fn channels(&self) -> Option<&BTreeSet<String>> {
        self.scoped.as_deref().and_then(|(_, scope)| scope.channels.as_ref())
    }

    /// `None` is the default channel.
    pub fn allows(&self, channel: Option<&str>) -> bool {
        self.channels().is_none_or(|channels| channels.contains(channel.unwrap_or(DEFAULT_CHANNEL)))
    }

    /// The refusal does not name `channel`, which may be that of another's message.
    pub fn require_channel(&self, channel: Option<&str>) -> Result<()> {
        let refusal = || {
            forbidden(format!(
                "this token opens only the channels {:?}",
                self.channels().into_iter().flatten().collect::<Vec<_>>()
            ))
        };
        self.allows(channel).then_some(()).ok_or_else(refusal)
    }

    pub fn require_all_channels(&self) -> Result<()> {
        let refusal = || forbidden("this covers every channel, and this token opens only some");
        self.channels().is_none().then_some(()).ok_or_else(refusal)
    }

    /// An idempotency key that no other token can give. No header holds a zero byte, so no client's key starts with one.
    pub fn own_key(&self, key: &[u8]) -> Vec<u8> {
        self.name().map_or_else(|| key.to_vec(), |name| [b"\0", name.as_bytes(), b"\0", key].concat())
    }
}

impl<S: Sync> FromRequestParts<S> for Access {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        parts.extensions.get().cloned().ok_or_else(unauthorized)
    }
}

fn forbidden(message: impl Into<String>) -> Error {
    Error::new(Code::Forbidden, message)
}

fn unauthorized() -> Error {
    let advice = "send `Authorization: Bearer TOKEN`, with the file `token` in this office's folder, \
        or with a token from `splitmesh token create` that has not been revoked";
    Error::new(Code::Unauthorized, advice)
}

/// Demands a token, and sees that no answer is ever run, framed or cached by a browser.
pub async fn guard(api: App, connection: Option<Extension<Connection>>, mut request: Request, next: Next) -> Response {
    let has_body = !request.body().is_end_stream();
    let (token, need) = (bearer(&request).unwrap_or_default().to_owned(), need(&request));
    let mut response = match admit(&api, &token, need).await {
        Ok(access) => {
            connection
                .iter()
                .for_each(|connection| connection.belongs_to(Holder::Token(access.name().map(str::to_owned))));
            request.extensions_mut().insert(access);
            next.run(request).await
        }
        Err(error) => error.into_response(),
    };
    // An error may leave the body unread, and then the connection cannot carry another request.
    let must_close = has_body && !response.status().is_success();
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("default-src 'none'; sandbox"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    if must_close {
        headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// A member may be behind the others, on the mail and on which tokens there are.
async fn admit(api: &Api, token: &str, need: Need) -> Result<Access> {
    let is_own = Digest::of(token).matches(&api.own_token);
    if !is_own && !token.contains('.') {
        return Err(unauthorized());
    }
    match need {
        Need::Latest => catch_up(api).await?,
        Need::Tokens | Need::Nothing if is_own => {}
        Need::Tokens => catch_up(api).await?,
        Need::Nothing if api.office.is_in_view() => drop(catch_up(api).await),
        Need::Nothing => {}
    }
    Access::of(api, token)
}

/// What a member must have of the log to answer a request.
#[derive(Clone, Copy)]
enum Need {
    Latest,
    /// It only writes, and the log orders that.
    Tokens,
    /// It is about this member, and matters most while that is cut off.
    Nothing,
}

fn need(request: &Request) -> Need {
    match (request.method().as_str(), request.uri().path()) {
        (_, "/v1/status" | "/metrics" | "/v1/members") => Need::Nothing,
        ("POST", "/v1/messages" | "/v1/batch" | "/v1/collect") => Need::Tokens,
        ("DELETE", path) if path.starts_with("/v1/inbox/") => Need::Tokens,
        _ => Need::Latest,
    }
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

#[derive(Deserialize)]
pub struct Challenge {
    challenge: String,
    /// A scoped token's name.
    token: Option<String>,
}

/// With a challenge, the answer proves that this is the office.
pub async fn health(
    api: App,
    connection: Extension<Connection>,
    query: std::result::Result<Query<Challenge>, QueryRejection>,
) -> impl IntoResponse {
    let headers = query.ok().map(|Query(Challenge { challenge, token })| {
        let scoped = token.and_then(|name| api.find_token(&name).ok().flatten());
        let digest = scoped.map_or(api.own_token, |(digest, _)| digest);
        let ends = proof::describe_connection(connection.client, connection.office);
        [(PROOF_HEADER, proof::answer(&digest, &challenge, &ends)), (CONNECTION_HEADER, ends)]
    });
    if api.office.is_in_view() && api.group().is_none_or(|group| group.why_not().is_none()) {
        (StatusCode::OK, headers, "ok\n").into_response()
    } else {
        (headers, super::fellows::not_serving(&api)).into_response()
    }
}
