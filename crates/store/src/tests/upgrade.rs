//! Stores and backups of the released versions, against what those versions' API said of them. See `tests/released`.

use super::*;
use serde_json::Value;
use splitmesh_protocol::store::Deadline;

const FILES: [&str; 4] = [database::FILE, database::LOG_FILE, bodies::FILE, commit_count::FILE];

/// A line of a released version's audit.
#[derive(serde::Deserialize)]
struct AuditEntry {
    id: String,
    cursor: String,
    accepted_at: u64,
    exposure: Value,
    sharing: Option<String>,
    shape: Option<splitmesh_sharing::Shape>,
    ledger: Option<splitmesh_flow::Ledger>,
}

struct Fixture {
    folder: &'static str,
    /// What each body starts with. The message's number follows.
    body: &'static str,
    sent: usize,
    unsettled: &'static [usize],
    uncollected: &'static [usize],
    /// Incarnations that accepted mail.
    starts: usize,
    /// Those that were sent on a channel.
    on_channel: &'static [usize],
}

const SENDER: Fixture = Fixture {
    folder: "format-2/sender",
    body: "secret body",
    sent: 146,
    unsettled: &[135, 140, 141, 142, 143, 144, 145],
    uncollected: &[],
    starts: 3,
    on_channel: &[],
};
const RECIPIENT: Fixture =
    Fixture { folder: "format-2/recipient", sent: 0, unsettled: &[], uncollected: &[135, 140], starts: 0, ..SENDER };
const ENCRYPTED: [Fixture; 10] = [
    Fixture { folder: "format-3/sender", on_channel: &[138, 140, 141, 145], ..SENDER },
    Fixture { folder: "format-3/recipient", ..RECIPIENT },
    Fixture { folder: "format-4/sender", on_channel: &[138, 140, 141, 145], ..SENDER },
    Fixture { folder: "format-4/recipient", ..RECIPIENT },
    Fixture { folder: "format-5/sender", on_channel: &[138, 140, 141, 145], ..SENDER },
    Fixture { folder: "format-5/recipient", ..RECIPIENT },
    Fixture { folder: "format-6/sender", on_channel: &[138, 140, 141, 145], ..SENDER },
    Fixture { folder: "format-6/recipient", ..RECIPIENT },
    Fixture { folder: "format-7/sender", on_channel: &[138, 140, 141, 145], ..SENDER },
    Fixture { folder: "format-7/recipient", ..RECIPIENT },
];

/// Those that were not encrypted.
const FIXTURES: [Fixture; 3] = [
    Fixture {
        folder: "format-1",
        body: "body",
        sent: 141,
        unsettled: &[135, 140],
        uncollected: &[1000],
        starts: 1,
        ..SENDER
    },
    SENDER,
    RECIPIENT,
];

impl Fixture {
    fn file(&self, name: &str) -> Vec<u8> {
        let path = format!("{}/tests/released/{}/{name}.zst", env!("CARGO_MANIFEST_DIR"), self.folder);
        zstd::decode_all(fs::File::open(path).unwrap()).unwrap()
    }

    fn listed(&self, name: &str, field: &str) -> Vec<Value> {
        serde_json::from_slice::<Value>(&self.file(name)).unwrap()[field].as_array().unwrap().clone()
    }

    fn store(&self) -> TempDir {
        let dir = tempfile::tempdir().unwrap();
        FILES.iter().for_each(|file| fs::write(dir.path().join(file), self.file(file)).unwrap());
        dir
    }

    fn is_encrypted(&self) -> bool {
        self.folder >= "format-3"
    }

    fn key(&self) -> DiskKey {
        if !self.is_encrypted() {
            return KEY;
        }
        let text = String::from_utf8(self.file("recovery-key")).unwrap();
        let digits = text.trim().strip_prefix("recovery1-").unwrap().replace('-', "");
        DiskKey(hex::decode(&digits[..64]).unwrap().try_into().unwrap())
    }

    fn owner(&self) -> Owner {
        let dir = self.store();
        if self.is_encrypted() {
            let db = Database::unlock(database::connect(dir.path()).unwrap(), &self.key()).unwrap();
            return crate::upgrade::owner_and_commits(&db).unwrap().0;
        }
        let row: Vec<u8> =
            database::connect(dir.path()).unwrap().query_row("SELECT row FROM totals", [], |row| row.get(0)).unwrap();
        cipher::unchecksummed(&row, "totals").unwrap()
    }

