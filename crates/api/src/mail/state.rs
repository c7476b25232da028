//! What the page's requests share.

use super::countdowns::Countdowns;
use super::letter::Stored;
use super::sync::Catalog;
use crate::Api;
use crate::access::Access;
use crate::error::{Error, Result};
use crate::members::tenure::Tenures;
use crate::types::{Code, Right};
use axum::body::Body;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use splitmesh_node::runtime::Handle;
use splitmesh_store::DocumentEdit;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::Semaphore;

/// Leaves room for a document's other fields.
const LONGEST_JSON: usize = 1000 << 10;
/// Each holds whole letters while it reads them.
const LISTS_AT_ONCE: usize = 4;

pub struct Mail {
    pub api: Arc<Api>,
    /// Built when the page first asks, and dropped when it has not asked for a while.
    pub catalog: Arc<tokio::sync::Mutex<Option<Catalog>>>,
    pub lists: Semaphore,
    pub tenures: Tenures,
    /// Held from reading a document to writing what follows from it.
    pub writing: tokio::sync::Mutex<()>,
    /// Held for a letter whose later commits pass the outbox's limits, so that only one does at a time.
    pub finishing: tokio::sync::Mutex<()>,
    /// The letters whose messages are being accepted.
    pub accepting: Mutex<BTreeSet<String>>,
    /// A sweep holds it for long, so take it only with `writing` held.
    pub countdowns: Mutex<Countdowns>,
}

pub type MailApp = axum::extract::State<Arc<Mail>>;

impl Mail {
    pub fn new(api: Arc<Api>) -> Self {
        Self {
            api,
            catalog: Arc::default(),
            lists: Semaphore::new(LISTS_AT_ONCE),
            tenures: Tenures::default(),
            writing: Default::default(),
            finishing: Default::default(),
            accepting: Mutex::default(),
            countdowns: Mutex::default(),
        }
    }

    /// Runs `work` off the API's thread, which other clients share.
    pub async fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self, &Handle) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mail = self.clone();
        tokio::task::spawn_blocking(move || work(&mail, &mail.api.office)).await?
    }

    /// `work` also hears whether the index has all the mail yet.
    pub async fn consult<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Catalog, &Handle, bool) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut slot = self.catalog.clone().lock_owned().await;
        let tenure = self.tenures.hold(&self.api).await?.map(|tenure| tenure.number);
        let consult = move |mail: &Self, office: &Handle| {
            slot.take_if(|catalog| {
                catalog.tenure != tenure || !catalog.has_present_names(office) || !catalog.has_present_history(office)
            });
            let catalog = match &mut *slot {
                Some(catalog) => catalog,
                None => slot.insert(Catalog::new(office, tenure)?),
            };
            catalog.last_used = Instant::now();
            let accepting = mail.accepting.lock().clone();
            let is_complete = catalog.catch_up(office, &accepting)?;
            work(catalog, office, is_complete)
        };
        self.aside(consult).await
    }

    /// Does nothing while there is no index, since a new one reads the store.
    pub async fn tell_catalog(
        self: &Arc<Self>,
        news: impl FnOnce(&mut Catalog, &Handle) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let mut slot = self.catalog.clone().lock_owned().await;
        self.aside(move |_, office| slot.as_mut().map_or(Ok(()), |catalog| news(catalog, office))).await
    }

    pub async fn write(&self, edits: Vec<DocumentEdit>) -> Result<()> {
        let office = &self.api.office;
        office.edit_documents(edits).await?.map_err(|refusal| Error::refused(refusal, office))
    }

    pub async fn write_letter(self: &Arc<Self>, id: &str, edits: Vec<DocumentEdit>) -> Result<()> {
        let written = self.write(edits).await;
        self.letter_changed(id).await.and(written)
    }

    pub async fn letter_changed(self: &Arc<Self>, id: &str) -> Result<()> {
        let id = id.to_owned();
        self.tell_catalog(move |catalog, _| {
            catalog.letter_changed(&id);
            Ok(())
        })
        .await
    }

    /// Only the token that wrote a letter may read or change it.
    pub fn own_letter(&self, access: &Access, id: &str) -> Result<Stored> {
        access.require(Right::Send)?;
        let stored = Stored::load_renamed(&self.api.office, id)?;
        stored.filter(|stored| stored.owner.as_deref() == access.owner()).ok_or_else(unknown)
    }

    pub async fn read_json<T: DeserializeOwned>(&self, body: Body) -> Result<T> {
        let (json, _memory) = self.api.uploads.read(body, LONGEST_JSON).await?;
        serde_json::from_slice(&json).map_err(|error| Error::bad_request(error.to_string()))
    }
}

/// For all that writes. It finishes `work` even if the client goes away, so that the store and the index never part.
pub async fn to_the_end<T: Send + 'static>(
    mail: Arc<Mail>,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    tokio::spawn(crate::access::guard::for_same_caller(async move { mail.tenures.run(&mail.api, work).await })).await?
}

pub fn unknown() -> Error {
    Error::new(Code::UnknownMessage, "this token opens no such item")
}

pub fn conflict() -> Error {
    Error::new(Code::DraftConflict, "this draft has been changed or sent since: save yours under a new id")
}
