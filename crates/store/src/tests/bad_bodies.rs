//! Bad blocks of the file of bodies.

use super::*;
use std::os::unix::fs::FileExt;

const BLOCK: usize = 4096;
const CHUNK: usize = (128 << 10) - 16;

/// Those at which a tag, an envelope or the parity lies across the end of a block or a chunk.
fn lengths() -> impl Iterator<Item = usize> {
    let around = |edge: usize| [edge - 40, edge - 16, edge - 8, edge, edge + 1];
    [0, 1, 5 * CHUNK + 999].into_iter().chain([BLOCK, 2 * BLOCK, CHUNK].into_iter().flat_map(around))
}

struct Filled {
    _dir: TempDir,
    store: Store,
    sent: MessageId,
    content: Content,
}

impl Filled {
    fn with(len: usize) -> Self {
        let ((_dir, mut store), content) = (fresh(), Content { body: noise("body", len).into(), ..content(0) });
        let sent = accept_all(&mut store, vec![Draft { content: content.clone(), retry: None, ..draft(0) }])[0].id;
        apply(&mut store, [key(sent), delivery(incoming(0), content.clone())]);
        let mut commit = store.begin().unwrap();
        commit.edit_documents(&[(FILE_PREFIX.into(), Some(content.body.to_vec()))]).unwrap();
        commit.finish().unwrap();
        Self { _dir, store, sent, content }
    }

    fn is_whole(&self) -> bool {
        let Store { db, file, .. } = &self.store;
        let (sent, received) = (db.sent(self.sent).unwrap().unwrap(), db.in_inbox(incoming(0)).unwrap().unwrap());
        let is_right =
            |read: Content| read.body == self.content.body && read.envelope.filename == self.content.envelope.filename;
        let key = file.read(sent.keying.as_ref().unwrap().key.unwrap(), format_args!("a key"));
        sent.read_content(file).is_ok_and(is_right)
            && key.is_ok_and(|key| key == key_bytes(self.sent))
            && file.read_content(incoming(0), received.content).is_ok_and(is_right)
            && db.document(FILE_PREFIX).unwrap().unwrap().read(file).is_ok_and(|read| read == self.content.body)
    }
}

#[test]
fn no_one_bad_block_costs_a_body_an_envelope_a_key_or_a_document() {
    for len in lengths() {
        let filled = Filled::with(len);
        let (file, sound) = (&filled.store.file.file, fs::read(filled.store.dir.join(bodies::FILE)).unwrap());
        assert_eq!(sound.len() as u64, filled.store.totals.space);
        for (at, block) in (0..).step_by(BLOCK).zip(sound.chunks(BLOCK)) {
            let flipped = [&[!block[0]], &block[1..]].concat();
            for bad in [flipped, vec![0; BLOCK], noise("bad", BLOCK)] {
                file.write_all_at(&bad, at).unwrap();
                assert!(filled.is_whole(), "{len} bytes, with a bad block at {at}");
            }
            file.write_all_at(block, at).unwrap();
        }
    }
}

#[test]
fn a_backup_has_the_mended_bytes_and_a_sound_parity() {
    for bad in [1, 3] {
        let (mut filled, mut backup, dir) = (Filled::with(2 * BLOCK + 999), Vec::new(), tempfile::tempdir().unwrap());
        filled.store.file.file.write_all_at(&[7; BLOCK], bad * BLOCK as u64).unwrap();
        filled.store.backups().write(&mut backup).unwrap();
        assert_eq!(verify_backup(&backup[..]).unwrap().content, 0);
        filled.store.file.file.write_all_at(&[7; BLOCK], 0).unwrap();
        assert!(!filled.is_whole());

        restore(&backup, dir.path(), OWNER, &KEY, None).unwrap();
        filled.store = open(dir.path(), 2).unwrap().0;
        filled.store.file.file.write_all_at(&[7; BLOCK], 0).unwrap();
        assert!(filled.is_whole());
    }
}

/// Reads all, and gives what that reports.
fn worn_in(filled: &Filled) -> Vec<Worn> {
    let (tell, told) = std::sync::mpsc::channel();
    let _watch = WearWatch::begin(&filled.store.dir, move |worn| tell.send(worn).unwrap()).unwrap();
    assert!(filled.is_whole());
    told.try_iter().collect()
}

#[test]
fn a_bad_block_that_has_been_read_is_written_again() {
    let mut filled = Filled::with(5 * BLOCK);
    for block in 0..5 {
        filled.store.file.file.write_all_at(&[7; BLOCK], block * BLOCK as u64).unwrap();
        worn_in(&filled).iter().for_each(|worn| filled.store.mend(worn));
    }
    assert!(worn_in(&filled).is_empty());
}

fn log_of(work: impl FnOnce()) -> String {
    // A thread with no subscriber that is the first to reach an event would switch it off for all threads.
    let _ = tracing::subscriber::set_global_default(tracing_subscriber::fmt().with_writer(std::io::sink).finish());
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing::subscriber::with_default(tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish(), work);
    fs::read_to_string(log).unwrap()
}

/// To a reader with a stale row, a block that has been used again looks just like a bad one.
#[test]
fn the_disk_is_blamed_only_for_a_block_that_its_message_still_has() {
    for is_erased in [false, true] {
        let mut filled = Filled::with(100);
        filled.store.file.file.write_all_at(&[7; BLOCK], 0).unwrap();
        let log = log_of(|| {
            let worn = worn_in(&filled);
            apply(&mut filled.store, [settle(filled.sent)].into_iter().filter(|_| is_erased));
            worn.iter().for_each(|worn| filled.store.mend(worn));
        });
        assert_eq!(log.matches("`bodies` is bad").count(), usize::from(!is_erased), "{log}");
    }
}

#[test]
fn a_late_report_of_a_bad_block_changes_no_space_that_was_freed() {
    for is_reused in [false, true] {
        let mut filled = Filled::with(100);
        filled.store.file.file.write_all_at(&[7; BLOCK], 0).unwrap();
        let (worn, path) = (worn_in(&filled), filled.store.dir.join(bodies::FILE));
        apply(&mut filled.store, [settle(filled.sent)]);
        accept_new(&mut filled.store, (1..3).filter(|_| is_reused));
        let before = fs::read(&path).unwrap();
        worn.iter().for_each(|worn| filled.store.mend(worn));
        assert!(!worn.is_empty() && before == fs::read(&path).unwrap());
    }
}