    fn open(&self, dir: &TempDir) -> Result<(Store, Stored)> {
        Store::open(dir.path(), self.owner(), &self.key(), Incarnation(2), LIMITS)
    }

    fn body(&self, n: usize) -> Vec<u8> {
        format!("{} {n}", self.body).into_bytes()
    }

    fn assert_is_whole(&self, store: &mut Store, stored: &Stored) {
        let (kept, reader) = (everything(store), store.reader().unwrap());
        assert_eq!((kept.len(), unsettled(stored).len()), (self.sent, self.unsettled.len()));
        if self.sent > 0 {
            self.assert_history_is_whole(store, &kept);
        }
        for &n in self.unsettled {
            let store::Message { content, keying, .. } = load(store, kept[n].row.id).unwrap();
            let mut added = Envelope { filename: None, content_type: None, ..content.envelope };
            assert_eq!(added.channel.take().is_some(), self.on_channel.contains(&n));
            if self.is_encrypted() {
                (added.position, added.sent_at_ms) = (None, None);
            }
            if self.folder >= "format-4" {
                assert_eq!(added.stream.take().is_some(), self.on_channel.contains(&n));
            }
            if self.folder >= "format-6" {
                assert!(added.password.take().is_some() && added.origin.take().is_some());
                added.undated_at_ms = None;
            }
            if self.folder >= "format-7" {
                assert!(added.salt.take().is_some());
                (added.commitment, added.link) = (None, None);
            }
            assert!(content.body == self.body(n) && added == Envelope::default(), "its shares would change");
            assert_eq!(
                keying.map(|keying| (*keying.ledger).clone()),
                kept[n].ledgers.first().cloned().map(|stored| stored.ledger)
            );
        }
        let starts: Vec<_> = stored.starts.iter().chain(&stored.header.start).filter(|start| start.had_mail).collect();
        let mut runs: Vec<_> = kept.iter().map(|message| message.row.id.incarnation).collect();
        runs.dedup();
        assert!(starts.len() == self.starts && starts.iter().map(|start| start.incarnation).eq(runs));

        let inbox = reader.list_inbox(InboxFilter::default(), 9).unwrap();
        assert_eq!(inbox.len(), self.uncollected.len());
        for ((row, &n), rank) in inbox.iter().zip(self.uncollected).zip(1..) {
            assert_eq!(reader.body(row).unwrap().unwrap(), self.body(n));
            let channel = Stream::by_name(&reader.envelope(row).unwrap().unwrap());
            assert!(row.message.stream == channel || self.folder >= "format-4");
            let (_, cursor) = stored.cursors.iter().find(|(queue, _)| *queue == row.message.queue()).unwrap();
            assert!(cursor.next > row.message.position && cursor.rank >= rank && cursor.channel == Some(channel));
        }
    }

    fn assert_history_is_whole(&self, store: &mut Store, kept: &[crate::history::Settled]) {
        let (listed, reader) = (self.listed("messages.json", "messages"), store.reader().unwrap());
        let audit =
            self.listed("audit.json", "ledgers").into_iter().map(|entry| serde_json::from_value(entry).unwrap());
        let audit: Vec<AuditEntry> = audit.collect();
        assert_eq!(audit.len(), kept.iter().filter(|message| message.ledgers.len() == 1).count());
        for (n, (message, listed)) in kept.iter().zip(listed).enumerate() {
            let row = &message.row;
            let state = format!("{:?}", Stage::from(row.progress)).to_lowercase().replace("pending", "waiting");
            assert!(row.id.to_string() == listed["id"] && state == listed["state"] && row.bytes() == listed["bytes"]);
            let found = reader.sent(row.id).unwrap().unwrap();
            assert_eq!((found.order, reader.filename(&found).as_deref()), (row.order, listed["filename"].as_str()));
            let mut retry = retry_key(format!("key {n}").as_bytes(), &self.body(n));
            if self.on_channel.contains(&n) {
                // The API binds the channel to the key.
                retry.fingerprint = keys::first_use(&store.db, retry.key, store.now()).unwrap().unwrap().1;
            }
            let retry = Some(retry);
            let again = accept(store, &[Draft { to: row.id.to, retry, ..draft(0) }]).unwrap();
            assert!(matches!(again[..], [Admission::Repeat(id)] if id == row.id));
        }
        for (message, audited) in kept.iter().zip(audit) {
            let (row, stored) = (&message.row, message.ledgers[0].clone());
            assert_eq!(
                (row.id.to_string(), row.order.to_string(), row.accepted_at),
                (audited.id, audited.cursor.rsplit('-').next().unwrap().into(), audited.accepted_at)
            );
            let exposure = row.exposure.as_ref().unwrap();
            assert_eq!(exposure.worst_coalition, audited.exposure["worst_coalition"]);
            let shares = audited.exposure["by_operator"].as_array().unwrap().iter().map(|each| each["shares"].clone());
            assert!(shares.eq(exposure.by_operator.iter().map(|each| each.1)));
            assert_eq!(Some(format!("{:016x}", stored.sharing.0)), audited.sharing);
            assert_eq!((Some(stored.shape), Some(stored.ledger)), (audited.shape, audited.ledger));
        }
    }
}

