//! Whose request this is, and what it may do.
//!
//! The `guard` holds each request against the `tokens`. A `proof` goes the other way: it shows a client the office.
//! A `session` stands for a token in a browser.

pub mod guard;
pub mod proof;
pub mod session;
pub mod tokens;

use crate::error::{Error, Result};
use crate::types::{Code, DEFAULT_CHANNEL, Right};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use splitmesh_node::runtime::Precondition;
use splitmesh_protocol::store::{Account, Author, Payer};
use splitmesh_store::SentRow;
use std::collections::BTreeSet;
use std::sync::Arc;
use tokens::{Scope, Token, Tokens, Way, name_of};

#[derive(Clone)]
pub struct Access {
    /// `None` for the file `token`, which has all rights.
    scoped: Option<Arc<Token>>,
    tokens: Arc<Tokens>,
    /// `None` if the request has the token itself.
    session: Option<session::Span>,
}

impl Access {
    pub fn of(tokens: &Arc<Tokens>, secret: &str, is_forwarded: bool) -> Result<Self> {
        let (session, scoped) = if tokens.is_own(secret) {
            (None, None)
        } else if let Some((span, scoped)) = session::open(tokens, secret, is_forwarded)? {
            (Some(span), scoped)
        } else {
            (None, Some(in_force(tokens.find(secret))?))
        };
        Ok(Self { scoped: scoped.map(Arc::new), tokens: tokens.clone(), session })
    }

    /// Fails if the token has been revoked or suspended since the request began.
    pub fn confirm(&self) -> Result<()> {
        self.scoped.iter().try_for_each(|token| in_force(self.tokens.find_again(token)).map(drop))
    }

    pub fn permit(&self) -> Result<Option<Precondition>> {
        self.confirm().map(|()| self.scoped.as_deref().map(Token::is_unchanged))
    }

    pub fn name(&self) -> Option<&str> {
        self.scoped.as_ref().map(|token| &*token.name)
    }

    /// What the token's drafts, files and leases are filed under. A later token of its name has another.
    pub fn owner(&self) -> Option<&str> {
        self.scoped.as_ref().map(|token| &*token.owner)
    }

    pub fn payer(&self) -> Payer {
        self.scoped.as_deref().map(payer_for).unwrap_or_default()
    }

    /// Those whose sent mail it may see and cancel. `None` for all.
    ///
    /// The second is that of the token's mail from before format 6, whose account did not show its name.
    pub fn authors(&self) -> Option<[Author; 2]> {
        self.owner().map(|owner| [account_of(owner).author(), Account(hash(owner) | 1 << 63).author()])
    }

    pub fn has_sent(&self, row: &SentRow) -> bool {
        self.authors().is_none_or(|authors| authors.contains(&row.author))
    }

    fn scope(&self) -> Option<&Scope> {
        self.scoped.as_ref().map(|token| &token.scope)
    }

    pub fn can(&self, right: Right) -> bool {
        self.scope().is_none_or(|scope| scope.can.contains(&right))
    }

    pub fn require(&self, right: Right) -> Result<()> {
        self.can(right).then_some(()).ok_or_else(|| forbidden(format!("this needs a token that can `{right}`")))
    }

    /// `None` for all.
    pub fn channels(&self, way: Way) -> Option<Vec<String>> {
        Some(BTreeSet::from_iter(self.scope()?.channels_to(way)?).into_iter().map(str::to_owned).collect())
    }

    /// `None` is the default channel.
    pub fn allows(&self, way: Way, channel: Option<&str>) -> bool {
        self.scope().is_none_or(|scope| scope.opens(way, channel.unwrap_or(DEFAULT_CHANNEL)))
    }

    /// Whether this is a personal link that would not get an answer on `channel`.
    pub fn is_person_outside(&self, channel: &str) -> bool {
        self.scoped.as_ref().is_some_and(|token| token.is_personal()) && !self.allows(Way::Read, Some(channel))
    }

    pub fn require_channel(&self, way: Way, channel: Option<&str>) -> Result<()> {
        let verb = match way {
            Way::Send => "sends only on",
            Way::Read => "reads only",
        };
        let refusal =
            || forbidden(format!("this token {verb} the channels {:?}", self.channels(way).unwrap_or_default()));
        self.allows(way, channel).then_some(()).ok_or_else(refusal)
    }

    pub fn require_all_channels(&self) -> Result<()> {
        self.require_all_channels_to(Way::Send).and(self.require_all_channels_to(Way::Read))
    }

    pub fn require_all_channels_to(&self, way: Way) -> Result<()> {
        let refusal = || forbidden("this covers every channel, and this token opens only some");
        self.channels(way).is_none().then_some(()).ok_or_else(refusal)
    }
}

pub fn payer_for(token: &Token) -> Payer {
    let limit_bytes = token.scope.outbox_mb.map(|mb| mb.min(1 << 40) << 20);
    Payer { account: account_of(&token.owner), limit_bytes, ..Payer::default() }
}

/// `owner` is as in [`Access::owner`].
pub fn account_of(owner: &str) -> Account {
    Account::of_token(hash(name_of(owner)), hash(owner))
}

fn hash(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("8 of 32"))
}

/// An idempotency key that only this holder, a token's name or owner, can give. No header holds a zero byte, so no client's key starts with one.
pub fn key_of(holder: Option<&str>, key: &[u8]) -> Vec<u8> {
    holder.map_or_else(|| key.to_vec(), |holder| [b"\0", holder.as_bytes(), b"\0", key].concat())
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

/// The cause is only logged, since whoever asks may be a stranger.
pub(crate) fn unchecked(error: anyhow::Error) -> Error {
    tracing::error!(error = format!("{error:#}"), "cannot check a token");
    let is_elsewhere = matches!(error.downcast_ref(), Some(splitmesh_store::Error::Unavailable(_)));
    let code = if is_elsewhere { Code::Busy } else { Code::Internal };
    Error::new(code, "the office cannot read its tokens just now: try again")
}

fn in_force(found: anyhow::Result<Option<Token>>) -> Result<Token> {
    let token = found.map_err(unchecked)?.ok_or_else(unauthorized)?;
    let advice = "this token is suspended, since the office may have lost a revocation: \
        its administrator ends that with `splitmesh token resume`";
    if token.is_suspended { Err(Error::new(Code::Unauthorized, advice)) } else { Ok(token) }
}

fn unauthorized() -> Error {
    let advice = "send `Authorization: Bearer TOKEN`, with the file `token` in this office's folder, \
        or with a token from `splitmesh token create` that has not been revoked";
    Error::new(Code::Unauthorized, advice)
}
