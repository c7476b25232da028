use super::*;
use std::io;

/// Takes a backup's bytes, and changes the store once the first have come.
struct Meanwhile<F> {
    bytes: Vec<u8>,
    change: Option<F>,
}

impl<F: FnOnce()> io::Write for Meanwhile<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(change) = self.change.take() {
            change();
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_backup_is_the_store_as_it_was_though_it_changes_meanwhile() {
    let (dir, mut store, sent) = filled(20);
    let (backups, doomed) = (store.backups(), ciphertexts(&store, sent[0]));
    let change = || {
        apply(&mut store, sent.iter().map(|&id| settle(id)));
        collect(&mut store, &[incoming(0), incoming(1)]);
        (0..3).for_each(|_| while store.erase().unwrap() {});
        accept_new(&mut store, 100..140);
    };
    let mut backup = Meanwhile { bytes: Vec::new(), change: Some(change) };
    backups.write(&mut backup).unwrap();
    let backup = backup.bytes;
    erase_all(&mut store);
    assert!(!doomed.iter().any(|bytes| is_on_disk(dir.path(), bytes)), "erasing resumes afterwards");

    let copy = tempfile::tempdir().unwrap();
    verify_backup(&backup[..]).unwrap();
    restore(&backup[..], copy.path(), OWNER, &KEY, None).unwrap();
    let (mut restored, stored) = open(copy.path(), 2).unwrap();
    assert!(unsettled(&stored).len() == 20 && sent.iter().all(|&id| is_intact(&mut restored, id)));
    assert_eq!(stored.header.epoch_state, EpochState::Old);
    let reader = restored.reader().unwrap();
    assert_eq!(reader.body(&reader.in_inbox(incoming(1)).unwrap().unwrap()).unwrap().unwrap(), content(1001).body);
    assert!(matches!(accept(&mut restored, &[draft(3)]).unwrap()[..], [Admission::Repeat(id)] if id == sent[3]));
    assert!(restore(&backup[..], copy.path(), OWNER, &KEY, None).unwrap_err().to_string().contains("not empty"));
}

struct SlowReader<F>(Vec<u8>, F);

impl<F: FnMut()> io::Write for SlowReader<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1();
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn mail_that_passes_during_a_slow_backup_grows_neither_the_file_of_bodies_nor_the_log() {
    let (dir, mut store, sent) = filled(20);
    let (backups, mut lengths) = (store.backups(), Vec::new());
    let pass_mail = || {
        let first = 100 + 10 * lengths.len() as u64;
        let passing = accept_new(&mut store, first..first + 10).into_iter().map(|message| message.id);
        apply(&mut store, passing.chain(sent.clone()).map(settle));
        lengths.push(dir.path().join(bodies::FILE).metadata().unwrap().len());
        let (frames, copied): (u64, u64) =
            store.db.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| Ok((row.get(1)?, row.get(2)?))).unwrap();
        assert_eq!(frames, copied, "a transaction waits for the reader");
    };
    let mut backup = SlowReader(Vec::new(), pass_mail);
    backups.write(&mut backup).unwrap();
    let (backup, copy) = (backup.0, tempfile::tempdir().unwrap());
    assert!(lengths.len() > 20 && lengths.iter().all(|len| *len <= lengths[0] + (64 << 10)), "{lengths:?}");
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    let mut restored = open(copy.path(), 2).unwrap().0;
    assert!(sent.iter().all(|&id| is_intact(&mut restored, id)));
}

#[test]
fn a_cut_or_altered_backup_restores_nothing() {
    let (_dir, store, _) = filled(10);
    let mut backup = Vec::new();
    store.backups().write(&mut backup).unwrap();
    for at in (0..backup.len()).step_by(1009).chain([backup.len() - 1]) {
        let mut altered = backup.clone();
        altered[at] ^= 0x40;
        for bad in [&altered[..], &backup[..at]] {
            let copy = tempfile::tempdir().unwrap();
            assert!(verify_backup(bad).is_err() && restore(bad, copy.path(), OWNER, &KEY, None).is_err());
            assert_eq!(fs::read_dir(copy.path()).unwrap().count(), 0);
        }
    }
}

