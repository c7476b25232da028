mod backup;
mod bad_bodies;
mod damage;
mod dropped_writes;
mod early;
mod encryption;
mod files;
mod history;
mod keeping;
mod listing;
mod model;
mod old_history;
mod pages;
mod parity;
mod reading;
mod redo;
mod replacing;
mod salvage;
mod upgrade;

use crate::content::bodies;
use crate::database::commit_count;
use crate::tables::{documents, keys};
use crate::*;
use splitmesh_flow::{End, Planner, Request};
use splitmesh_protocol::store::{
    Admission, Change, Command, Content, Draft, EpochState, Keying, Outgoing, Refusal, Stored, Tables, Verdict,
};
use splitmesh_protocol::{MessageId, QueueId, Ranges, Stream};
use splitmesh_roster::NetworkId;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use splitmesh_sharing::{Envelope, Key, Shape, payload_len};
use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use tempfile::TempDir;

const ME: OfficeId = OfficeId(1);
const PEER: OfficeId = OfficeId(2);
const OWNER: Owner = Owner { network: NetworkId([7; 32]), office: ME };
const KEY: DiskKey = DiskKey([9; 32]);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(24 * 3600);
const LIMITS: Limits = Limits {
    outbox: store::Limits {
        messages: 1000,
        bytes: 1 << 30,
        messages_per_recipient: 1000,
        bytes_per_recipient: 1 << 30,
    },
    retention: Duration::from_secs(3 * 24 * 3600),
    history_bytes: 1 << 30,
};

fn open(dir: &Path, run: u64) -> Result<(Store, Stored)> {
    Store::open(dir, OWNER, &KEY, Incarnation(run), LIMITS)
}

fn restore(backup: &[u8], dir: &Path, owner: Owner, key: &DiskKey, recovery_key: Option<&DiskKey>) -> Result<()> {
    Restored::from(backup, dir, owner, key, recovery_key)?.put_in_place()
}

fn fresh() -> (TempDir, Store) {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path(), 1).unwrap().0;
    (dir, store)
}

fn set_members(store: &mut Store, members: &[MemberId]) {
    let mut commit = store.begin().unwrap();
    let serving = &Vec::from_iter(members.iter().map(|&member| (member, 0)));
    commit.members.on_view(splitmesh_placement::View { members, serving, ..Default::default() });
    commit.note_replication(Default::default()).unwrap();
    commit.finish().unwrap();
    store.commit_as_company_allows().unwrap();
}

