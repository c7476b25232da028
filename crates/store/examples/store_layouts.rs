//! Times three places to keep bodies, under the six commits that a message costs: `journal/store.md`.
//!
//!     cargo run --release -p splitmesh-store --example store_layouts -- reused|blobs|files STORES RATE GROUP DIR
//!
//! `reused` is the real store. The other two are bare: no encryption, indexes or idempotency keys.

use anyhow::{Result, bail};
use bytes::Bytes;
use rusqlite::{Connection, params};
use splitmesh_flow::{End, Exposure, Planner, Request};
use splitmesh_protocol::store::{self, Change, Command, Content, Draft, Keying, Verdict};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, Stream};
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::{Envelope, Key, Shape};
use splitmesh_store::{DiskKey, Limits, Store, retry_key};
use std::fs::{self, File};
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const SECONDS: f64 = 15.0;
const THREADS: usize = 16;
/// The `files` layout keeps anything smaller in SQLite.
const SMALLEST_FILE: usize = 64 << 10;

trait Layout: Send {
    fn accept(&mut self, bodies: &[Bytes]) -> Result<()>;
    /// Key, deliver, collect, and two changes of state, for the group last accepted.
    fn finish(&mut self, bodies: &[Bytes]) -> Result<()>;
}

/// A key is about this much of a body, at 120 shares.
fn key_of(body: &Bytes) -> Bytes {
    body.slice(..body.len() * 36 / 76)
}

struct Reused {
    store: Store,
    plan: (Keying, Exposure),
    ids: Vec<MessageId>,
    last_erased: Instant,
}

impl Reused {
    fn commit(&mut self, commands: impl IntoIterator<Item = Command>) -> Result<Option<Change>> {
        let mut commit = self.store.begin()?;
        let last = commands
            .into_iter()
            .try_fold(None, |_, command| commit.apply(&command).map(|mut changes| changes.pop()))?;
        commit.finish()?;
        Ok(last)
    }
}

fn content(body: &Bytes) -> Content {
    Content { envelope: Envelope::default(), body: body.clone() }
}

impl Layout for Reused {
    fn accept(&mut self, bodies: &[Bytes]) -> Result<()> {
        let drafts = (self.store.totals().header.accepted..).zip(bodies).map(|(n, body)| {
            let retry = Some(retry_key(&n.to_be_bytes(), body));
            Draft {
                to: OfficeId(1),
                content: content(body),
                deadline: Duration::from_secs(60),
                retry,
                payer: Default::default(),
            }
        });
        let accept = Command::Accept(drafts.collect());
        let Some(Change::Accepted(admissions)) = self.commit([accept])? else { bail!("the store refused a message") };
        self.ids = admissions.iter().map(|admission| admission.id()).collect();
        Ok(())
    }

    fn finish(&mut self, bodies: &[Bytes]) -> Result<()> {
        let ((keying, exposure), ids) = (self.plan.clone(), self.ids.clone());
        let messages = || ids.iter().copied().zip(bodies);
        let keyings =
            messages().map(|(id, body)| (id, Keying { key: Key::from_bytes(key_of(body).into()), ..keying.clone() }));
        self.commit([Command::Key { keyings: keyings.collect(), exposure }])?;
        let (in_doubt, rank, era) = (false, 1, Default::default());
        self.commit(messages().map(|(id, body)| Command::Deliver {
            id,
            content: content(body),
            in_doubt,
            is_direct: true,
            rank,
            era,
        }))?;
        let queue = QueueId { peer: ids[0].to, stream: Stream::DEFAULT, incarnation: ids[0].incarnation };
        let settle =
            |verdict| Command::Settle { queue, positions: ids.iter().map(|id| id.seq).collect::<Ranges>(), verdict };
        self.commit([settle(Verdict::Delivered)])?;
        self.commit([Command::Collect(ids.clone())])?;
        self.commit([settle(Verdict::Collected)])?;
        while self.store.has_spans_to_pack() {
            self.store.prune(self.store.clock().now())?;
        }
        if self.store.is_checkpoint_due() {
            self.store.checkpoint().unwrap();
        }
        // As many rounds of erasing as an office would have done since the last group.
        for _ in 0..(self.last_erased.elapsed().as_millis() / 250).min(2) {
            while self.store.erase()? {}
            self.last_erased = Instant::now();
        }
        Ok(())
    }
}

