//! The threads that read queued messages back, so that a backlog waits for no commit and holds none up.

use super::mailbox::{Event, Mailbox};
use crossbeam_channel::{Receiver, Sender};
use parking_lot::Mutex;
use splitmesh_protocol::store::Load;
use splitmesh_store::Reader;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

/// Dropping it waits for the threads, which have the store open.
pub struct Loader {
    loads: Option<Sender<Load>>,
    threads: Vec<JoinHandle<()>>,
}

impl Loader {
    pub fn start(reader: Reader, driver: Mailbox) -> io::Result<Self> {
        Self::sharing(vec![Arc::new(Mutex::new(reader))], driver)
    }

    /// With a thread for each reader. For a member, whose store a snapshot can replace.
    pub fn sharing(readers: Vec<Arc<Mutex<Reader>>>, driver: Mailbox) -> io::Result<Self> {
        let (loads, requests) = crossbeam_channel::unbounded();
        let start = |reader: Arc<Mutex<Reader>>| {
            let (requests, driver) = (requests.clone(), driver.clone());
            thread::Builder::new().name("loads".into()).spawn(move || load_all(&reader, requests, &driver))
        };
        Ok(Self { loads: Some(loads), threads: readers.into_iter().map(start).collect::<io::Result<_>>()? })
    }

    /// The queue is bounded by the protocol, which charges each load to its memory budget.
    pub fn submit(&self, load: Load) {
        if let Some(loads) = &self.loads {
            loads.send(load).expect("the threads outlive their channel");
        }
    }
}

fn load_all(reader: &Mutex<Reader>, requests: Receiver<Load>, driver: &Mailbox) {
    let mut has_failed = false;
    for request in requests {
        let loaded = reader.lock().load(&request);
        if let Err(error) = &loaded
            && !has_failed
        {
            tracing::warn!(%error, "cannot read from the outbox yet");
        }
        has_failed = loaded.is_err();
        driver.post([Event::Loaded(request, loaded.ok())]);
    }
}

impl Drop for Loader {
    fn drop(&mut self) {
        self.loads = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
