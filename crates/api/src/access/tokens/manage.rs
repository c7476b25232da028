//! `/v1/tokens`, and what a running office does about its tokens unasked.

use super::changes::{Change, internal};
use super::{Scope, Suspension, Token, Tokens};
use crate::access::Access;
use crate::access::guard::RECHECK_EVERY;
use crate::error::{Error, Result};
use crate::http::params::Named;
use crate::types::{Code, NamedToken, NewToken};
use crate::{Api, App};
use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use splitmesh_protocol::store::Command;
use std::sync::Arc;

const LONGEST_BODY: usize = 64 << 10;

/// Suspends every token once the office learns that its store has gone back.
pub async fn suspend_on_rollback(api: Arc<Api>) {
    let mut has_gone_back = api.office.signals.has_gone_back.subscribe();
    if has_gone_back.wait_for(|has| *has).await.is_ok() {
        // A start that has found its store to be a copy has made this very suspension.
        if let Err(error) = api.tokens.revocations.suspend_all(Suspension(api.office.incarnation.0)) {
            tracing::warn!(error = format!("{error:#}"), "cannot note outside `data` that the tokens are suspended");
        }
        api.tokens.is_out_of_step.notify_one();
    }
}

/// Keeps the store and the folder `revocations` in step. What fails is tried again.
pub async fn keep_in_step(api: Arc<Api>) {
    let (tokens, mut has_taken_in) = (&api.tokens, false);
    loop {
        has_taken_in = has_taken_in || take_in(&api).await.is_ok();
        let is_in_step = commit(&api, |tokens| tokens.take_in_suspensions().map_err(internal)).await.is_ok();
        let is_in_step = tokens.copy_revocations_out().is_ok() && is_in_step && has_taken_in;
        let told = tokens.is_out_of_step.notified();
        // Nothing tells a member of the others' revocations.
        let pause = if is_in_step && api.office.group().is_none() { std::time::Duration::MAX } else { RECHECK_EVERY };
        has_taken_in &= tokio::time::timeout(pause, told).await.is_err();
    }
}

/// Gives the store all that only this folder knows of tokens.
pub async fn take_in(api: &Api) -> Result<()> {
    commit(api, |tokens| Ok((tokens.import().map_err(internal)?, ()))).await?;
    api.tokens.erase_imported_files().map_err(internal)?;
    crate::members::peers::catch_up(api).await?;
    let lacking = |tokens: &Tokens| {
        let change = tokens.take_in_revocations().map_err(internal)?;
        let has_any = !change.edits.is_empty();
        Ok((change, has_any))
    };
    if commit(api, lacking).await? {
        tell_relays(api).await;
    }
    Ok(())
}

/// They can then show a snapshot that undoes the revocation, which stands even if this fails.
async fn tell_relays(api: &Api) {
    let _ = api.office.apply(Command::CountRevocation).await;
}

async fn commit<T>(api: &Api, work_out: impl Fn(&Tokens) -> Result<(Change, T)>) -> Result<T> {
    loop {
        let (Change { provided, edits }, outcome) = work_out(&api.tokens)?;
        if edits.is_empty() || api.office.note_provided(provided, edits).await? {
            return Ok(outcome);
        }
    }
}

pub async fn list(api: App, access: Access) -> Result<Json<Vec<NamedToken>>> {
    admit(&access)?;
    Ok(Json(api.tokens.list().map_err(internal)?))
}

pub async fn create(api: App, access: Access, body: Body) -> Result<Json<NewToken>> {
    admit(&access)?;
    let (json, _memory) = api.uploads.read(body, LONGEST_BODY).await?;
    let wanted = parse(&json)?;
    Ok(Json(NewToken { token: commit(&api, |tokens| tokens.create(&wanted.name, wanted.scope())).await? }))
}

pub async fn resume(api: App, access: Access, Named(name): Named<String>, body: Body) -> Result<Response> {
    admit(&access)?;
    let (json, _memory) = api.uploads.read(body, LONGEST_BODY).await?;
    let wanted = (!json.is_empty()).then(|| parse(&json)).transpose()?;
    if wanted.as_ref().is_some_and(|wanted| wanted.name != name) {
        return Err(Error::bad_request("the body names another token than the path"));
    }
    Ok(match commit(&api, |tokens| tokens.resume(&name, wanted.as_ref().map(NamedToken::scope))).await? {
        Some(token) => Json(NewToken { token }).into_response(),
        None => StatusCode::NO_CONTENT.into_response(),
    })
}

pub async fn revoke(api: App, access: Access, Named(name): Named<String>) -> Result<StatusCode> {
    admit(&access)?;
    let (tokens, is_plain) = (&api.tokens, api.office.group().is_none());
    loop {
        let token = tokens.existing(&name)?;
        // A member waits for the log, or it could hide a token that the others still take.
        let has_ended = is_plain && tokens.end_in_folder(&token.owner).is_ok();
        let Change { provided, edits } = tokens.revoke(&token);
        match api.office.note_provided(provided, edits).await {
            Ok(true) => {
                let _ = tokens.end_in_folder(&token.owner);
                tell_relays(&api).await;
            }
            Ok(false) if !is_plain => continue,
            Err(error) if !has_ended => return Err(error),
            Ok(false) | Err(_) => {}
        }
        tokens.is_out_of_step.notify_one();
        return Ok(StatusCode::NO_CONTENT);
    }
}

impl NamedToken {
    pub fn new(name: String, Scope { can, channels, send_channels, read_channels, outbox_mb }: Scope) -> Self {
        Self { name, can, channels, send_channels, read_channels, outbox_mb, suspended: false }
    }

    pub(super) fn of(token: Token) -> Self {
        Self { suspended: token.is_suspended, ..Self::new(token.name, token.scope) }
    }

    pub fn scope(&self) -> Scope {
        let Self { can, channels, send_channels, read_channels, outbox_mb, .. } = self.clone();
        Scope { can, channels, send_channels, read_channels, outbox_mb }
    }
}

fn parse(json: &[u8]) -> Result<NamedToken> {
    match serde_json::from_slice(json) {
        Ok(NamedToken { suspended: true, .. }) => Err(Error::bad_request("no token is made `suspended`")),
        parsed => parsed.map_err(|error| Error::bad_request(error.to_string())),
    }
}

fn admit(access: &Access) -> Result<()> {
    match access.name() {
        Some(_) => Err(Error::new(Code::Forbidden, "only the file `token` manages other tokens")),
        None => Ok(()),
    }
}
