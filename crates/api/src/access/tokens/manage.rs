//! `/v1/tokens`: making, listing and revoking the tokens of an office of several members.

use super::{
    DOCUMENT_PREFIX, ENDED_PREFIX, LAST_ENDED, REVOKED_PREFIX, Record, Scope, TokenFiles, check_name, document_of,
    leaver_mark,
};
use crate::access::Access;
use crate::error::{Error, Result};
use crate::http::params::Named;
use crate::types::{Code, NamedToken, NewToken};
use crate::{Api, App};
use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use splitmesh_node::runtime::Precondition;
use splitmesh_store::DocumentEdit;
use std::fs::File;
use tokio::task::spawn_blocking;

const LONGEST_BODY: usize = 64 << 10;

/// For an office that is about to found a group: its token files take the place of any such documents.
/// Nobody changes those files while the lock that this gives is held.
pub async fn take_in(api: &Api) -> Result<File> {
    let files = TokenFiles::of(&api.folder);
    let (lock, files) = spawn_blocking(move || (files.lock(), files)).await?;
    let lock = lock.map_err(internal)?;
    let stale = api.office.reader().document_names(DOCUMENT_PREFIX)?;
    let mut edits: Vec<_> = stale.into_iter().map(|name| (name, None)).collect();
    for name in files.names().map_err(internal)? {
        edits.extend(files.record(&name).map_err(internal)?.map(|(record, _)| edit(&name, Some(&record))));
    }
    for (name, record) in files.first_revoked().map_err(internal)? {
        edits.push((format!("{REVOKED_PREFIX}{name}"), edit(&name, Some(&record)).1));
    }
    edits.extend(files.leavers().map_err(internal)?.iter().map(|name| leaver_mark(name)));
    api.office.note(edits).await.map(|()| lock)
}

/// For a member. What fails is tried again.
pub async fn keep_marking_revocations(api: std::sync::Arc<Api>) {
    while api.office.group().is_some() {
        let _ = api.tokens.mark_revocations();
        tokio::time::sleep(crate::access::guard::RECHECK_EVERY).await;
    }
}

pub async fn list(api: App, access: Access) -> Result<Json<Vec<NamedToken>>> {
    admit(&api, &access)?;
    let (names, mut tokens) = (api.office.reader().document_names(DOCUMENT_PREFIX)?, Vec::new());
    for name in names {
        let token = api.tokens.named(&name[DOCUMENT_PREFIX.len()..]).map_err(internal)?;
        tokens.extend(token.map(|token| NamedToken::new(token.name, token.scope)));
    }
    Ok(Json(tokens))
}

pub async fn create(api: App, access: Access, body: Body) -> Result<Json<NewToken>> {
    admit(&api, &access)?;
    let (json, _memory) = api.uploads.read(body, LONGEST_BODY).await?;
    let token: NamedToken = serde_json::from_slice(&json).map_err(|error| Error::bad_request(error.to_string()))?;
    let (scope, name) = (token.scope(), token.name);
    loop {
        let stored = api.tokens.stored(&name).map_err(internal)?;
        let former =
            stored.as_deref().map(serde_json::from_slice).transpose().map_err(|error| internal(error.into()))?;
        let former = api.tokens.named(&name).map_err(internal)?.and(former);
        let (token, record) =
            Record::mint(&name, scope.clone(), former).map_err(|error| Error::bad_request(error.to_string()))?;
        let is_free = Precondition::new(document_of(&name), stored.as_deref());
        if api.office.note_provided([is_free], vec![edit(&name, Some(&record))]).await? {
            return Ok(Json(NewToken { token }));
        }
    }
}

pub async fn revoke(api: App, access: Access, Named(name): Named<String>) -> Result<StatusCode> {
    admit(&api, &access)?;
    check_name(&name).map_err(|error| Error::bad_request(error.to_string()))?;
    // One that cannot be read must still be revocable.
    if matches!(api.tokens.stored(&name), Ok(None)) {
        return Err(Error::new(Code::NotFound, format!("there is no token named {name}")));
    }
    let token = api.tokens.named(&name).ok().flatten();
    let owner = token.as_ref().map(|token| token.owner.clone());
    let left = token.as_ref().filter(|token| token.is_personal()).map(|_| leaver_mark(&name));
    let first = token.filter(|_| matches!(api.tokens.first_revoked(&name), Ok(None)));
    let kept = first.map(|token| (format!("{REVOKED_PREFIX}{name}"), Some(token.stored)));
    let ended = owner.iter().flat_map(|owner| {
        [(format!("{ENDED_PREFIX}{owner}"), Some(Vec::new())), (LAST_ENDED.into(), Some(owner.clone().into()))]
    });
    let ended = Vec::from_iter(ended);
    api.office.note([edit(&name, None)].into_iter().chain(kept).chain(left).chain(ended).collect()).await?;
    // No sooner, or this member could hide a token that the others still take.
    owner.inspect(|owner| api.tokens.files.mark_ended(owner));
    Ok(StatusCode::NO_CONTENT)
}

impl NamedToken {
    pub fn new(name: String, Scope { can, channels, send_channels, read_channels, outbox_mb }: Scope) -> Self {
        Self { name, can, channels, send_channels, read_channels, outbox_mb }
    }

    pub fn scope(&self) -> Scope {
        let Self { name: _, can, channels, send_channels, read_channels, outbox_mb } = self.clone();
        Scope { can, channels, send_channels, read_channels, outbox_mb }
    }
}

fn admit(api: &Api, access: &Access) -> Result<()> {
    match (access.name(), api.office.group()) {
        (Some(_), _) => Err(Error::new(Code::Forbidden, "only the file `token` manages other tokens")),
        (None, None) => {
            Err(Error::bad_request("this office is no member, and keeps its tokens in files: use `splitmesh token`"))
        }
        (None, Some(_)) => Ok(()),
    }
}

fn edit(name: &str, record: Option<&Record>) -> DocumentEdit {
    let json = record.map(|record| serde_json::to_vec(record).expect("plain data always encodes"));
    (document_of(name), json)
}

fn internal(error: anyhow::Error) -> Error {
    Error::new(Code::Internal, format!("{error:#}"))
}
