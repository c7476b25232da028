//! Snapshots, restores and rebuilds destroy nothing that they do not replace.

use super::*;
use std::os::unix::fs::{FileExt, MetadataExt};

fn backup_of(store: &Store) -> Vec<u8> {
    let mut backup = Vec::new();
    store.backups().write(&mut backup).unwrap();
    backup
}

fn spoil(store: &Store, id: MessageId) {
    let start = store.db.sent(id).unwrap().unwrap().content.bytes().start;
    spoil_content(store, start);
}

/// A store with gaps in its file, and a copy that has the same mail at other offsets.
fn source_and_taker() -> ([TempDir; 2], [Store; 2], Vec<MessageId>) {
    let (dir, mut source, mut sent) = filled(20);
    apply(&mut source, sent.drain(..5).map(settle));
    let copy = tempfile::tempdir().unwrap();
    restore(&backup_of(&source), copy.path(), OWNER, &KEY, None).unwrap();
    let taker = open(copy.path(), 2).unwrap().0;
    ([dir, copy], [source, taker], sent)
}

fn take_snapshot(source: &Store, taker: Store) -> Store {
    let (mut snapshot, dir) = (Vec::new(), taker.dir.clone());
    source.backups().write_snapshot(&mut snapshot).unwrap();
    Snapshot::receive(&dir, &KEY, &snapshot[..]).unwrap().accept(&taker.reader().unwrap()).unwrap();
    drop(taker);
    open(&dir, 3).unwrap().0
}

#[test]
fn a_snapshot_with_unadopted_content_leaves_every_byte_of_its_takers_file() {
    let ([_dir, copy], [mut source, taker], mut sent) = source_and_taker();
    sent.push(accept_new(&mut source, [20])[0].id);
    apply(&mut source, [key(sent[15])]);
    // As the copies that the catalog lists for a member.
    taker.file.file.write_all_at(&noise("copies", 8192), taker.totals.space).unwrap();
    let before = fs::read(copy.path().join(bodies::FILE)).unwrap();

    let mut taker = take_snapshot(&source, taker);
    assert!(fs::read(copy.path().join(bodies::FILE)).unwrap().starts_with(&before));
    assert!(sent.iter().all(|&id| is_intact(&mut taker, id)));
}

#[test]
fn a_snapshots_taker_ends_with_whichever_copy_is_sound() {
    let (_dirs, [source, taker], sent) = source_and_taker();
    [0, 2].into_iter().for_each(|at| spoil(&source, sent[at]));
    [1, 2].into_iter().for_each(|at| spoil(&taker, sent[at]));
    let mut taker = take_snapshot(&source, taker);
    assert_eq!(Vec::from_iter((0..sent.len()).filter(|&at| !is_intact(&mut taker, sent[at]))), [2]);
}

#[test]
fn a_taker_that_has_other_bytes_under_an_id_takes_its_sources() {
    let ((_dir, mut source), copy) = (fresh(), tempfile::tempdir().unwrap());
    restore(&backup_of(&source), copy.path(), OWNER, &KEY, None).unwrap();
    let mut taker = open(copy.path(), 1).unwrap().0;
    let other = Content { body: noise("other", content(0).body.len()).into(), ..content(0) };
    let id = accept_new(&mut source, [0])[0].id;
    assert_eq!(accept_all(&mut taker, vec![Draft { content: other, ..draft(0) }])[0].id, id);
    assert!(load(&mut take_snapshot(&source, taker), id).unwrap().content.body == content(0).body);
}

#[test]
fn a_snapshot_never_leaves_its_taker_an_older_version_of_a_document() {
    let write = |store: &mut Store, text: &str| {
        let mut commit = store.begin().unwrap();
        commit.edit_documents(&[("draft".into(), Some(noise(text, 100)))]).unwrap();
        commit.finish().unwrap();
    };
    let (_dirs, [mut source, mut taker], _) = source_and_taker();
    write(&mut taker, "older");
    write(&mut source, "newer");
    assert_eq!(take_snapshot(&source, taker).reader().unwrap().document("draft").unwrap(), Some(noise("newer", 100)));
}

