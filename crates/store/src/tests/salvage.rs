//! Damage that the parity cannot undo still gives no wrong answer. These copy the log past the parity, which voids it.

use super::*;

const ROW_COUNT_AT: usize = 4;

/// Four messages have settled, and a flipped bit hides the last from each of these trees.
fn with_hidden_row(trees: &[&str]) -> (TempDir, Vec<MessageId>) {
    let (dir, mut store, sent) = filled(4);
    apply(&mut store, sent.iter().map(|&id| settle(id)));
    let roots = Vec::from_iter(trees.iter().map(|tree| pages_of(&store, tree)[0]));
    drop(store);
    change_database(&dir, |bytes| roots.iter().for_each(|root| bytes[root + ROW_COUNT_AT] -= 1));
    (dir, sent)
}

#[test]
fn settled_mail_that_a_bad_page_hides_reads_as_lost_until_it_expires_also_under_a_successor() {
    for trees in [&["sent"][..], &["sent", "sqlite_autoindex_sent_1"]] {
        for has_successor in [false, true] {
            let (dir, sent) = with_hidden_row(trees);
            has_successor.then(|| rekey(dir.path(), OWNER, &KEY, &KEY).unwrap());
            let mut store = open(dir.path(), 2).unwrap().0;
            let reader = store.reader().unwrap();
            assert!(sent[..3].iter().all(|&id| reader.sent(id).unwrap().is_some()));
            assert!(matches!(reader.sent(sent[3]), Err(Error::Lost(_))), "{trees:?}");
            assert!(reader.list_sent(Filter { needs_all: true, ..Filter::default() }, 9).is_err());
            assert_eq!(refused_repeats(&mut store, &sent), 1);
            pass(&mut store, LIMITS.retention + DAY);
            assert_eq!((count(&store, "sent"), reader.sent(sent[3]).unwrap()), (0, None));
        }
    }
}

#[test]
fn a_repair_counts_the_settled_mail_that_is_lost_and_a_member_gives_up_none_by_itself() {
    let (dir, _) = with_hidden_row(&["sent"]);
    assert!(Store::open_replica(dir.path(), OWNER, &KEY, 1, LIMITS).is_err_and(|error| error.is_damage()));
    assert_eq!(repair(dir.path(), OWNER, &KEY, false).unwrap(), Repaired { lost_sent: 1, ..Default::default() });
}

#[test]
fn queued_mail_that_is_lost_with_its_index_reads_as_lost() {
    let (dir, store, sent) = filled(10);
    spoil_roots(&dir, store, &["sent", "sqlite_autoindex_sent_1"]);
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.sent, 10);
    let (store, stored) = open(dir.path(), 2).unwrap();
    assert!(sent.iter().all(|&id| matches!(store.reader().unwrap().sent(id), Err(Error::Lost(_)))));
    assert_eq!(uncollected(&stored), [0]);
}

#[test]
fn no_collected_mail_is_reported_lost_with_its_neighbour() {
    let (dir, mut store) = fresh();
    let on_two_channels = |seq: u64| {
        let (channel, position) = (Some(format!("channel-{}", seq % 2)), Some(seq / 2));
        delivery(
            incoming(seq),
            Content { envelope: Envelope { channel, position, ..Envelope::default() }, ..content(seq) },
        )
    };
    apply(&mut store, (0..12).map(on_two_channels));
    collect(&mut store, &[0, 1, 2, 3, 5, 6, 7, 8].map(incoming));
    let entry: Vec<u8> = store.db.query_row("SELECT row FROM inbox WHERE seq = 4", [], |row| row.get(0)).unwrap();
    let page = pages_of(&store, "inbox")[0];
    drop(store);
    change_database(&dir, |bytes| bytes[page + position(&bytes[page..], &entry).unwrap()] ^= 1);
    assert_eq!(repair(dir.path(), OWNER, &KEY, true).unwrap().written_off.received, 1);
    let cursors = open(dir.path(), 2).unwrap().1.cursors;
    assert_eq!(Vec::from_iter(cursors.iter().flat_map(|(_, cursor)| cursor.lost.iter().flatten())), [2]);
}