#[test]
fn a_released_store_opens_whole_is_packed_and_expires() {
    for fixture in FIXTURES.into_iter().chain(ENCRYPTED) {
        let dir = fixture.store();
        let (mut store, stored) = fixture.open(&dir).unwrap();
        assert_eq!(database::format(&store.db).unwrap(), database::FORMAT);
        // Format 3 can tell that it has been copied.
        assert_eq!(stored.header.epoch_state, if fixture.is_encrypted() { EpochState::Old } else { EpochState::First });
        fixture.assert_is_whole(&mut store, &stored);
        pass(&mut store, 13 * HOUR);
        assert_eq!(count(&store, UNPACKED), 0);
        fixture.assert_is_whole(&mut store, &stored);
        pass(&mut store, 3 * DAY);
        assert_eq!([everything(&store).len(), count(&store, "keys") as usize], [fixture.unsettled.len(); 2]);
    }
}

/// `make_pair.py` says what it has.
const WORKER: Fixture = Fixture { folder: "format-5/worker", ..SENDER };

#[test]
fn deadlines_and_half_a_file_outlast_the_upgrade() {
    let (opened, restored) = (WORKER.store(), tempfile::tempdir().unwrap());
    restore(&WORKER.file("backup")[..], restored.path(), WORKER.owner(), &WORKER.key(), None).unwrap();
    for dir in [opened, restored] {
        let (mut store, _) = WORKER.open(&dir).unwrap();
        let reader = store.reader().unwrap();
        let inbox = reader.list_inbox(InboxFilter::default(), 9).unwrap();
        let bodies = Vec::from_iter(inbox.iter().map(|row| reader.body(row).unwrap().unwrap().to_vec()));
        assert_eq!(bodies, [&b"job 0"[..], b"job 1", b"job 2", &[b'x'; 1000]]);

        let sent = Vec::from_iter(everything(&store).into_iter().map(|message| message.row.id));
        let queued = Vec::from_iter(sent[2..].iter().map(|&id| load(&mut store, id).unwrap()));
        let bodies = Vec::from_iter(queued.iter().map(|message| &message.content.body[..]));
        assert_eq!(bodies, [&[b'x'; 1000][..], b"within an hour", b"accepted with no link"]);
        assert_eq!(Vec::from_iter(queued.iter().map(|message| message.keying.is_some())), [true, false, false]);
        let deadline = |id| store.db.sent(id).unwrap().unwrap().message.deadline;
        assert!(matches!([deadline(sent[3]), deadline(sent[4])], [Deadline::Network(_), Deadline::Running(_)]));
    }
}

#[test]
fn an_upgraded_store_has_the_tables_and_indexes_of_a_new_one() {
    let names = |store: Store| {
        let mut names = store.db.prepare("SELECT type || name || tbl_name FROM sqlite_schema ORDER BY 1").unwrap();
        Vec::from_iter(names.query_map([], |row| row.get::<_, String>(0)).unwrap().map(|name| name.unwrap()))
    };
    let new = names(open(tempfile::tempdir().unwrap().path(), 1).unwrap().0);
    for fixture in FIXTURES.into_iter().chain(ENCRYPTED) {
        assert_eq!(names(fixture.open(&fixture.store()).unwrap().0), new, "{}", fixture.folder);
    }
}