struct Bare {
    db: Connection,
    dir: PathBuf,
    smallest_file: usize,
}

impl Bare {
    fn put(&mut self, kind: &str, parts: impl Iterator<Item = Bytes>) -> Result<()> {
        let commit = self.db.transaction()?;
        let mut has_files = false;
        for (n, mut part) in parts.enumerate() {
            if part.len() >= self.smallest_file {
                let mut file = File::create(self.dir.join(format!("{kind}-{n}")))?;
                file.write_all(&std::mem::take(&mut part))?;
                file.sync_data()?;
                has_files = true;
            }
            commit.prepare_cached("INSERT INTO parts VALUES (?, ?, ?)")?.execute(params![kind, n, &part[..]])?;
        }
        if has_files {
            File::open(&self.dir)?.sync_all()?;
        }
        Ok(commit.commit()?)
    }

    fn delete(&mut self, kinds: &str) -> Result<()> {
        let files = format!("SELECT kind || '-' || n FROM parts WHERE kind IN ({kinds}) AND length(bytes) = 0");
        let files: Vec<String> = self.db.prepare_cached(&files)?.query_map([], |row| row.get(0))?.flatten().collect();
        self.db.prepare_cached(&format!("DELETE FROM parts WHERE kind IN ({kinds})"))?.execute([])?;
        Ok(files.iter().try_for_each(|file| fs::remove_file(self.dir.join(file)))?)
    }
}

impl Layout for Bare {
    fn accept(&mut self, bodies: &[Bytes]) -> Result<()> {
        self.put("out", bodies.iter().cloned())
    }

    fn finish(&mut self, bodies: &[Bytes]) -> Result<()> {
        self.put("key", bodies.iter().map(key_of))?;
        self.put("in", bodies.iter().cloned())?;
        self.put("state", bodies.iter().map(|body| body.slice(..1)))?;
        self.delete("'in'")?;
        self.delete("'out', 'key', 'state'")
    }
}

fn open(layout: &str, dir: &Path, plan: &(Keying, Exposure)) -> Result<Box<dyn Layout>> {
    fs::create_dir(dir)?;
    let smallest_file = match layout {
        "blobs" => usize::MAX,
        "files" => SMALLEST_FILE,
        "reused" => {
            let (any, retention) = (1 << 40, Duration::ZERO);
            let outbox =
                store::Limits { messages: any, bytes: any, messages_per_recipient: any, bytes_per_recipient: any };
            let owner = splitmesh_store::Owner { network: NetworkId([0; 32]), office: OfficeId(0) };
            let store = Store::open(
                dir,
                owner,
                &DiskKey([0; 32]),
                Incarnation(1),
                Limits { outbox, retention, history_bytes: any },
            )?
            .0;
            return Ok(Box::new(Reused { store, plan: plan.clone(), ids: Vec::new(), last_erased: Instant::now() }));
        }
        _ => bail!("the layouts are reused, blobs and files"),
    };
    let db = Connection::open(dir.join("bare.db"))?;
    db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = ON")?;
    db.execute_batch("CREATE TABLE parts (kind, n, bytes)")?;
    Ok(Box::new(Bare { db, dir: dir.to_owned(), smallest_file }))
}

