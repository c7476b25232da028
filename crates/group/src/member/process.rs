//! What the tasks of a member share.
//!
//! That is its `outbox` of proposals, the members' `health` and `backlogs`, its disk's `slowness`, the `matches` between
//! its own `digests` and those `announced`, and an `upgrade_plan`. None of those knows of a task.

mod announced;
mod backlogs;
mod digests;
pub mod health;
pub mod matches;
mod outbox;
mod slowness;
pub mod upgrade_plan;

use crate::agreed::checkpoint::Checkpoint;
use crate::agreed::edition::Edition;
use crate::agreed::entry::{Ballot, Command, Era, LogId, MemberId, Membership, Vote};
use crate::codec::decode;
use crate::config::Seat;
use crate::error::NotServing;
use crate::host::{Disk, Machine, Network};
use crate::net::link::{Break, Dialler};
use crate::net::peers::Peers;
use crate::net::wire::{Hello, Speaker};
use crate::raft::Raft;
use crate::replica::AnyReplica;
use crate::status::{Phase, Status, TOO_OLD};
use crate::storage::LOG;
use crate::storage::log::Log;
use crate::storage::segment::Segments;
use crate::storage::testament::Testament;
use crate::storage::wal::{Base, Change, Wal};
use crate::tuning::Tuning;
use backlogs::Backlogs;
use health::Health;
use matches::Matching;
use outbox::Outbox;
use upgrade_plan::Upgrade;

use parking_lot::Mutex;
use splitmesh_planted::{Bug, is_planted};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::Instant;

const ARCHIVE: &str = ".archive";
/// Version 0.3 kept bodies in such files until they were applied.
const SPOOL: &str = ".spool";

pub struct Parts {
    pub seat: Seat,
    pub disk_key: [u8; 32],
    pub tuning: Arc<Tuning>,
    pub replica: Arc<dyn AnyReplica>,
    pub machine: Arc<dyn Machine>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    pub upgrade: Option<Arc<Upgrade>>,
    pub knows: Edition,
}

pub struct Process {
    pub seat: Seat,
    pub me: MemberId,
    /// Random at each start.
    pub id: u64,
    /// The latest edition that this program can apply.
    pub knows: Edition,
    pub tuning: Arc<Tuning>,
    pub replica: Arc<dyn AnyReplica>,
    pub machine: Arc<dyn Machine>,
    pub upgrade: Option<Arc<Upgrade>>,
    /// Its damaged replica cannot say where it stands, and its log may have the only copies of confirmed entries. So it
    /// leaves that as it is, answers polls as an empty disk, and runs no Raft. Its next process has a replica again.
    pub sets_log_aside: bool,
    pub dialler: Dialler,
    pub peers: Arc<Peers>,
    pub log: Arc<Log>,
    pub outbox: Outbox,
    pub matching: Matching,
    pub health: Mutex<Health>,
    pub backlogs: Mutex<Backlogs>,
    /// Wakes the ticker when a member is known to be dead.
    pub death: Notify,
    pub standing: Mutex<StartState>,
    /// None until the start rule has been met.
    pub raft: Mutex<Option<Raft>>,
    pub committed: watch::Sender<Option<LogId>>,
    /// What the replica has applied.
    pub applied: watch::Sender<Arc<Checkpoint>>,
    /// Whether the last view that the replica took was its own.
    pub is_own: watch::Sender<bool>,
    /// From whom to pull a snapshot, and the entry that it must reach.
    pub wanted_snapshot: watch::Sender<Option<(MemberId, LogId)>>,
    /// From where the log is to be cut while Raft is stopped.
    pub rewind: watch::Sender<Option<u64>>,
    /// Removed or refused, for good.
    pub fate: watch::Sender<Option<Phase>>,
    pub status: watch::Sender<Status>,
    /// Held while the status is worked out, so that an older one never replaces a newer.
    pub reporting: Mutex<()>,
    pub is_stopping: AtomicBool,
    pub damage: Mutex<Damage>,
    /// At each tick while the replica is damaged.
    pub damage_found: Notify,
    /// Held during a change of members.
    pub changing: Arc<tokio::sync::Mutex<()>>,
    pub submissions: mpsc::UnboundedSender<Submission>,
    barriers: mpsc::UnboundedSender<Barrier>,
    started: Instant,
    /// The group's running time at `started`, in microseconds.
    clock_offset: AtomicI64,
    /// How much this machine's clock has gained on the leaders', in all.
    pub clock_gain: Mutex<Duration>,
}

