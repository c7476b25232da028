//! The thread that reads queued messages back, so that a backlog waits for no commit and holds none up.

use super::mailbox::{Event, Mailbox};
use crate::store::Reader;
use parking_lot::Mutex;
use splitmesh_protocol::store::Load;
use std::io;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

/// Dropping it waits for the thread, which has the store open.
pub struct Loader(Option<(mpsc::Sender<Load>, JoinHandle<()>)>);

impl Loader {
    pub fn start(reader: Reader, driver: Mailbox) -> io::Result<Self> {
        Self::sharing(Arc::new(Mutex::new(reader)), driver)
    }

    /// For a member, whose store a snapshot can replace.
    pub fn sharing(reader: Arc<Mutex<Reader>>, driver: Mailbox) -> io::Result<Self> {
        let ((loads, requests), mut has_failed) = (mpsc::channel(), false);
        let load = move |request: Load| {
            let loaded = reader.lock().load(&request);
            if let Err(error) = &loaded
                && !has_failed
            {
                tracing::warn!(%error, "cannot read from the outbox yet");
            }
            has_failed = loaded.is_err();
            driver.post([Event::Loaded(request, loaded.ok())]);
        };
        let thread = thread::Builder::new().name("loads".into()).spawn(move || requests.into_iter().for_each(load))?;
        Ok(Self(Some((loads, thread))))
    }

    /// The queue is bounded by the protocol, which charges each load to its memory budget.
    pub fn submit(&self, load: Load) {
        if let Some((loads, _)) = &self.0 {
            loads.send(load).expect("the thread outlives its channel");
        }
    }
}

impl Drop for Loader {
    fn drop(&mut self) {
        let _ = self.0.take().map(|(_, thread)| thread).map(JoinHandle::join);
    }
}