#[test]
fn an_upgrade_overwrites_every_old_file() {
    for fixture in FIXTURES {
        let dir = fixture.store();
        // These still reach the old files' blocks after their names are gone.
        let old = FILES.map(|file| fs::File::open(dir.path().join(file)).unwrap());
        drop(fixture.open(&dir).unwrap());
        for file in old {
            let left = std::io::read_to_string(file).unwrap();
            assert!(!left.is_empty() && left.bytes().all(|byte| byte == 0));
        }
        let files = fs::read_dir(dir.path()).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
        assert!(
            files.into_iter().all(|file| position(&file, b"body 1").is_none() && position(&file, b"name-1").is_none())
        );
    }
}

#[test]
fn a_released_backup_restores_and_so_does_one_of_its_upgraded_store() {
    for fixture in FIXTURES.into_iter().chain(ENCRYPTED) {
        let mut backup = fixture.file("backup");
        for _ in 0..2 {
            let dir = tempfile::tempdir().unwrap();
            verify_backup(&backup[..]).unwrap();
            restore(&backup[..], dir.path(), fixture.owner(), &fixture.key(), None).unwrap();
            assert!(position(&fs::read(dir.path().join(bodies::FILE)).unwrap(), b"body 1").is_none());
            let (mut store, stored) = fixture.open(&dir).unwrap();
            assert_eq!(stored.header.epoch_state, EpochState::Old);
            fixture.assert_is_whole(&mut store, &stored);
            pass(&mut store, Duration::ZERO);
            backup.clear();
            store.backups().write(&mut backup).unwrap();
        }
    }
}

#[test]
fn a_damaged_body_stays_damaged_and_a_foreign_or_cut_store_is_left_as_it_was() {
    let damaged = |fixture: &Fixture| {
        let (dir, mut bodies) = (fixture.store(), fixture.file(bodies::FILE));
        let at = position(&bodies, &fixture.body(140)).unwrap();
        bodies[at] ^= 1;
        fs::write(dir.path().join(bodies::FILE), bodies).unwrap();
        (fixture.open(&dir).unwrap(), dir)
    };
    let ((mut sender, _), _dir) = damaged(&FIXTURES[1]);
    let kept = everything(&sender);
    assert!(load(&mut sender, kept[140].row.id).is_none() && load(&mut sender, kept[141].row.id).is_some());
    let ((_, stored), _dir) = damaged(&FIXTURES[2]);
    assert_eq!(stored.inbox.values().map(|queue| queue.damaged.count()).sum::<u64>(), 1);

    let (fixture, dir) = (&FIXTURES[1], FIXTURES[1].store());
    assert!(matches!(open(dir.path(), 2), Err(Error::Foreign)));
    fs::write(dir.path().join(database::LOG_FILE), &fixture.file(database::LOG_FILE)[..2000]).unwrap();
    assert!(fixture.open(&dir).is_err());
    assert!(
        [database::FILE, bodies::FILE]
            .iter()
            .all(|file| fs::read(dir.path().join(file)).unwrap() == fixture.file(file))
    );
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), FILES.len());
}

#[test]
fn a_successor_takes_over_an_encrypted_store_or_backup() {
    for fixture in ENCRYPTED {
        let (owner, adopted, restored) = (fixture.owner(), fixture.store(), tempfile::tempdir().unwrap());
        rekey(adopted.path(), owner, &KEY, &fixture.key()).unwrap();
        restore(&fixture.file("backup")[..], restored.path(), owner, &KEY, Some(&fixture.key())).unwrap();
        let stream_keys = [adopted, restored].map(|dir| {
            let (mut store, stored) = Store::open(dir.path(), owner, &KEY, Incarnation(2), LIMITS).unwrap();
            fixture.assert_is_whole(&mut store, &stored);
            stored.header.stream_key
        });
        assert!(stream_keys[0] == stream_keys[1] && stream_keys[0] != Default::default());
    }
}