/// The source has the text "draft", and it is damaged.
fn draft_after_a_snapshot(takers_text: &str) -> Result<Option<Vec<u8>>> {
    let (_dirs, mut stores, _) = source_and_taker();
    for (store, text) in stores.iter_mut().zip(["draft", takers_text]) {
        let mut commit = store.begin().unwrap();
        commit.edit_documents(&[("draft".into(), Some(noise(text, 100_000)))]).unwrap();
        commit.finish().unwrap();
    }
    let [source, taker] = stores;
    let documents::Place::InBodies(extent) = source.db.document("draft").unwrap().unwrap().place else { panic!() };
    spoil_content(&source, extent.bytes().start);
    take_snapshot(&source, taker).reader().unwrap().document("draft")
}

#[test]
fn a_snapshots_taker_keeps_its_own_draft_where_a_damaged_one_comes() {
    assert!(draft_after_a_snapshot("draft").unwrap() == Some(noise("draft", 100_000)), "a sound draft was replaced");
    assert!(draft_after_a_snapshot("older").is_err(), "another version passes for it");
}

#[test]
fn a_backup_counts_the_mail_that_it_lacks_and_restores_the_rest() {
    let (_dir, store, sent) = filled(10);
    assert_eq!(verify_backup(&backup_of(&store)[..]).unwrap(), Lacks::default());
    spoil(&store, sent[3]);
    // The inbox's one message lies last.
    store.file.file.set_len(store.totals.space - 2 * 4096).unwrap();
    let (backup, copy) = (backup_of(&store), tempfile::tempdir().unwrap());
    assert_eq!(verify_backup(&backup[..]).unwrap(), Lacks { content: 2, history: 0 });
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    let mut restored = open(copy.path(), 2).unwrap().0;
    assert_eq!(Vec::from_iter((0..10).filter(|&at| !is_intact(&mut restored, sent[at]))), [3]);
}

#[test]
fn a_restored_file_of_bodies_is_no_longer_than_its_content() {
    let ([_dir, copy], [source, mut taker], sent) = source_and_taker();
    assert!(source.file.file.metadata().unwrap().len() > source.totals.space);
    assert!(copy.path().join(bodies::FILE).metadata().unwrap().len() <= source.totals.space);
    assert!(sent.iter().all(|&id| is_intact(&mut taker, id)));
}

#[test]
fn no_office_starts_on_a_restore_that_was_cut_off_and_it_can_be_repeated() {
    let ((_dir, store, sent), copy) = (filled(10), tempfile::tempdir().unwrap());
    fs::create_dir(copy.path().join("lost+found")).unwrap();
    let backup = backup_of(&store);
    drop(Restored::from(&backup[..], copy.path(), OWNER, &KEY, None).unwrap());
    for refused in [open(copy.path(), 2).err(), Store::open_replica(copy.path(), OWNER, &KEY, (1, true), LIMITS).err()]
    {
        assert!(refused.unwrap().to_string().contains("a restore was cut off"));
    }
    restore(&backup, copy.path(), OWNER, &KEY, None).unwrap();
    assert!(is_intact(&mut open(copy.path(), 2).unwrap().0, sent[9]));
}

#[test]
fn a_rename_that_left_both_names_erases_nothing() {
    let (dir, store, sent) = filled(10);
    drop(store);
    rekey(dir.path(), OWNER, &KEY, &KEY).unwrap();
    let new = dir.path().join(rebuild::FOLDER);
    fs::create_dir(&new).unwrap();
    [bodies::FILE, database::FILE]
        .iter()
        .for_each(|file| fs::hard_link(dir.path().join(file), new.join(file)).unwrap());
    assert!(is_intact(&mut open(dir.path(), 2).unwrap().0, sent[9]));
}

#[test]
fn destroying_a_store_leaves_only_the_file_systems_own_folder() {
    let (dir, store, _) = filled(10);
    drop(store);
    fs::create_dir(dir.path().join("lost+found")).unwrap();
    fs::write(dir.path().join("lost+found/#12"), "not the store's").unwrap();
    let sparse = fs::File::create(dir.path().join("sparse")).unwrap();
    sparse.write_all_at(b"secret", 64 << 20).unwrap();
    Store::destroy(dir.path()).unwrap();
    assert!(dir.path().join("lost+found/#12").exists() && fs::read_dir(dir.path()).unwrap().count() == 1);
    assert!(sparse.metadata().unwrap().blocks() < 2048, "a hole was filled");
}