/// How far this process can be trusted since its start.
#[derive(Default)]
pub struct StartState {
    pub has_caught_up: bool,
    /// A testament has shown that its log holds all that its member ever promised.
    pub remembers: bool,
    /// Until the start takes it.
    pub inherited: Option<Testament>,
    /// It votes for nobody whose log ends below this.
    pub floor: Option<LogId>,
    pub waiting_for: Vec<MemberId>,
    /// Processes that had started when this era was drawn.
    pub witnesses: (Era, Vec<u64>),
    /// By an operator, to this member or to one that it polled. Hearing from a member withdraws it.
    pub declared_dead: BTreeSet<MemberId>,
    /// The leader whose history is known to hold all that is committed here.
    pub vouched: Option<Vote>,
    /// How far each other voter has synced, with the process that said so.
    pub synced: BTreeMap<MemberId, (LogId, u64)>,
}

impl StartState {
    /// Whether its disk may be old.
    pub fn is_fresh(&self) -> bool {
        !self.has_caught_up && !self.remembers
    }
}

#[derive(Default)]
pub struct Damage {
    pub is_being_replaced: bool,
    pub times_replaced: u32,
}

pub struct Submission {
    pub command: Command,
    pub committed: oneshot::Sender<bool>,
}

pub type Barrier = oneshot::Sender<()>;

pub struct Inboxes {
    pub submissions: mpsc::UnboundedReceiver<Submission>,
    pub barriers: mpsc::UnboundedReceiver<Barrier>,
    pub breaks: mpsc::UnboundedReceiver<(MemberId, Break)>,
}

/// Starts a log whose first entry is already purged, so that every later member takes a snapshot.
pub async fn found(
    seat: &Seat,
    disk_key: &[u8; 32],
    disk: Arc<dyn Disk>,
    machine: Arc<dyn Machine>,
    now: Duration,
) -> io::Result<()> {
    let (mut wal, base, entries) = Wal::open(Segments::new(disk, machine, disk_key, LOG)).await?;
    if base.ballot != Ballot::default() || !entries.is_empty() {
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, "this folder has already been a member of a group"));
    }
    let id = Some(LogId { leader: Ballot::default(), index: 0 });
    let membership =
        Membership { id, voters: vec![[seat.member].into()], addresses: [(seat.member, seat.address.clone())].into() };
    let founding = Some(Checkpoint::founding(seat.group, membership, now));
    wal.write(&[Change::Base(Base { purged: id, founding, ..Base::default() })]).await
}

/// One from another group, as after a restore, counts for nothing.
pub fn stored_checkpoint(replica: &dyn AnyReplica, group: u64) -> io::Result<Option<Checkpoint>> {
    let Some(bytes) = replica.checkpoint() else { return Ok(None) };
    let checkpoint: Checkpoint = decode(&bytes).ok_or(io::Error::other("the replica's checkpoint is damaged"))?;
    Ok(Some(checkpoint).filter(|checkpoint| checkpoint.group == group))
}