#[test]
fn space_that_was_freed_during_a_backup_is_not_cut_off_before_it_is_zeroed() {
    const HALF: u64 = 512 << 20;
    let (dir, cipher) = (tempfile::tempdir().unwrap(), Arc::new(cipher::Cipher::generate().unwrap()));
    let file = database::open_private(&dir.path().join(bodies::FILE)).unwrap();
    file.set_len(2 * HALF).unwrap();
    let mut bodies = Bodies::open(dir.path(), cipher, &std::iter::once(0..2 * HALF).collect()).unwrap();
    let pins = bodies.pins();
    let backup = pins.take();
    bodies.release(0..4096);
    bodies.release(4096..2 * HALF);
    drop(backup);
    bodies.erase().unwrap();
    assert_eq!(file.metadata().unwrap().len(), 2 * HALF);
}

#[test]
fn a_snapshots_taker_keeps_its_own_block_of_the_history_where_a_damaged_one_comes() {
    take_a_snapshot_with_a_damaged_block(None);
}

#[test]
fn a_snapshots_taker_keeps_its_own_block_though_one_of_its_messages_is_unsettled() {
    take_a_snapshot_with_a_damaged_block(Some(200));
}

fn take_a_snapshot_with_a_damaged_block(unsettled: Option<usize>) {
    let ((_dir, mut source, ids), copy, mut bytes) = (filled(400), tempfile::tempdir().unwrap(), Vec::new());
    apply(&mut source, (0..ids.len()).filter(|at| Some(*at) != unsettled).map(|at| settle(ids[at])));
    pass(&mut source, HOUR);
    source.backups().write(&mut bytes).unwrap();
    restore(&bytes, copy.path(), OWNER, &KEY, None).unwrap();
    let taker = open(copy.path(), 2).unwrap().0;
    for (store, span) in [(&source, 1), (&taker, 2)] {
        let spoil = "UPDATE history SET row = CAST(row || x'00' AS BLOB) WHERE span = ?";
        assert_eq!(store.db.execute(spoil, [span]).unwrap(), 1);
    }
    bytes.clear();
    source.backups().write_snapshot(&mut bytes).unwrap();
    let (snapshot, old) = (Snapshot::receive(copy.path(), &KEY, &bytes[..]).unwrap(), taker.reader().unwrap());
    snapshot.mend_history_from(&old).unwrap();
    snapshot.accept(&old).unwrap();
    drop((old, taker));
    let reader = open(copy.path(), 3).unwrap().0.reader().unwrap();
    assert!(ids.iter().all(|&id| matches!(reader.sent(id), Ok(Some(_)))), "a sound block was replaced");
}

#[test]
fn sealing_keys_are_in_no_backup_and_in_no_file_once_replaced() {
    let keys = |version: u64| -> store::SealingKeys {
        let key = ([version as u8; 32], None::<u64>, None::<u64>, Duration::ZERO, None::<Duration>);
        postcard::from_bytes(&crate::cipher::encode(&(version, vec![key]))).unwrap()
    };
    let (dir, mut store) = fresh();
    apply(&mut store, [Command::SetSealingKeys(keys(1))]);
    let (row, mut backup) = (store.db.cipher.seal(&crate::tables::rows::Record::SealingKeys(keys(1))), Vec::new());
    store.backups().write(&mut backup).unwrap();
    assert!(is_on_disk(dir.path(), &row) && position(&backup, &row).is_none());
    let copy = tempfile::tempdir().unwrap();
    restore(&backup[..], copy.path(), OWNER, &KEY, None).unwrap();
    assert_eq!(open(copy.path(), 2).unwrap().1.sealing_keys, Default::default());

    store.wipe_log().unwrap();
    apply(&mut store, [Command::SetSealingKeys(keys(2))]);
    assert!(store.has_erased_rows);
    store.wipe_log().unwrap();
    assert!(!is_on_disk(dir.path(), &row));
}
