//! What the driver and the committer tell the API without being asked.

use splitmesh_protocol::MessageId;
use splitmesh_roster::Roster;
use std::collections::BTreeMap;
use tokio::sync::watch;

pub struct News {
    pub roster: watch::Sender<Roster>,
    /// Signalled by each commit that adds to the inbox.
    pub inbox: watch::Sender<()>,
    /// Why the protocol's writes are not getting onto the disk, while that lasts.
    pub stall: watch::Sender<Option<String>>,
    /// One channel a message, so that a commit wakes only the clients that it concerns.
    watched: parking_lot::Mutex<BTreeMap<MessageId, watch::Sender<()>>>,
}

impl News {
    pub fn new(roster: Roster) -> Self {
        Self {
            roster: watch::Sender::new(roster),
            inbox: watch::Sender::new(()),
            stall: watch::Sender::new(None),
            watched: parking_lot::Mutex::default(),
        }
    }

    pub fn watch(&self, id: MessageId) -> MessageWatch<'_> {
        let changes = self.watched.lock().entry(id).or_default().subscribe();
        MessageWatch { news: self, id, changes }
    }

    pub fn is_watched(&self, id: MessageId) -> bool {
        self.watched.lock().contains_key(&id)
    }

    pub fn progressed(&self, id: MessageId) {
        if let Some(watchers) = self.watched.lock().get(&id) {
            watchers.send_replace(());
        }
    }
}

pub struct MessageWatch<'a> {
    news: &'a News,
    id: MessageId,
    changes: watch::Receiver<()>,
}

impl MessageWatch<'_> {
    pub async fn changed(&mut self) {
        // The sender lives for as long as this receiver does.
        let _ = self.changes.changed().await;
    }
}

impl Drop for MessageWatch<'_> {
    fn drop(&mut self) {
        let mut watched = self.news.watched.lock();
        if watched.get(&self.id).is_some_and(|watchers| watchers.receiver_count() == 1) {
            watched.remove(&self.id);
        }
    }
}
