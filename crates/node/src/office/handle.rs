//! A running office, as its API sees it.

use super::committer::{ClientRequest, Request};
use super::driver::{Event, Mailbox};
use super::news::News;
use crate::net::Notices;
use crate::store::{self, Admission, Backups, Draft, Reader, Refusal, Store};
use parking_lot::{Mutex, MutexGuard};
use splitmesh_protocol::{MessageId, Office, RunId, Time};
use splitmesh_roster::{OfficeId, Roster};
use std::sync::{Arc, mpsc};
use tokio::sync::{OwnedSemaphorePermit, oneshot, watch};

/// The office stopped before it answered.
pub struct Stopping;

type Answer<T> = Result<Result<T, Refusal>, Stopping>;

pub struct Handle {
    pub id: OfficeId,
    pub run: RunId,
    pub news: Arc<News>,
    pub backups: Backups,
    reader: Mutex<Reader>,
    committer: mpsc::Sender<Vec<Request>>,
    driver: Mailbox,
}

impl Handle {
    pub(super) fn new(
        id: OfficeId,
        run: RunId,
        store: &Store,
        news: Arc<News>,
        committer: mpsc::Sender<Vec<Request>>,
        driver: Mailbox,
    ) -> store::Result<Self> {
        Ok(Self { id, run, news, backups: store.backups(), reader: Mutex::new(store.reader()?), committer, driver })
    }

    pub fn reader(&self) -> MutexGuard<'_, Reader> {
        self.reader.lock()
    }

    pub fn roster(&self) -> watch::Ref<'_, Roster> {
        self.news.roster.borrow()
    }

    /// A roster from before a restore may lack an office that the store knows, so that one goes by its number.
    pub fn office_name(&self, id: OfficeId) -> String {
        self.roster().office(id).map_or_else(|| format!("#{}", id.0), |office| office.name.clone())
    }

    pub async fn accept(&self, drafts: Vec<Draft>, memory: OwnedSemaphorePermit) -> Answer<Vec<Admission>> {
        let (reply, answer) = oneshot::channel();
        self.request(ClientRequest::Accept { drafts, memory, reply })?;
        answer.await.map_err(|_| Stopping)
    }

    pub async fn collect(&self, ids: Vec<MessageId>) -> Answer<()> {
        let (reply, answer) = oneshot::channel();
        self.request(ClientRequest::Collect { ids, reply })?;
        answer.await.map_err(|_| Stopping)
    }

    /// Returns once whatever the protocol made of it is durable.
    pub async fn cancel(&self, id: MessageId) -> Answer<()> {
        let (reply, answer) = oneshot::channel();
        self.driver.post([Event::Cancel(id, reply)]);
        answer.await.map_err(|_| Stopping)
    }

    /// Runs `question` on the link thread, so it must be brief.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&mut Office, &Notices, Time) -> T + Send + 'static,
    ) -> Result<T, Stopping> {
        let (reply, answer) = oneshot::channel();
        self.driver
            .post([Event::Call(Box::new(|office, notices, now| drop(reply.send(question(office, notices, now)))))]);
        answer.await.map_err(|_| Stopping)
    }

    fn request(&self, request: ClientRequest) -> Result<(), Stopping> {
        self.committer.send(vec![Request::Client(request)]).map_err(|_| Stopping)
    }
}
