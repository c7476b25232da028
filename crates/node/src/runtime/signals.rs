//! What the driver and the committer tell the API without being asked.

use super::outcomes::Outcomes;
use super::request::{Answer, Failure};
use parking_lot::Mutex;
use splitmesh_group::Seat;
use splitmesh_protocol::store::{Admission, Change, Footprint, KeySize, Refusal};
use splitmesh_protocol::{MessageId, QueueId};
use splitmesh_roster::Roster;
use splitmesh_store::{Error, Gauge, Progressed, Store};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::sync::{broadcast, watch};

/// A quota does not show in the disk's free space, so a refusal is the only sign of it, and it goes stale.
const REFUSAL_LIFE: Duration = Duration::from_secs(60);
/// A longer gap since the office's last turn may be a jump of the clock, which the office has yet to notice.
const HEARD_TIME_LIFE: Duration = Duration::from_secs(2);
/// A listener that falls further behind reads the store afresh.
const COMMITS_KEPT: usize = 256;

/// Why the office's commands are not getting onto the disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stall {
    pub cause: String,
    pub is_lack_of_room: bool,
}

impl Stall {
    /// A key or a parcel that had no room is tried again well within this, if it is still wanted.
    pub const OF_QUEUED_MAIL_FOR: Duration = Duration::from_secs(5);

    pub fn of_queued_mail() -> Self {
        Self { cause: "the disk has no room to send queued mail".into(), is_lack_of_room: true }
    }
}

impl From<Error> for Stall {
    fn from(error: Error) -> Self {
        Self { cause: error.to_string(), is_lack_of_room: error.is_lack_of_room() }
    }
}

/// What the office has yet to learn from its relays, and new mail may need.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Standing {
    pub lacks_epoch: bool,
    pub lacks_time: bool,
    pub lacks_witnesses: bool,
    pub awaits_stamp_after: Option<u64>,
}

pub struct Signals {
    pub roster: watch::Sender<Roster>,
    /// While either holds, no mail is accepted.
    pub is_revoked: AtomicBool,
    pub is_standing_down: AtomicBool,
    /// The member's incarnation has ended, so its office stops without a last word.
    pub is_dismissed: AtomicBool,
    /// While this holds, new mail waits.
    pub awaits_epoch: watch::Sender<bool>,
    pub standing: watch::Sender<Standing>,
    pub is_outdated_lone_member: watch::Sender<bool>,
    /// Its store may lack what the office had confirmed.
    pub has_gone_back: watch::Sender<bool>,
    /// Signalled by each commit that adds to the inbox.
    pub inbox: watch::Sender<()>,
    /// What each commit did that bears on claims, and a signal for those that wait.
    pub inbox_events: broadcast::Sender<Vec<Change>>,
    pub queue_freed: watch::Sender<()>,
    pub stall: watch::Sender<Option<Stall>>,
    /// The bytes of queued mail that has no key yet.
    pub to_key: AtomicU64,
    /// The rows of the outbox that count against no limit on messages.
    pub released_rows: AtomicU64,
    pub footprint: watch::Sender<Footprint>,
    pub has_uploads: watch::Sender<bool>,
    /// As [`KeySize::percent_now`].
    pub key_percent: AtomicU64,
    /// A plain office's. The driver takes it away to have the committer report the inbox's room afresh.
    pub gauge: Mutex<Option<Gauge>>,
    /// A plain office's committer sets it before it asks who is watching, so that a later watcher wakes it.
    pub may_hold_commands: AtomicBool,
    /// Set if the process is to start again once it has stopped, and with a seat, as the first member of a group.
    pub restart: Mutex<Option<Option<Seat>>>,
    pub outcomes: Outcomes,
    /// When the office last took a turn, and the time since 1970 that it then had from its relays.
    network_time: Mutex<Option<(Instant, Duration)>>,
    /// When and why the disk last made it refuse a message, unless one has been accepted since.
    disk_refusal: Mutex<Option<(Instant, Stall)>>,
    /// One channel a message, so that a commit wakes only the clients that it concerns.
    watched: Mutex<BTreeMap<MessageId, watch::Sender<()>>>,
}

impl Signals {
    pub fn new(roster: Roster) -> Self {
        Self {
            roster: watch::Sender::new(roster),
            is_revoked: AtomicBool::new(false),
            is_standing_down: AtomicBool::new(false),
            is_dismissed: AtomicBool::new(false),
            awaits_epoch: watch::Sender::new(false),
            standing: watch::Sender::default(),
            is_outdated_lone_member: watch::Sender::new(false),
            has_gone_back: watch::Sender::new(false),
            inbox: watch::Sender::new(()),
            inbox_events: broadcast::Sender::new(COMMITS_KEPT),
            queue_freed: watch::Sender::new(()),
            stall: watch::Sender::new(None),
            to_key: AtomicU64::new(0),
            released_rows: AtomicU64::new(0),
            footprint: watch::Sender::default(),
            has_uploads: watch::Sender::new(true),
            key_percent: AtomicU64::new(0),
            gauge: Mutex::default(),
            may_hold_commands: AtomicBool::new(false),
            restart: Mutex::default(),
            outcomes: Outcomes::default(),
            network_time: Mutex::default(),
            disk_refusal: Mutex::default(),
            watched: Mutex::default(),
        }
    }

