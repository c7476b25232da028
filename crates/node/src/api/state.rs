//! What all requests share.

use super::budget::Budget;
use super::group::GroupStatus;
use super::leases::Leases;
use super::tokens::{DOCUMENT_PREFIX, Digest, Scope, TokenFile, TokenFiles};
use crate::runtime::Handle;
use crate::traffic::Traffic;
use splitmesh_protocol::wire::Health;
use splitmesh_roster::OfficeId;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::{Mutex, Semaphore};

pub struct Api {
    pub office: Handle,
    pub folder: crate::folder::Folder,
    pub traffic: Arc<Traffic>,
    /// Of the file `token`.
    pub own_token: Digest,
    pub scoped_tokens: TokenFiles,
    pub making_a_token: tokio::sync::Mutex<()>,
    pub uploads: Budget,
    pub downloads: Budget,
    pub leases: Leases,
    /// The fleet's reports as the store has them, once they have been read.
    pub saved_reports: Mutex<Option<Reports>>,
    /// One at a time, since each takes a thread and keeps settled messages from being erased.
    pub backups: Arc<Semaphore>,
}

pub type Reports = BTreeMap<OfficeId, Health>;

pub type App = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn group(&self) -> Option<GroupStatus> {
        self.office.group().map(|group| group.status().borrow().clone().into())
    }

    pub fn find_token(&self, name: &str) -> anyhow::Result<Option<(Digest, Scope)>> {
        if self.office.group().is_none() {
            return self.scoped_tokens.find(name);
        }
        let document = self.office.reader().document(&format!("{DOCUMENT_PREFIX}{name}"))?;
        Ok(document.map(|json| serde_json::from_slice(&json)).transpose()?.map(TokenFile::into_parts))
    }

    pub fn is_revoked(&self) -> bool {
        self.office.news.is_revoked.load(Relaxed)
    }

    pub fn is_standing_down(&self) -> bool {
        self.office.news.is_standing_down.load(Relaxed)
    }
}
