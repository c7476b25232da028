//! What the staff page uses in place of a token, since a browser may write anything that it stores to disk.
//!
//! A credential reads `page~START~END~SESSION~OWNER.MAC`. The MAC needs the digest of the token that it stands for, so it
//! holds at every member and over a restart, and ends with that token. It also needs the file `token`, so that no copy
//! of the store is enough to make one. The office records only the sessions that have been signed out.

use super::tokens::{Digest, Token, Tokens, sign_outs_document};
use super::{Access, in_force, unchecked};
use crate::App;
use crate::error::{Error, Result};
use crate::mail::letter::now_ms;
use crate::members::peers::Forwarded;
use crate::types::Code;
use axum::Json;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use serde::{Deserialize, Serialize};
use splitmesh_node::runtime::Precondition;
use std::fmt;

/// Of the credential that the browser stores, in seconds.
const STORED_LIFE: u64 = 5 * 60;
/// Of the one that the page holds only in memory, to outlast an outage.
const RENEWAL_LIFE: u64 = 7 * 24 * 3600;

/// Of one token. One more ends all its sessions, which keeps the record small.
const MOST_SIGN_OUTS: usize = 1000;

#[derive(Clone, Copy)]
pub struct Span {
    /// The seconds of the office's clock in which a credential holds. It has a start, since a clock can be set back.
    start: u64,
    end: u64,
    /// Random, and the same in each renewal.
    session: u64,
}

/// A token's sessions that have been signed out.
#[derive(Default, Serialize, Deserialize)]
struct SignOuts {
    /// Part of each MAC.
    round: u64,
    /// Each with when.
    sessions: Vec<(u64, u64)>,
}

impl SignOuts {
    fn parse(stored: Option<&[u8]>) -> anyhow::Result<Self> {
        Ok(stored.map(serde_json::from_slice).transpose()?.unwrap_or_default())
    }

    fn of(tokens: &Tokens, owner: Option<&str>) -> anyhow::Result<Self> {
        Self::parse(tokens.sign_outs(owner)?.as_deref())
    }

    fn add(&mut self, session: u64, now: u64) {
        self.sessions.retain(|(_, at)| now <= at + 2 * RENEWAL_LIFE);
        self.sessions.push((session, now));
        if self.sessions.len() > MOST_SIGN_OUTS {
            *self = Self { round: self.round + 1, sessions: Vec::new() };
        }
    }
}

/// What a credential says of itself.
struct Claim<'a> {
    span: Span,
    /// As in [`Access::owner`].
    owner: Option<&'a str>,
}

impl fmt::Display for Claim<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Span { start, end, session } = self.span;
        write!(out, "page~{start}~{end}~{session}~{}", self.owner.unwrap_or_default())
    }
}

impl<'a> Claim<'a> {
    fn parse(text: &'a str) -> Option<Self> {
        let ["page", start, end, session, owner] = Vec::from_iter(text.splitn(6, '~'))[..] else { return None };
        let span = Span { start: start.parse().ok()?, end: end.parse().ok()?, session: session.parse().ok()? };
        Some(Self { span, owner: Some(owner).filter(|owner| !owner.is_empty()) })
    }

    fn credential(&self, tokens: &Tokens) -> anyhow::Result<String> {
        // A token that is resumed has another term, so its earlier credentials stay ended.
        let token = self.owner.map(|owner| tokens.of_owner(owner)).transpose()?.flatten();
        let round = SignOuts::of(tokens, self.owner)?.round;
        let purpose = format!("{self}~{round}~{}", token.map(|token| token.term).unwrap_or_default());
        Ok(format!("{self}.{}", derive(tokens, self.owner, &purpose)?))
    }
}

/// For the fuzzer: what the office would sign for `text`, if that is the start of a credential.
pub fn claim_in_credential(text: &str) -> Option<String> {
    Claim::parse(text).map(|claim| claim.to_string())
}

/// A secret for one purpose, which only the office can work out.
fn derive(tokens: &Tokens, owner: Option<&str>, purpose: &str) -> anyhow::Result<String> {
    let mut hasher = blake3::Hasher::new_derive_key("splitmesh 2027 session of the staff page");
    hasher.update(&tokens.proof_key(None)?.0).update(&tokens.proof_key(owner)?.0).update(purpose.as_bytes());
    Ok(hasher.finalize().to_string())
}