    pub fn note_network_time(&self, time: Option<Duration>) {
        *self.network_time.lock() = time.map(|time| (Instant::now(), time));
    }

    /// It leaves out any sleep since the office's last turn, so it can only be behind.
    pub fn network_time(&self) -> Option<Duration> {
        let (at, time) = (*self.network_time.lock())?;
        Some(at.elapsed()).filter(|age| *age < HEARD_TIME_LIFE).map(|age| time + age)
    }

    pub fn note_usage(&self, store: &Store) {
        self.to_key.store(store.to_key(), Relaxed);
        self.released_rows.store(store.released_rows(), Relaxed);
        self.footprint.send_if_modified(|known| std::mem::replace(known, store.footprint()) != *known);
        let has_uploads = store.totals().header.uploads > 0;
        self.has_uploads.send_if_modified(|had| std::mem::replace(had, has_uploads) != has_uploads);
    }

    /// The disk to set aside for the keys of all queued mail, and of so many `more` bytes.
    pub fn room_for_keys(&self, more: u64) -> u64 {
        self.key_size().room_for(self.to_key.load(Relaxed) + more)
    }

    pub fn key_size(&self) -> KeySize {
        KeySize { relays: self.roster.borrow().relays().count(), percent_now: self.key_percent.load(Relaxed) }
    }

    pub fn disk_refusal(&self) -> Option<Stall> {
        self.disk_refusal.lock().clone().filter(|(at, _)| at.elapsed() < REFUSAL_LIFE).map(|(_, cause)| cause)
    }

    /// Returns the seat that it will found, which is an earlier call's if there was one.
    pub fn restart(&self, founding: Option<Seat>) -> Option<Seat> {
        self.restart.lock().get_or_insert(founding).clone()
    }

    /// For all the changes of each commit, whoever asked for them.
    pub fn note_changes(&self, changes: &[Change]) {
        if self.inbox_events.receiver_count() == 0 {
            return;
        }
        let bears_on_claims = |change: &&Change| matches!(change, Change::Collected(_) | Change::Leased(..));
        let events: Vec<_> = changes.iter().filter(bears_on_claims).cloned().collect();
        if !events.is_empty() {
            let _ = self.inbox_events.send(events);
            self.queue_freed.send_replace(());
        }
    }

    pub fn note_answer(&self, answer: &Answer) {
        match answer {
            Ok(admissions) if admissions.iter().any(|admission| matches!(admission, Admission::New(..))) => {
                self.set_disk_refusal(None);
            }
            Err(Failure::Refused(Refusal::NoRoom(cause))) => {
                self.set_disk_refusal(Some(Stall { cause: cause.clone(), is_lack_of_room: true }));
            }
            Err(Failure::Disk(cause)) => {
                self.set_disk_refusal(Some(Stall { cause: cause.clone(), is_lack_of_room: false }))
            }
            _ => {}
        }
    }

    fn set_disk_refusal(&self, refusal: Option<Stall>) {
        let was_lack_of_room = self.disk_refusal().map(|earlier| earlier.is_lack_of_room);
        match refusal.as_ref().filter(|refusal| Some(refusal.is_lack_of_room) != was_lack_of_room) {
            Some(Stall { cause, is_lack_of_room: true }) => {
                tracing::error!(cause, "refusing new messages for lack of disk")
            }
            Some(Stall { cause, .. }) => tracing::error!(cause, "refusing new messages, since the disk fails"),
            None => {}
        }
        *self.disk_refusal.lock() = refusal.map(|refusal| (Instant::now(), refusal));
    }

    pub fn watch(&self, id: MessageId) -> MessageWatch<'_> {
        let changes = self.watched.lock().entry(id).or_default().subscribe();
        MessageWatch { signals: self, id, changes }
    }

    /// Whether a client may be waiting on a message of this outgoing queue.
    pub fn is_watching(&self, queue: QueueId) -> bool {
        self.watched.lock().keys().any(|id| (id.to, id.incarnation) == (queue.peer, queue.incarnation))
    }

    pub fn progressed(&self, messages: &[Progressed]) {
        for (id, fate) in messages.iter().filter_map(|message| Some((message.id, message.fate?))) {
            self.outcomes.note_fate(id, fate);
        }
        let watched = self.watched.lock();
        messages.iter().filter_map(|message| watched.get(&message.id)).for_each(|watchers| watchers.send_replace(()));
    }
}

pub struct MessageWatch<'a> {
    signals: &'a Signals,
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
        let mut watched = self.signals.watched.lock();
        if watched.get(&self.id).is_some_and(|watchers| watchers.receiver_count() == 1) {
            watched.remove(&self.id);
        }
    }
}