fn plan() -> Result<(Keying, Exposure)> {
    let roster = Founded::new(&Blueprint::uniform(12, 120, 0), Keys::Seeded(1))?.roster;
    let ends: Vec<_> = roster.relays().map(|(slot, _)| End { slot, mbit_s: 100, site: 0, delay_ms: 1 }).collect();
    let (rules, payload_len) = (roster.rules(), 32 << 10);
    let request = Request { rules, sender: &ends, recipient: &ends, payload_len, kbit_s: None, seed: 1 };
    let Ok(ledger) = Planner::default().plan(&request) else { bail!("120 relays have no plan") };
    let (shape, exposure) = (Shape::new(ledger.n(), ledger.z(), ledger.k(), payload_len)?, ledger.exposure(rules));
    Ok((
        Keying {
            sharing: Incarnation(1),
            rescue: 0,
            patch_key: None,
            shape,
            ledger: ledger.into(),
            key: Key::from_bytes(Vec::new()),
        },
        exposure,
    ))
}

/// The mission's sizes: log-normal around 32 KB, from 4 KB to 2 MB.
fn size(n: usize) -> usize {
    let draws = blake3::hash(&n.to_le_bytes());
    let normal = draws.as_bytes()[..12].iter().map(|&byte| f64::from(byte) / 255.0).sum::<f64>() - 6.0;
    (32_768.0 * (1.5 * normal).exp()).clamp(4096.0, 2_097_152.0) as usize
}

/// Plays groups `first`, `first + step`, ... as they fall due, and gives the wait for each to be accepted.
fn play(
    stores: &mut [Box<dyn Layout>],
    first: usize,
    step: usize,
    (gap, group): (f64, usize),
) -> Result<Vec<Duration>> {
    let mut noise = vec![0; 2 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut noise);
    let (noise, start, mut waits) = (Bytes::from(noise), Instant::now(), Vec::new());
    for n in (first..(SECONDS / gap) as usize).step_by(step).take_while(|_| start.elapsed().as_secs_f64() < SECONDS) {
        let due = start + Duration::from_secs_f64(gap * n as f64);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let bodies: Vec<_> = (0..group).map(|each| noise.slice(..size(n * group + each))).collect();
        let (store, began) = (&mut stores[waits.len() % stores.len()], Instant::now());
        store.accept(&bodies)?;
        waits.push(began.elapsed());
        store.finish(&bodies)?;
    }
    Ok(waits)
}

/// CPU seconds and bytes written so far.
fn usage() -> Result<(f64, f64)> {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let io = fs::read_to_string("/proc/self/io")?;
    let Some(written) = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")) else { bail!("no I/O counts") };
    Ok((Duration::try_from(cpu)?.as_secs_f64(), written.parse()?))
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [layout, stores, rate, group, dir] = &arguments[..] else { bail!("expected LAYOUT STORES RATE GROUP DIR") };
    let (count, rate, group): (usize, f64, usize) = (stores.parse()?, rate.parse()?, group.parse()?);
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (dir, plan) = (tempfile::tempdir_in(dir)?, plan()?);
    let mut stores =
        (0..count).map(|n| open(layout, &dir.path().join(n.to_string()), &plan)).collect::<Result<Vec<_>>>()?;

    let before = usage()?;
    let shares: Vec<_> = stores.chunks_mut(count.div_ceil(THREADS)).collect();
    let (threads, pace) = (shares.len(), (group as f64 / rate, group));
    let mut waits = std::thread::scope(|scope| {
        let players = (0..).zip(shares).map(|(first, share)| scope.spawn(move || play(share, first, threads, pace)));
        let players: Vec<_> = players.collect();
        players.into_iter().map(|player| player.join().expect("a player panicked")).collect::<Result<Vec<_>>>()
    })?
    .concat();
    let after = usage()?;

    waits.sort();
    let messages = (waits.len() * group) as f64;
    println!(
        "{layout}: {:.0} messages/s, accept p50 {:.1?} p99 {:.1?}, {:.2} ms CPU and {:.0} KB written a message",
        messages / SECONDS,
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100],
        (after.0 - before.0) * 1e3 / messages,
        (after.1 - before.1) / 1e3 / messages,
    );
    Ok(())
}
