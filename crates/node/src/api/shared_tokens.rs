//! The scoped tokens of an office of several members. They are documents in its store, so that one is made or revoked on
//! every member at once. A plain office ignores those documents, since a backup may hold tokens that were later revoked.

use super::access::Access;
use super::error::{Error, Result};
use super::tokens::{DOCUMENT_PREFIX as PREFIX, Scope, TokenFile, check_name, mint};
use super::types::{Code, NamedToken, NewToken};
use super::{Api, App};
use crate::store::DocumentEdit;
use axum::Json;
use axum::body::Body;
use axum::extract::Path;
use axum::http::StatusCode;

const LONGEST_BODY: usize = 64 << 10;

/// For an office that is about to found a group: its token files take the place of any such documents.
pub async fn take_in(api: &Api) -> Result<()> {
    let stale = api.office.reader().document_names(PREFIX)?.into_iter().map(|name| (name, None));
    let files = api.scoped_tokens.read_all().map_err(internal)?;
    write(api, stale.chain(files.iter().map(|(name, file)| put(name, file))).collect()).await
}

pub async fn list(api: App, access: Access) -> Result<Json<Vec<NamedToken>>> {
    admit(&api, &access)?;
    let names = api.office.reader().document_names(PREFIX)?;
    let mut tokens = Vec::new();
    for name in names.iter().map(|name| &name[PREFIX.len()..]) {
        tokens.extend(api.find_token(name).map_err(internal)?.map(|(_, Scope { can, channels })| NamedToken {
            name: name.into(),
            can,
            channels,
        }));
    }
    Ok(Json(tokens))
}

pub async fn create(api: App, access: Access, body: Body) -> Result<Json<NewToken>> {
    admit(&api, &access)?;
    let (json, _memory) = api.uploads.read(body, LONGEST_BODY).await?;
    let NamedToken { name, can, channels } =
        serde_json::from_slice(&json).map_err(|error| Error::bad_request(error.to_string()))?;
    let _one_at_a_time = api.making_a_token.lock().await;
    let is_taken = api.find_token(&name).map_err(internal)?.is_some();
    let (token, file) =
        mint(&name, Scope { can, channels }, is_taken).map_err(|error| Error::bad_request(error.to_string()))?;
    write(&api, vec![put(&name, &file)]).await.map(|()| Json(NewToken { token }))
}

pub async fn revoke(api: App, access: Access, Path(name): Path<String>) -> Result<StatusCode> {
    admit(&api, &access)?;
    check_name(&name).map_err(|error| Error::bad_request(error.to_string()))?;
    // One that cannot be read must still be revocable.
    if matches!(api.find_token(&name), Ok(None)) {
        return Err(Error::new(Code::NotFound, format!("there is no token named {name}")));
    }
    write(&api, vec![(format!("{PREFIX}{name}"), None)]).await.map(|()| StatusCode::NO_CONTENT)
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

fn put(name: &str, file: &TokenFile) -> DocumentEdit {
    (format!("{PREFIX}{name}"), Some(serde_json::to_vec(file).expect("plain data always encodes")))
}

async fn write(api: &Api, edits: Vec<DocumentEdit>) -> Result<()> {
    api.office.edit_documents(edits).await?.map_err(|refusal| Error::refused(refusal, &api.office))
}

fn internal(error: anyhow::Error) -> Error {
    Error::new(Code::Internal, format!("{error:#}"))
}
