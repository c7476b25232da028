mod backup;
mod damage;
mod history;
mod keeping;
mod upgrade;

use super::*;
use splitmesh_flow::{End, Planner, Request};
use splitmesh_protocol::{Outgoing, Progress, RecordKey, Stored, Write};
use splitmesh_roster::NetworkId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_sharing::{Envelope, Shape, payload_len};
use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;
use tempfile::TempDir;

const ME: OfficeId = OfficeId(1);
const PEER: OfficeId = OfficeId(2);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const LIMITS: Limits = Limits {
    messages: 1000,
    bytes: 1 << 30,
    messages_per_recipient: 1000,
    bytes_per_recipient: 1 << 30,
    retention: Duration::from_secs(3 * 24 * 3600),
    history_bytes: 1 << 30,
};

fn open(dir: &Path, run: u64) -> Result<(Store, Stored)> {
    Store::open(dir, (NetworkId([7; 32]), ME), RunId(run), LIMITS)
}

fn fresh() -> (TempDir, Store) {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path(), 1).unwrap().0;
    (dir, store)
}

/// Bytes that are found nowhere else.
fn noise(label: &str, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(label.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn content(n: u64) -> Content {
    let envelope = Envelope { filename: Some(format!("secret-{n}.txt")), content_type: None };
    Content { envelope, body: noise(&format!("body {n}"), 100 + 997 * (n as usize % 9)).into() }
}

fn draft(n: u64) -> Draft {
    let retry = Some(RetryKey::new(&n.to_be_bytes(), &content(n).body));
    Draft { to: PEER, content: content(n), deadline: DAY, retry }
}

fn accept(store: &mut Store, drafts: &[Draft]) -> std::result::Result<Vec<Admission>, Refusal> {
    let mut commit = store.begin().unwrap();
    let verdict = commit.accept(drafts, None).unwrap();
    commit.finish().unwrap();
    verdict
}

fn accept_new(store: &mut Store, numbers: impl IntoIterator<Item = u64>) -> Vec<Outgoing> {
    accept_all(store, numbers.into_iter().map(draft).collect())
}

fn accept_all(store: &mut Store, drafts: Vec<Draft>) -> Vec<Outgoing> {
    let new = |admission| match admission {
        Admission::New(outgoing) => outgoing,
        Admission::Repeat(id) => panic!("{id} was taken for a repeat"),
    };
    accept(store, &drafts).unwrap().into_iter().map(new).collect()
}

fn apply(store: &mut Store, writes: impl IntoIterator<Item = Write>) {
    let mut commit = store.begin().unwrap();
    writes.into_iter().for_each(|write| commit.apply(&write).unwrap());
    commit.finish().unwrap();
}

fn settle(id: MessageId) -> Write {
    Write::Progress { id, progress: Progress::Collected }
}

/// Moves the clock on, and does all the upkeep that is then due.
fn pass(store: &mut Store, time: Duration) {
    store.clock = Clock::starting_at(store.clock.now() + time);
    while store.prune(store.clock.now()).unwrap() {}
}

/// All that can be read of the sent messages.
fn everything(store: &Store) -> Vec<super::history::Settled> {
    let reader = store.reader().unwrap();
    let rows = reader.list_sent(Filter::default(), 1 << 20).unwrap();
    rows.into_iter().map(|row| super::history::Settled::new(row.clone(), reader.ledger(&row).unwrap())).collect()
}

fn key_bytes(id: MessageId) -> Vec<u8> {
    noise(&format!("key {id}"), 3000)
}

fn key(id: MessageId) -> Write {
    static PLAN: LazyLock<(splitmesh_flow::Ledger, splitmesh_flow::Exposure)> = LazyLock::new(|| {
        let roster = Founded::new(&Blueprint::uniform(12, 120, 0), Keys::Seeded(1)).unwrap().roster;
        let ends: Vec<_> = roster.relays().map(|(slot, _)| End { slot, mbit_s: 100, site: 0, delay_ms: 1 }).collect();
        let (rules, payload_len) = (roster.rules(), 4096);
        let request = Request { rules, sender: &ends, recipient: &ends, payload_len, kbit_s: None, seed: 1 };
        let ledger = Planner::default().plan(&request).unwrap();
        let exposure = ledger.exposure(rules);
        (ledger, exposure)
    });
    let (ledger, exposure) = PLAN.clone();
    let shape = Shape::new(ledger.n(), ledger.z(), ledger.k(), payload_len(&Envelope::default(), 0)).unwrap();
    // The sharing's number marks this message's ledger on the disk.
    let keying = Keying { sharing: sharing(id), shape, ledger, key: Key::from_bytes(key_bytes(id)) };
    Write::Key { id, keying, exposure }
}

fn sharing(id: MessageId) -> RunId {
    RunId(0x5eed_1ed6_e200_0000 + id.seq)
}

fn incoming(seq: u64) -> MessageId {
    MessageId { from: PEER, to: ME, run: RunId(99), seq }
}

fn deliver(seq: u64) -> Write {
    let key = RecordKey { peer: PEER, run: Some(RunId(99)) };
    Write::Deliver {
        id: incoming(seq),
        content: content(1000 + seq),
        redelivered: false,
        key,
        value: vec![seq as u8; 9],
    }
}

fn collect(store: &mut Store, ids: &[MessageId]) -> usize {
    let mut commit = store.begin().unwrap();
    let collected = commit.collect(ids).unwrap().len();
    commit.finish().unwrap();
    collected
}

/// `count` keyed messages in the outbox, and a tenth as many in the inbox, each in a commit of its own.
fn filled(count: u64) -> (TempDir, Store, Vec<MessageId>) {
    let (dir, mut store) = fresh();
    let ids: Vec<_> = accept_new(&mut store, 0..count).iter().map(|outgoing| outgoing.id).collect();
    apply(&mut store, ids.iter().copied().map(key));
    (0..count / 10).for_each(|seq| apply(&mut store, [deliver(seq)]));
    (dir, store, ids)
}

fn is_intact(store: &Store, id: MessageId) -> bool {
    let (loaded, keying) = match store.load(id) {
        Ok((loaded, keying)) => (loaded, keying.expect("it was keyed")),
        Err(Error::Damaged(_) | Error::Unreadable(_)) => return false,
        Err(error) => panic!("{error}"),
    };
    let Write::Key { keying: written, .. } = key(id) else { unreachable!() };
    assert!(loaded.body == content(id.seq).body && loaded.envelope == content(id.seq).envelope, "wrong content");
    assert!(keying.key.as_bytes() == key_bytes(id) && keying.sharing == sharing(id), "wrong key");
    assert_eq!(rows::encode(&(keying.ledger, keying.shape)), rows::encode(&(written.ledger, written.shape)));
    true
}

fn erase_all(store: &mut Store) {
    while store.has_bytes_to_erase() {
        store.erase().unwrap();
    }
}

fn position(haystack: &[u8], needle: &[u8]) -> Option<usize> {
    haystack.windows(needle.len()).position(|window| window == needle)
}

fn is_on_disk(dir: &Path, bytes: &[u8]) -> bool {
    fs::read_dir(dir).unwrap().any(|file| position(&fs::read(file.unwrap().path()).unwrap(), &bytes[..12]).is_some())
}