/// The span of a true credential, and its token unless that is the file `token`. `None` for anything else.
///
/// A member that passes a request on has checked its MAC, and members' files `token` need not agree.
pub(super) fn open(tokens: &Tokens, secret: &str, is_forwarded: bool) -> Result<Option<(Span, Option<Token>)>> {
    let Some(claim) = secret.rsplit_once('.').and_then(|(claim, _)| Claim::parse(claim)) else { return Ok(None) };
    if !is_forwarded && !Digest::of(secret).matches(&Digest::of(&claim.credential(tokens).map_err(unchecked)?)) {
        return Ok(None);
    }
    if SignOuts::of(tokens, claim.owner).map_err(unchecked)?.sessions.iter().any(|(it, _)| *it == claim.span.session) {
        return Err(Error::new(Code::Unauthorized, "this session of the staff page is over: give the token again"));
    }
    let token = claim.owner.map(|owner| in_force(tokens.of_owner(owner)));
    Ok(Some((claim.span, token.transpose()?)))
}

/// As [`Tokens::proof_key`], where `name` may also be a credential up to its last dot.
pub fn proof_key(tokens: &Tokens, name: Option<&str>) -> anyhow::Result<Digest> {
    match name.and_then(Claim::parse) {
        Some(claim) => Ok(Digest::of(&claim.credential(tokens)?)),
        None => tokens.proof_key(name),
    }
}

/// Refuses a credential that has lapsed, or that asks for more than the page does, such as a token or a backup.
pub async fn confine(access: Access, request: Request) -> Result<Request> {
    let Some(Span { start, end, .. }) = access.session else { return Ok(request) };
    // The member that passed it on has judged it, and members' clocks need not agree.
    if request.extensions().get::<Forwarded>().is_none() && !(start..=end).contains(&(now_ms() / 1000)) {
        return Err(Error::new(Code::Unauthorized, "this session of the staff page has lapsed: give the token again"));
    }
    let is_the_pages = match request.uri().path().split('/').nth(2) {
        Some("session" | "token" | "offices" | "fleet" | "mail") => true,
        Some("inbox") => request.method() == Method::GET,
        _ => false,
    };
    is_the_pages.then_some(request).ok_or_else(|| Error::new(Code::Forbidden, "this needs the token itself"))
}

#[derive(Serialize)]
pub struct Session {
    credential: String,
    renewal: String,
    /// Tells one token's leavings in a tab from another's, and does not name her.
    writer: String,
    /// Encrypts what the office does not have yet. It is the same in each session of a token.
    key: String,
}

/// Trades a token for a session, or renews one.
pub async fn begin(api: App, access: Access) -> Result<Json<Session>> {
    let (tokens, owner, now) = (&api.tokens, access.owner(), now_ms() / 1000);
    let session = match access.session {
        Some(span) => span.session,
        None => u64::from_le_bytes(splitmesh_store::random().map_err(|error| unchecked(error.into()))?),
    };
    let lasting = |life| {
        let span = Span { start: now.saturating_sub(life), end: now + life, session };
        Claim { span, owner }.credential(tokens).map_err(unchecked)
    };
    Ok(Json(Session {
        credential: lasting(STORED_LIFE)?,
        renewal: lasting(RENEWAL_LIFE)?,
        writer: derive(tokens, owner, "writer").map_err(unchecked)?,
        key: derive(tokens, owner, "key").map_err(unchecked)?,
    }))
}

/// Ends the session, and so every copy of its credentials.
pub async fn end(api: App, access: Access) -> Result<StatusCode> {
    let span = access.session.ok_or_else(|| Error::bad_request("a token is no session: revoke it to end it"))?;
    let document = sign_outs_document(access.owner());
    loop {
        let stored = api.tokens.sign_outs(access.owner()).map_err(unchecked)?;
        let mut sign_outs = SignOuts::parse(stored.as_deref()).map_err(unchecked)?;
        sign_outs.add(span.session, now_ms() / 1000);
        let edit = (document.clone(), Some(serde_json::to_vec(&sign_outs).expect("plain data always encodes")));
        if api.office.note_provided([Precondition::new(document.clone(), stored.as_deref())], vec![edit]).await? {
            return Ok(StatusCode::NO_CONTENT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sign_out_is_forgotten_only_once_its_credentials_have_lapsed_or_all_have_ended() {
        let mut record = SignOuts::default();
        (0..MOST_SIGN_OUTS as u64).for_each(|session| record.add(session, session.min(1)));
        record.add(u64::MAX, 2 * RENEWAL_LIFE + 1);
        assert_eq!((record.round, record.sessions.len(), record.sessions[0].0), (0, MOST_SIGN_OUTS, 1));
        record.add(0, 2 * RENEWAL_LIFE + 1);
        assert_eq!((record.round, record.sessions.len()), (1, 0));
    }
}
