//! What all requests share.

use super::budget::Budget;
use super::leases::Leases;
use super::tokens::{Digest, TokenFiles};
use crate::runtime::Handle;
use crate::traffic::Traffic;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::Semaphore;

pub struct Api {
    pub office: Handle,
    pub traffic: Arc<Traffic>,
    /// Of the file `token`.
    pub own_token: Digest,
    pub scoped_tokens: TokenFiles,
    pub uploads: Budget,
    pub downloads: Budget,
    pub leases: Leases,
    /// One at a time, since each takes a thread and keeps settled messages from being erased.
    pub backups: Arc<Semaphore>,
}

pub type App = axum::extract::State<Arc<Api>>;

impl Api {
    pub fn is_revoked(&self) -> bool {
        self.office.news.is_revoked.load(Relaxed)
    }

    pub fn is_standing_down(&self) -> bool {
        self.office.news.is_standing_down.load(Relaxed)
    }
}
