//! Extractors whose refusals are JSON like every other error.

use crate::Api;
use crate::access::Access;
use crate::access::tokens::Way;
use crate::error::{Error, Result};
use crate::types::{Code, DEFAULT_CHANNEL, Ids, check_channel};
use axum::body::Body;
use axum::extract::{self, FromRequestParts};
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{NameError, OfficeId};
use std::time::Duration;
use tokio::time::Instant;

const LONGEST_WAIT: Duration = Duration::from_secs(3600);
const LONGEST_ID_LIST: usize = 1 << 20;

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        // The extractor would put U+FFFD in place of such bytes.
        if percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8().is_err() {
            return Err(Error::bad_request("the query is not UTF-8"));
        }
        let query = extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|refusal| Error::bad_request(refusal.body_text()))
    }
}

/// For a request that takes no parameters.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoQuery {}

/// The variable parts of the path.
pub struct Named<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Named<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        extract::Path::from_request_parts(parts, state)
            .await
            .map(|path| Self(path.0))
            .map_err(|_| Error::new(Code::UnknownMessage, "the path names nothing here"))
    }
}

/// The message that the path names.
pub struct Id(pub MessageId);

impl<S: Send + Sync> FromRequestParts<S> for Id {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let text = extract::Path::<String>::from_request_parts(parts, state).await.ok();
        let id = text.and_then(|text| text.parse().ok());
        id.map(Self).ok_or_else(|| Error::new(Code::UnknownMessage, "that is not a message id"))
    }
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Seconds(pub Duration);

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> std::result::Result<Self, Self::Error> {
        Duration::try_from_secs_f64(seconds).map(Self).map_err(|_| "expected a number of seconds, 0 or more")
    }
}

impl Seconds {
    /// When a long poll that starts now gives up.
    pub fn end_of_wait(self) -> Instant {
        Instant::now() + self.0.min(LONGEST_WAIT)
    }
}

/// The messages that a request's body names.
pub async fn ids(api: &Api, body: Body) -> Result<Vec<MessageId>> {
    parse_ids(&with_ids::<Ids>(api, body).await?.ids)
}

pub async fn with_ids<T: serde::de::DeserializeOwned>(api: &Api, body: Body) -> Result<T> {
    let (json, _memory) = api.uploads.read(body, LONGEST_ID_LIST).await?;
    serde_json::from_slice(&json)
        .map_err(|error| Error::bad_request(format!("expected {{\"ids\": [ID, ...]}}: {error}")))
}

pub fn parse_ids(ids: &[String]) -> Result<Vec<MessageId>> {
    let parse = |id: &String| id.parse().map_err(|_| Error::bad_request(format!("{id:?} is not a message id")));
    ids.iter().map(parse).collect()
}

pub fn office(api: &Api, name: &str) -> Result<OfficeId> {
    api.office.roster().find_office(name).map_err(|error| match error {
        NameError::Unknown { .. } => Error::new(Code::UnknownRecipient, error.to_string()),
        NameError::Ambiguous { .. } => Error::new(Code::AmbiguousRecipient, error.to_string()),
    })
}

/// As the store and the envelope have it: `None` is the default channel.
pub type Channel = Option<String>;

pub fn channel(name: String) -> Result<Channel> {
    check_channel(&name).map_err(Error::bad_request)?;
    Ok(Some(name).filter(|name| name != DEFAULT_CHANNEL))
}

pub fn channel_name(channel: &Channel) -> String {
    channel.as_deref().unwrap_or(DEFAULT_CHANNEL).to_owned()
}

/// The channels that a list covers: the one asked for, or else those of the token. `None` for all.
pub fn channels(access: &Access, way: Way, asked: Option<String>) -> Result<Option<Vec<Channel>>> {
    let Some(asked) = asked.map(channel).transpose()? else {
        return access.channels(way).map(|names| names.iter().cloned().map(channel).collect()).transpose();
    };
    access.require_channel(way, asked.as_deref())?;
    Ok(Some(vec![asked]))
}