/// Bytes that are found nowhere else.
fn noise(label: &str, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(label.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn content(n: u64) -> Content {
    let envelope = Envelope { filename: Some(format!("secret-{n}.txt")), ..Envelope::default() };
    Content { envelope, body: noise(&format!("body {n}"), 100 + 997 * (n as usize % 9)).into() }
}

fn draft(n: u64) -> Draft {
    let retry = Some(retry_key(&n.to_be_bytes(), &content(n).body));
    Draft { to: PEER, content: content(n), deadline: DAY, retry, payer: Default::default() }
}

fn accept(store: &mut Store, drafts: &[Draft]) -> std::result::Result<Vec<Admission>, Refusal> {
    match apply(store, [Command::Accept(drafts.to_vec())]).remove(0) {
        Change::Accepted(admissions) => Ok(admissions),
        Change::Refused(refusal) => Err(refusal),
        other => panic!("{other:?}"),
    }
}

fn accept_new(store: &mut Store, numbers: impl IntoIterator<Item = u64>) -> Vec<Outgoing> {
    accept_all(store, numbers.into_iter().map(draft).collect())
}

fn accept_all(store: &mut Store, drafts: Vec<Draft>) -> Vec<Outgoing> {
    let new = |admission| match admission {
        Admission::New(outgoing, _) => outgoing,
        Admission::Repeat(id) => panic!("{id} was taken for a repeat"),
    };
    accept(store, &drafts).unwrap().into_iter().map(new).collect()
}

fn apply(store: &mut Store, commands: impl IntoIterator<Item = Command>) -> Vec<Change> {
    let mut commit = store.begin().unwrap();
    let changes = commands.into_iter().flat_map(|command| commit.apply(&command).unwrap()).collect();
    commit.finish().unwrap();
    changes
}

fn settle(id: MessageId) -> Command {
    verdict(id, Verdict::Collected)
}

/// For a message with no channel or priority, as are the next two.
fn verdict(id: MessageId, verdict: Verdict) -> Command {
    Command::Settle { queue: queue(id), positions: Ranges::from(id.seq..id.seq + 1), verdict }
}

fn queue(id: MessageId) -> QueueId {
    QueueId { peer: id.to, stream: Stream::DEFAULT, incarnation: id.incarnation }
}

/// `None` if it is damaged or gone.
fn load(store: &mut Store, id: MessageId) -> Option<store::Message> {
    // A row that cannot be read is looked for where the default channel has it.
    let row = store.db.sent(id).ok().flatten();
    let (queue, position) = row.map_or((queue(id), id.seq), |row| (row.message.queue(), row.message.position));
    let request = Load { ticket: 0, queue, positions: Ranges::from(position..position + 1), bytes: usize::MAX };
    store.load(&request).unwrap().messages.pop()
}

fn unsettled(stored: &Stored) -> Vec<u64> {
    stored.outbox.values().flat_map(|queue| queue.unsettled.iter().flatten()).collect()
}

fn uncollected(stored: &Stored) -> Vec<u64> {
    stored.inbox.values().flat_map(|queue| queue.uncollected.iter().flatten()).collect()
}

fn count(store: &Store, rows: &str) -> u64 {
    store.db.query_row(&format!("SELECT count(*) FROM {rows}"), [], |row| row.get(0)).unwrap()
}

/// The rows of messages that have settled and are not yet packed.
const UNPACKED: &str = "sent WHERE queue IS NULL";

/// Moves the clock on, and does all the upkeep that is then due.
fn pass(store: &mut Store, time: Duration) {
    store.clock = Clock::starting_at(store.clock.now() + time);
    while store.prune(store.clock.now()).unwrap() {}
}

/// All that can be read of the sent messages.
fn everything(store: &Store) -> Vec<super::history::Settled> {
    let reader = store.reader().unwrap();
    let rows = reader.list_sent(Filter::default(), 1 << 20).unwrap();
    rows.into_iter().map(|row| super::history::Settled::new(row.clone(), reader.ledgers(&row).unwrap())).collect()
}

fn key_bytes(id: MessageId) -> Vec<u8> {
    noise(&format!("key {id}"), 3000)
}

fn key(id: MessageId) -> Command {
    key_train(&[id])
}

fn key_train(ids: &[MessageId]) -> Command {
    static PLAN: LazyLock<(Arc<splitmesh_flow::Ledger>, splitmesh_flow::Exposure)> = LazyLock::new(|| {
        let roster = Founded::new(&Blueprint::uniform(12, 120, 0), Keys::Seeded(1)).unwrap().roster;
        let ends: Vec<_> = roster.relays().map(|(slot, _)| End { slot, mbit_s: 100, site: 0, delay_ms: 1 }).collect();
        let (rules, payload_len) = (roster.rules(), 4096);
        let request = Request { rules, sender: &ends, recipient: &ends, payload_len, kbit_s: None, seed: 1 };
        let ledger = Planner::default().plan(&request).unwrap();
        let exposure = ledger.exposure(rules);
        (Arc::new(ledger), exposure)
    });
    let (ledger, exposure) = PLAN.clone();
    let shape = Shape::new(ledger.n(), ledger.z(), ledger.k(), payload_len(&Envelope::default(), 0)).unwrap();
    let keying = |id| Keying {
        sharing: sharing(id),
        rescue: 0,
        patch_key: None,
        shape,
        ledger: ledger.clone(),
        key: Key::from_bytes(key_bytes(id)),
    };
    Command::Key { keyings: ids.iter().map(|&id| (id, keying(id))).collect(), exposure }
}

fn sharing(id: MessageId) -> Incarnation {
    Incarnation(0x5eed_1ed6_e200_0000 + id.seq)
}

fn incoming(seq: u64) -> MessageId {
    MessageId { from: PEER, to: ME, incarnation: Incarnation(99), seq }
}

fn deliver(seq: u64) -> Command {
    delivery(incoming(seq), content(1000 + seq))
}

fn delivery(id: MessageId, content: Content) -> Command {
    Command::Deliver { id, content, in_doubt: false, is_direct: true, rank: 1, era: Default::default() }
}

fn collect(store: &mut Store, ids: &[MessageId]) -> usize {
    apply(store, [Command::Collect(ids.to_vec())]).len()
}

/// `count` keyed messages in the outbox, and a tenth as many in the inbox, each in a commit of its own.
fn filled(count: u64) -> (TempDir, Store, Vec<MessageId>) {
    let (dir, mut store) = fresh();
    let ids: Vec<_> = accept_new(&mut store, 0..count).iter().map(|outgoing| outgoing.id).collect();
    apply(&mut store, ids.iter().copied().map(key));
    (0..count / 10).for_each(|seq| drop(apply(&mut store, [deliver(seq)])));
    (dir, store, ids)
}

fn is_intact(store: &mut Store, id: MessageId) -> bool {
    let Some(store::Message { content: loaded, keying, keyed, .. }) = load(store, id) else { return false };
    let Command::Key { keyings, .. } = key(id) else { unreachable!() };
    assert!(keyed, "it was keyed");
    assert!(loaded.body == content(id.seq).body, "wrong body");
    assert_eq!(loaded.envelope.filename, content(id.seq).envelope.filename);
    let (Some(keying), written) = (keying, &keyings[0].1) else { return false };
    assert!(keying.key.as_bytes() == key_bytes(id) && keying.sharing == sharing(id), "wrong key");
    assert_eq!((&keying.ledger, keying.shape), (&written.ledger, written.shape));
    true
}

/// The start and the end of a sent or received message's content and key, as they lie on the disk before the parity.
fn ciphertexts(store: &Store, id: MessageId) -> Vec<Vec<u8>> {
    let file = fs::read(store.dir.join(bodies::FILE)).unwrap();
    let ranges: Vec<_> = match store.db.sent(id).unwrap() {
        Some(row) => row.stored_bytes().collect(),
        None => vec![store.db.in_inbox(id).unwrap().unwrap().content.bytes()],
    };
    let ends = ranges.into_iter().flat_map(|bytes| [bytes.start, bytes.end - 4096 - 16]);
    ends.map(|at| file[at as usize..][..16].to_vec()).collect()
}

/// The ciphertext that begins there, beyond its parity.
fn spoil_content(store: &Store, start: u64) {
    for at in [start, start + 4096] {
        std::os::unix::fs::FileExt::write_all_at(&*store.file.file, &[0; 16], at).unwrap();
    }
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

/// Where each page of a table or an index begins, in the order of its tree. The log is copied into the file first.
fn pages_of(store: &Store, tree: &str) -> Vec<usize> {
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    let mut pages = store.db.prepare("SELECT pgoffset FROM dbstat WHERE name = ? ORDER BY path").unwrap();
    pages.query_map([tree], |row| row.get(0)).unwrap().map(|page| page.unwrap()).collect()
}

fn change_database(dir: &TempDir, change: impl FnOnce(&mut [u8])) {
    let file = database::open_private(&dir.path().join(database::FILE)).unwrap();
    let mut bytes = fs::read(dir.path().join(database::FILE)).unwrap();
    change(&mut bytes);
    std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
}

/// Zeroes the first sector of each.
fn spoil_pages(dir: &TempDir, pages: &[usize]) {
    change_database(dir, |bytes| pages.iter().for_each(|&page| bytes[page..][..512].fill(0)));
}

fn spoil_roots(dir: &TempDir, store: Store, trees: &[&str]) {
    let roots = Vec::from_iter(trees.iter().map(|tree| pages_of(&store, tree)[0]));
    drop(store);
    spoil_pages(dir, &roots);
}

/// The number of rows on a page, and where the first begins.
fn cells(bytes: &[u8], page: usize) -> (usize, usize) {
    let number = |at| usize::from(u16::from_be_bytes([bytes[page + at], bytes[page + at + 1]]));
    (number(3), page + number(8))
}

/// How many repeats are refused because their keys are lost. Each of the others must be known for a repeat.
fn refused_repeats(store: &mut Store, sent: &[MessageId]) -> usize {
    let is_refused = |id: &&MessageId| match store.begin().unwrap().apply(&Command::Accept(vec![draft(id.seq)])) {
        Err(Error::Lost(_)) => true,
        answer => {
            let answer = answer.unwrap();
            let is_repeat = matches!(&answer[..], [Change::Accepted(it)] if matches!(it[..], [Admission::Repeat(_)]));
            assert!(is_repeat, "a repeat is accepted afresh");
            false
        }
    };
    sent.iter().filter(is_refused).count()
}