#[test]
fn a_channel_gets_its_usual_number_once_its_mail_has_settled() {
    let (fixture, dir) = (&ENCRYPTED[0], ENCRYPTED[0].store());
    let (mut store, stored) = fixture.open(&dir).unwrap();
    let to = stored.outbox.keys().next().unwrap().peer;
    for (n, (name, has_old_mail)) in (0..).zip([("cases", true), ("stores", false)]) {
        let envelope = Envelope { channel: Some(name.into()), ..Envelope::default() };
        let (usual, content) = (stored.header.stream_key.stream(to, &envelope), Content { envelope, ..content(n) });
        let sent = accept_all(&mut store, vec![Draft { to, content, ..draft(n) }])[0];
        assert_eq!(sent.stream != usual, has_old_mail);
        assert_eq!(Stream::of(&load(&mut store, sent.id).unwrap().content.envelope), sent.stream);
    }
    let unsettled = store.stored_for(&|_| true).unwrap().outbox.into_iter();
    apply(
        &mut store,
        unsettled.map(|(queue, it)| Command::Settle { queue, positions: it.unsettled, verdict: Verdict::Collected }),
    );
    let envelope = Envelope { channel: Some("cases".into()), ..Envelope::default() };
    let (usual, content) = (stored.header.stream_key.stream(to, &envelope), Content { envelope, ..content(2) });
    assert_eq!(accept_all(&mut store, vec![Draft { to, content, ..draft(2) }])[0].stream, usual);
}

/// Control frames hold the number, and a stolen key opens those.
#[test]
fn new_mail_hides_the_name_of_a_channel_that_had_mail_at_the_upgrade() {
    let (fixture, dir) = (&ENCRYPTED[0], ENCRYPTED[0].store());
    let (mut store, stored) = fixture.open(&dir).unwrap();
    let to = stored.outbox.keys().next().unwrap().peer;
    let envelope = Envelope { channel: Some("cases".into()), ..Envelope::default() };
    let (guessed, content) = (Stream::by_name(&envelope), Content { envelope, ..content(0) });
    let sent = accept_all(&mut store, vec![Draft { to, content, ..draft(0) }])[0];
    assert_ne!(sent.stream, guessed, "the channel's number confirms a guess of its name");
}

#[test]
fn a_key_that_version_0_3_stored_serves_only_its_own_message() {
    let (fixture, dir) = (&ENCRYPTED[0], ENCRYPTED[0].store());
    let (mut store, _) = fixture.open(&dir).unwrap();
    let kept = everything(&store);
    let keyed = fixture.unsettled.iter().find(|&&n| !kept[n].ledgers.is_empty()).unwrap();
    let store::Message { content, keying, .. } = load(&mut store, kept[*keyed].row.id).unwrap();
    let keying = keying.unwrap();
    let split = |body: &[u8]| splitmesh_sharing::split(&keying.shape, &keying.key, &content.envelope, body);
    split(&content.body).unwrap();
    assert!(split(&content.body.to_ascii_uppercase()).is_err(), "the key serves another body");
}

