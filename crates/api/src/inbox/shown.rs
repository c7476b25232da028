//! How far the inbox has been shown, so that a restart marks only that mail as `redelivered`.
//!
//! No disk can say, since a rollback would take the record back too. So each run leaves it in the machine's memory for the
//! next. After a reboot there is none, and all is marked. So it is at members, which each show mail by themselves.

use parking_lot::Mutex;
use splitmesh_group::{Memory, SharedMemory};
use splitmesh_node::runtime::Handle;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::Incoming;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

/// From the start. A few round trips to the relays, and short, since an office with no link must show its mail too.
const WAIT_FOR_RELAYS: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(10);

/// No message after this order had been shown, by that run or any before it.
#[derive(Clone, Copy)]
struct Note {
    run: Incarnation,
    through: u64,
}

impl Note {
    fn encode(self) -> Vec<u8> {
        [self.run.0, self.through].map(u64::to_le_bytes).concat()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[run, through], []) = bytes.as_chunks() else { return None };
        Some(Self { run: Incarnation(u64::from_le_bytes(run)), through: u64::from_le_bytes(through) })
    }
}

pub struct Shown {
    record: Mutex<Record>,
    /// The last run's, until it has been checked.
    inherited: watch::Sender<Option<Note>>,
    end_of_wait: Instant,
}

struct Record {
    living: Incarnation,
    memory: Option<SharedMemory>,
    received_before: u64,
    /// `None` if they may have shown all that they stored.
    by_earlier_runs: Option<u64>,
    by_this_run: u64,
}

impl Record {
    fn leave_note(&mut self) {
        let through = self.by_earlier_runs.unwrap_or(self.received_before).max(self.by_this_run);
        self.memory.iter_mut().for_each(|memory| memory.keep(&Note { run: self.living, through }.encode()));
    }
}

impl Shown {
    pub fn inherit(office: &Handle) -> Self {
        // Every copy of the office's folder has the same name for it, so that a run on any of them voids the note.
        let name = blake3::hash(format!("{:?} {}", office.roster().network(), office.id.0).as_bytes());
        let mut memory = SharedMemory::named(&format!("splitmesh-shown-{}", &name.to_hex()[..32]));
        let note = memory.as_mut().and_then(Memory::take).and_then(|bytes| Note::decode(&bytes));
        let is_alone = office.group().is_none();
        let received_before = office.reader().totals().map_or(u64::MAX, |totals| totals.header.received);
        let (living, memory) = (office.incarnation, memory.filter(|_| is_alone));
        let mut record = Record { living, memory, received_before, by_earlier_runs: None, by_this_run: 0 };
        record.leave_note();
        let inherited = watch::Sender::new(note.filter(|note| is_alone && note.through < received_before));
        Self { record: record.into(), inherited, end_of_wait: Instant::now() + WAIT_FOR_RELAYS }
    }

    /// Believes the last run's note once the relays have shown that no run came between, as on another machine.
    pub async fn check_inherited(&self, office: &Handle) {
        let Some(note) = *self.inherited.borrow() else { return };
        office.wait_for_relays().await;
        let mut pause = FIRST_PAUSE;
        while !office.ask(|office, _, _| office.has_missed_no_start()).await.unwrap_or(false) {
            sleep(pause).await;
            pause *= 2;
        }
        if last_run(office) == Some(note.run) {
            let mut record = self.record.lock();
            record.by_earlier_runs = Some(note.through);
            record.leave_note();
        }
        self.inherited.send_replace(None);
    }

    pub async fn wait_until_known(&self) {
        if self.inherited.borrow().is_some() {
            let _ = timeout_at(self.end_of_wait, self.inherited.subscribe().wait_for(Option::is_none)).await;
        }
    }

    /// Call before any client can hear of the message.
    pub fn add(&self, order: u64) {
        let mut record = self.record.lock();
        if order > record.by_this_run {
            record.by_this_run = order;
            record.leave_note();
        }
    }

    /// Whether an earlier run may have shown it.
    pub fn before_this_start(&self, message: &Incoming) -> bool {
        let Record { living, by_earlier_runs, .. } = *self.record.lock();
        message.in_doubt || message.is_redelivered(living) && by_earlier_runs.is_none_or(|last| message.order <= last)
    }

    /// With an empty inbox, the note would only take room.
    pub fn on_stop(&self, office: &Handle) {
        if office.reader().totals().is_ok_and(|totals| totals.header.inbox_messages == 0) {
            self.record.lock().memory.take().as_mut().and_then(Memory::take);
        }
    }
}

/// `None` if the store has been found to be an old one since.
fn last_run(office: &Handle) -> Option<Incarnation> {
    let header = office.reader().totals().ok()?.header;
    let latest = header.start?;
    let last = match latest.incarnation == office.incarnation {
        true => office.reader().earlier_start(latest.number.checked_sub(1)?).ok()??,
        false => latest,
    };
    let is_outdated = office.signals.standing.borrow().lacks_epoch || office.signals.is_standing_down.load(Relaxed);
    (!is_outdated && header.epoch_state.is_held() && latest.era == last.era).then_some(last.incarnation)
}