impl Process {
    pub async fn open(parts: Parts) -> io::Result<(Arc<Self>, Inboxes)> {
        let Parts { seat, disk_key, tuning, replica, machine, network, disk, upgrade, knows } = parts;
        let stored = stored_checkpoint(&*replica, seat.group)?;
        // A lone member's replica is synced with each commit, though an earlier version's was not.
        let has_copies = seat.has_company || stored.is_some() && upgrade.is_none() && replica.proves_the_key();
        let segments = |suffix| Segments::new(disk.clone(), machine.clone(), &disk_key, suffix).with_copies(has_copies);
        let memory = disk.memory(&format!("splitmesh-{:016x}-{}", seat.group, seat.member));
        let log = Arc::new(Log::open(segments(LOG), segments(ARCHIVE), memory, tuning.tick).await?);
        let founding = log.founding().filter(|founding| founding.group == seat.group);
        let checkpoint = stored.or(founding);
        let checkpoint = checkpoint.unwrap_or_else(|| Checkpoint::empty(seat.group));
        let sets_log_aside =
            upgrade.is_none() && replica.is_damaged() && checkpoint.applied.is_none() && log.purged().is_some();
        if !sets_log_aside {
            log.continue_from(checkpoint.applied);
        }
        let clock_offset = AtomicI64::new(checkpoint.now.as_micros() as i64);
        let matching = Matching::default();
        matching.start_from(checkpoint.applied, checkpoint.digest);
        let applied = watch::Sender::new(Arc::new(checkpoint));
        segments(SPOOL).erase_all().await?;

        let (me, id) = (seat.member, machine.random_u64());
        let speaker = Some(Speaker { member: me, process: id, address: seat.address.clone() });
        let dialler = Dialler { network, hello: Hello { group: seat.group, speaker }, tuning: tuning.clone() };
        let ((submissions, submitted), (barriers, barriers_asked)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (broken, breaks) = mpsc::unbounded_channel();
        let inherited =
            log.inherit().filter(|_| !sets_log_aside).inspect(|inherited| log.testament.lock().pass_on(inherited, id));
        let handover = inherited.clone().and_then(|it| it.handover);
        let standing = StartState { inherited, remembers: handover.is_some(), ..StartState::default() };
        let process = Self {
            peers: Arc::new(Peers::new(dialler.clone(), broken, handover.map(|it| it.met).unwrap_or_default())),
            death: Notify::new(),
            matching,
            outbox: Outbox::new(tuning.clone()),
            health: Mutex::new(Health::new(tuning.clone())),
            backlogs: Mutex::default(),
            standing: Mutex::new(standing),
            raft: Mutex::default(),
            committed: watch::Sender::default(),
            is_own: watch::Sender::default(),
            wanted_snapshot: watch::Sender::default(),
            rewind: watch::Sender::default(),
            fate: watch::Sender::default(),
            status: watch::Sender::default(),
            reporting: Mutex::default(),
            is_stopping: AtomicBool::default(),
            damage: Mutex::default(),
            damage_found: Notify::new(),
            changing: Arc::default(),
            started: Instant::now(),
            seat,
            me,
            id,
            knows,
            tuning,
            replica,
            machine,
            upgrade,
            sets_log_aside,
            dialler,
            log,
            applied,
            submissions,
            barriers,
            clock_offset,
            clock_gain: Mutex::default(),
        };
        Ok((Arc::new(process), Inboxes { submissions: submitted, barriers: barriers_asked, breaks }))
    }

    pub fn raft(&self) -> Option<Raft> {
        self.raft.lock().clone()
    }

    /// Raft, if this process leads.
    pub fn leading(&self) -> Option<Raft> {
        self.raft().filter(|_| self.log.leader().is_some_and(|leader| leader.member == self.me))
    }

    pub fn applied(&self) -> Arc<Checkpoint> {
        self.applied.borrow().clone()
    }

    pub async fn has_applied(&self, id: LogId) {
        _ = self.applied.subscribe().wait_for(|checkpoint| checkpoint.applied >= Some(id)).await;
    }

    /// The latest, committed or not.
    pub fn membership(&self) -> Membership {
        let (applied, logged) = (self.applied(), self.log.memberships.borrow());
        logged.last().filter(|logged| logged.id > applied.membership.id).unwrap_or(&applied.membership).clone()
    }

    /// How many rounds of the log may be under way at once.
    pub fn most_rounds(&self) -> usize {
        self.peers.rounds_to(self.applied().membership.addresses.keys().copied())
    }

    pub fn is_silent(&self, member: MemberId) -> bool {
        self.health.lock().is_silent(member)
    }

    /// Whether it has founded the group, and has yet to apply its first entry.
    pub fn is_founding(&self) -> bool {
        self.log.founding().is_some_and(|founding| founding.applied == self.applied().applied)
    }

    pub fn is_damaged(&self) -> bool {
        self.replica.is_damaged() || self.damage.lock().is_being_replaced
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    pub fn end_as(&self, phase: Phase) {
        self.fate.send_if_modified(|fate| {
            let is_first = fate.is_none();
            if is_first {
                tracing::error!(?phase, "this member takes no more part in its group");
                *fate = Some(phase);
            }
            is_first
        });
    }

    pub fn end_as_diverged(&self) {
        let why = "this member holds mail that its group has since lost, because other members started from old \
            disks. Erase nothing, and leave the others as they are: they go on with the mail that they have. Keep \
            this `data` elsewhere, as the only trace of the later mail, and start this member with only a copy of \
            its `bodies` there. Applications must send again what the office no longer lists";
        self.end_as(Phase::Refused(why.into()));
    }

    /// For an edition that the log is known to have reached. Says whether this process has ended for it.
    pub fn end_if_too_old_for(&self, edition: Edition) -> bool {
        let is_too_old = edition > self.knows && !is_planted(Bug::LaterEditionApplied);
        if is_too_old {
            self.end_as(Phase::Refused(TOO_OLD.into()));
        }
        is_too_old
    }

    pub fn end_as_superseded(&self) {
        self.end_as(Phase::Refused(format!("another process runs as member {}", self.me)));
    }

    pub fn barrier(&self) -> impl Future<Output = Result<(), NotServing>> + Send + use<> {
        let (passed, wait) = oneshot::channel();
        _ = self.barriers.send(passed);
        async { wait.await.map_err(|_| NotServing) }
    }

    /// Fails when the session that the reads were made in ends first.
    pub async fn vouch_for_reads(&self) -> Result<(), NotServing> {
        let mut sessions = self.outbox.session.subscribe();
        sessions.borrow_and_update().ok_or(NotServing)?;
        let showing = *self.matching.showing.lock();
        tokio::select! {
            biased;
            _ = sessions.changed() => Err(NotServing),
            () = self.matching.has_matched(showing) => Ok(()),
        }
    }

    /// The group's running time, as far as this process can tell.
    pub fn now(&self) -> Duration {
        Duration::from_micros((self.uptime_micros() + self.clock_offset.load(Ordering::Relaxed)) as u64)
    }

    /// Only the leader's clock counts. What this one has counted besides may have passed before the leader's last stamp.
    pub fn set_clock(&self, now: Duration) {
        // A stamp that has waited out an election is seconds old. Giving those up would date new mail early.
        const OLDEST_STAMP: Duration = Duration::from_secs(10);
        if self.now() > now + OLDEST_STAMP {
            self.clock_offset.store(now.as_micros() as i64 - self.uptime_micros(), Ordering::Relaxed);
        }
        self.advance_clock(now);
    }

    /// The leader's clock read `then`, at most `age` ago. Whatever this one had gained would enter the log if it led.
    pub fn follow_clock(&self, then: Duration, age: Duration) {
        let latest = (then + age).max(self.applied().now);
        let offset = latest.as_micros() as i64 - self.uptime_micros();
        let gain = self.clock_offset.fetch_min(offset, Ordering::Relaxed) - offset;
        *self.clock_gain.lock() += Duration::from_micros(gain.max(0) as u64);
        self.advance_clock(then);
    }

    pub fn advance_clock(&self, now: Duration) {
        self.clock_offset.fetch_max(now.as_micros() as i64 - self.uptime_micros(), Ordering::Relaxed);
    }

    fn uptime_micros(&self) -> i64 {
        self.started.elapsed().as_micros() as i64
    }
}