/// The flips are in all that format 5 had no checksums for, and in its rows.
#[test]
fn an_upgrade_blesses_no_flipped_bit() {
    let (fixture, sound) = (&ENCRYPTED[4], ENCRYPTED[4].store());
    let plain = rusqlite::Connection::open(sound.path().join(database::FILE)).unwrap();
    plain.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    let sql = "SELECT pgoffset FROM dbstat WHERE name GLOB ? AND pagetype != 'overflow'";
    let pages = |trees| -> Vec<usize> {
        plain.prepare(sql).unwrap().query_map([trees], |row| row.get(0)).unwrap().map(|it| it.unwrap()).collect()
    };
    let trees =
        ["keys", "keys_by_prefix", "history", "history_uncollected", "history_index", "runs", "expiries", "sent*"];
    let (trees, files) = (trees.map(pages), FILES.map(|file| fs::read(sound.path().join(file)).unwrap()));
    let (owner, key, whole) = (fixture.owner(), fixture.key(), everything(&fixture.open(&fixture.store()).unwrap().0));
    let (mut opened, mut lost) = (0, 0);
    for (draw, pages) in noise("flips", 4 * 320).chunks(4).zip(trees.iter().cycle()) {
        let page = pages[usize::from(draw[0]) % pages.len()];
        let in_use = Vec::from_iter((page..page + 1024).filter(|&at| files[0][at] != 0));
        let at = in_use[usize::from(u16::from_le_bytes([draw[1], draw[2]])) % in_use.len()];
        let dir = tempfile::tempdir().unwrap();
        FILES.iter().zip(&files).for_each(|(file, bytes)| fs::write(dir.path().join(file), bytes).unwrap());
        change_database(&dir, |bytes| bytes[at] ^= 1 << (draw[3] % 8));
        let store = match Store::open(dir.path(), owner, &key, Incarnation(2), LIMITS) {
            Ok((store, _)) => store,
            Err(error) => {
                assert!(
                    error.is_damage() && database::format(&database::connect(dir.path()).unwrap()).unwrap() == 5,
                    "{error}"
                );
                continue;
            }
        };
        let (reader, mut is_whole) = (store.reader().unwrap(), true);
        let mut check = |is_right: Result<bool>| match is_right {
            Err(Error::Lost(_)) => is_whole = false,
            is_right => assert!(is_right.unwrap(), "a wrong answer after a flip at {at}"),
        };
        for (n, row) in whole.iter().map(|message| &message.row).enumerate() {
            check(reader.sent(row.id).map(|found| found.is_some_and(|found| found.progress == row.progress)));
            check(reader.accepted_under(retry_key(format!("key {n}").as_bytes(), &[])).map(|id| id == Some(row.id)));
        }
        for stage in [Stage::Pending, Stage::Delivered, Stage::Collected, Stage::Failed] {
            let filter = Filter { stage: Some(stage), needs_all: true, ..Filter::default() };
            let wanted = whole.iter().filter(|message| filter.passes(&message.row)).count();
            check(reader.list_sent(filter, 999).map(|rows| rows.len() == wanted));
        }
        (opened, lost) = (opened + 1, lost + usize::from(!is_whole));
    }
    assert!(opened > 250 && (1..100).contains(&lost), "{opened} opened, and {lost} of those lost something");
}

/// Packing writes only to the log, so a crash leaves some first part of that.
#[test]
fn a_crash_at_any_point_of_packing_loses_nothing() {
    let (fixture, dir) = (&FIXTURES[0], FIXTURES[0].store());
    let read = |file| fs::read(dir.path().join(file)).unwrap();
    let mut store = fixture.open(&dir).unwrap().0;
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    let before = FILES.map(read);
    pass(&mut store, 13 * HOUR);
    assert!(read(database::FILE) == before[0]);
    let log = read(database::LOG_FILE);

    let mut stages = Vec::new();
    for cut in (0..log.len()).step_by(6000).chain([log.len()]) {
        let crashed = tempfile::tempdir().unwrap();
        FILES.iter().zip(&before).for_each(|(file, bytes)| fs::write(crashed.path().join(file), bytes).unwrap());
        fs::write(crashed.path().join(database::LOG_FILE), &log[..cut]).unwrap();
        let (mut store, stored) = fixture.open(&crashed).unwrap();
        stages.push(count(&store, UNPACKED));
        fixture.assert_is_whole(&mut store, &stored);
        pass(&mut store, 13 * HOUR);
        assert_eq!((count(&store, UNPACKED), everything(&store).len()), (0, 141));
    }
    stages.dedup();
    assert_eq!(stages, [139, 12, 0]);
}

/// If this fails, stored blocks may no longer decode: the coder or its library has changed.
#[test]
fn the_coding_of_a_block_is_fixed() {
    let dir = FIXTURES[0].store();
    let messages = everything(&FIXTURES[0].open(&dir).unwrap().0);
    let block = cipher::encode(&crate::history::Block::pack(0, &messages[..127]));
    assert_eq!((block.len(), &blake3::hash(&block).to_hex()[..16]), (6990, "377f1718300cb7aa"));
}

#[test]
fn no_one_bad_block_costs_a_released_store_any_mail() {
    use std::os::unix::fs::FileExt;
    for fixture in FIXTURES.into_iter().chain(ENCRYPTED) {
        let dir = fixture.store();
        let (mut store, stored) = fixture.open(&dir).unwrap();
        let spoil = |_: &_, it: crate::content::ciphertexts::Ciphertext| {
            store.file.file.write_all_at(&[7; 4096], it.bytes().start).unwrap();
        };
        store.db.visit_ciphertexts(spoil).unwrap();
        fixture.assert_is_whole(&mut store, &stored);
    }
}
