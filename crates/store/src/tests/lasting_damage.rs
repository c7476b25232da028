//! Open bugs: damage that still costs more than it must.

use super::*;
use crate::rows::Stage;

/// Stops the store, and changes the bytes of its database. `change` is told where the root of each of `trees` begins.
fn spoil(dir: &TempDir, store: Store, trees: &[&str], change: impl Fn(&mut [u8], usize)) {
    let root = |tree| store.db.query_row("SELECT rootpage FROM sqlite_schema WHERE name = ?", [tree], |row| row.get(0));
    let roots: Vec<usize> = trees.iter().map(|tree| root(tree).unwrap()).collect();
    store.db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    drop(store);
    let mut bytes = fs::read(dir.path().join(database::FILE)).unwrap();
    roots.into_iter().for_each(|page| change(&mut bytes, (page - 1) * 1024));
    fs::write(dir.path().join(database::FILE), bytes).unwrap();
}

/// Where a page's first cell begins, by the pointer at `pointer` in that page.
fn first_cell(bytes: &[u8], page: usize, pointer: usize) -> usize {
    page + usize::from(u16::from_be_bytes([bytes[page + pointer], bytes[page + pointer + 1]]))
}

fn repeat(store: &mut Store, id: MessageId) -> Result<Vec<Change>> {
    store.begin().unwrap().apply(&Command::Accept(vec![draft(id.seq)]))
}

#[test]
#[should_panic(expected = "two bad pages cost the keys of")]
fn two_bad_pages_cost_nothing_that_lies_between_them() {
    let (dir, store, sent) = filled(300);
    spoil(&dir, store, &["keys"], |bytes, root| {
        for child in [first_cell(bytes, root, 12), root + 8] {
            let page = u32::from_be_bytes(bytes[child..][..4].try_into().unwrap()) as usize;
            bytes[(page - 1) * 1024..][..512].fill(0);
        }
    });
    let mut store = open(dir.path(), 2).unwrap().0;
    let lost = sent.iter().filter(|&&id| repeat(&mut store, id).is_err()).count();
    assert!(lost < 60, "two bad pages cost the keys of {lost} messages");
}

#[test]
#[should_panic(expected = "a repeat is accepted afresh")]
fn a_restore_forgets_no_key_that_was_lost_with_its_indexes() {
    let (dir, store, sent) = filled(300);
    spoil(&dir, store, &["keys", "keys_by_prefix", "keys_by_prefix_again"], |bytes, root| bytes[root..][..512].fill(0));
    let (mut backup, copy) = (Vec::new(), tempfile::tempdir().unwrap());
    open(dir.path(), 2).unwrap().0.backups().write(&mut backup).unwrap();
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    let answer = repeat(&mut open(copy.path(), 3).unwrap().0, sent[0]).unwrap_or_default();
    let is_new = matches!(&answer[..], [Change::Accepted(it)] if matches!(it[..], [Admission::New(..)]));
    assert!(!is_new, "a repeat is accepted afresh");
}

#[test]
#[should_panic(expected = "a list of failed mail has only")]
fn no_flipped_bit_hides_mail_from_a_list_by_state() {
    let (dir, mut store, sent) = filled(400);
    apply(&mut store, sent.iter().map(|&id| verdict(id, Verdict::Skipped { in_doubt: false })));
    pass(&mut store, 13 * HOUR);
    let failed =
        |store: &Store| store.reader()?.list_sent(Filter { stage: Some(Stage::Failed), ..Filter::default() }, 999);
    assert_eq!(failed(&store).unwrap().len(), 400);
    spoil(&dir, store, &["history_uncollected"], |bytes, root| {
        // The type of the first entry's row id, which turns from the number 0 into 1.
        bytes[first_cell(bytes, root, 8) + 3] ^= 1;
    });
    let listed = failed(&open(dir.path(), 2).unwrap().0).map_or(400, |rows| rows.len());
    assert!(listed == 400, "a list of failed mail has only {listed}");
}

/// A power cut that tore such a write would harm commits that were confirmed.
#[test]
#[should_panic(expected = "the log is written over")]
fn a_start_on_a_full_disk_writes_nothing_over_the_log() {
    let (dir, store, _) = filled(10);
    let cipher = store.db.cipher.clone();
    drop(store);
    let log = fs::File::open(dir.path().join(database::LOG_FILE)).unwrap();
    log.set_modified(std::time::UNIX_EPOCH).unwrap();
    std::os::unix::fs::symlink("/dev/full", dir.path().join(format!("{}.new", database::LOG_FILE))).unwrap();
    drop(database::Database::open(dir.path(), cipher).unwrap().with_durable_log(dir.path()).unwrap());
    assert!(log.metadata().unwrap().modified().unwrap() == std::time::UNIX_EPOCH, "the log is written over");
}
