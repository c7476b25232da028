//! A large file, from its upload to its collection.

use super::*;
use splitmesh_protocol::store::{Progress, Reason, Staged, UploadId};
use splitmesh_sharing::Piece;

const UPLOAD: UploadId = UploadId(7);
const PIECE: usize = Piece::LEN as usize;
const LEN: usize = 2 * PIECE + 5;
static FILE: LazyLock<Vec<u8>> = LazyLock::new(|| noise("file", LEN));

pub fn begin(id: UploadId, len: Option<usize>) -> Command {
    let (len, label) = (len.map(|len| len as u32), Content::of_bytes(noise("label", 9)));
    let (priority, payer) = Default::default();
    Command::BeginUpload {
        id,
        len,
        to: vec![PEER],
        priority,
        payer,
        over_spares: false,
        is_repeat: false,
        life: HOUR,
        label,
    }
}

/// Adds the file's bytes from `stored` to `end`, which lie in one piece.
pub fn stage(id: UploadId, stored: usize, end: usize) -> Command {
    Command::Stage { id, stored: stored as u32, piece: Content::of_bytes(&FILE[stored / PIECE * PIECE..end]) }
}

fn accept_for(recipients: &[u32]) -> Command {
    let content = Content { body: Default::default(), ..content(0) };
    let each = |to: &u32| Draft { to: OfficeId(*to), content: content.clone(), ..draft((*to).into()) };
    Command::accept_upload(UPLOAD, LEN as u32, recipients.iter().map(each).collect())
}

fn stage_all(store: &mut Store) {
    let stages =
        [0, 9, PIECE, 2 * PIECE, LEN].windows(2).map(|ends| stage(UPLOAD, ends[0], ends[1])).collect::<Vec<_>>();
    assert!(apply(store, [begin(UPLOAD, None)].into_iter().chain(stages)).is_empty());
}

/// Gives the id of each recipient's file.
fn send(store: &mut Store, recipients: &[u32]) -> Vec<MessageId> {
    stage_all(store);
    let changes = apply(store, [accept_for(recipients), Command::AbandonUpload(UPLOAD)]);
    let [Change::Accepted(admissions)] = &changes[..] else { panic!("{changes:?}") };
    admissions.iter().filter(|admission| !admission.is_of_inner_piece()).map(Admission::id).collect()
}

fn refusal(store: &mut Store, command: Command) -> Option<Refusal> {
    if let Some(Change::Refused(refusal)) = apply(store, [command]).pop() { Some(refusal) } else { None }
}

fn piece_of(file: MessageId, index: u64) -> MessageId {
    MessageId { seq: file.seq - 2 + index, ..file }
}

pub fn piece(index: u16) -> Content {
    let envelope = Envelope { piece: Some(Piece { index, file_len: LEN as u32 }), ..Envelope::default() };
    Content { envelope, body: FILE.chunks(PIECE).nth(index.into()).unwrap().into() }
}

#[test]
fn an_upload_becomes_one_message_for_each_recipient_where_it_lies() {
    let (dir, mut store) = fresh();
    let ids = send(&mut store, &[2, 3]);
    drop(store);
    let mut store = open(dir.path(), 2).unwrap().0;
    let (reader, totals) = (store.reader().unwrap(), store.totals);
    assert!(totals.space < LEN as u64 + 100_000 && totals.header.outbox_entries() == 2);
    let listed = reader.list_sent(Filter::default(), 9).unwrap();
    assert_eq!(
        Vec::from_iter(listed.iter().map(|row| (row.id, row.bytes()))),
        [0, 1].map(|nth| (ids[nth], LEN as u32))
    );
    assert_eq!(
        (reader.filename(&listed[0]), reader.sent(piece_of(ids[0], 0)).unwrap()),
        (content(0).envelope.filename, None)
    );
    assert_eq!(send(&mut store, &[2, 3]), ids, "a repeat gets the same ids");
    assert_eq!(store.totals.space, totals.space);

    for id in ids {
        let mut bytes = Vec::new();
        for index in 0..3 {
            let row = reader.sent(id).unwrap().unwrap();
            assert_eq!((row.bytes_arrived, row.moving()), (Some(bytes.len() as u32), piece_of(id, index)));
            bytes.extend(load(&mut store, piece_of(id, index)).unwrap().content.body);
            let (queue, positions) = (store.db.sent(id).unwrap().unwrap().message.queue(), (index..index + 1).into());
            apply(&mut store, [Command::Settle { queue, positions, verdict: Verdict::Delivered }]);
        }
        assert!(bytes == *FILE);
        let queue = store.db.sent(id).unwrap().unwrap().message.queue();
        apply(&mut store, [Command::SettleRejected(queue, (0..3).into(), "no".into())]);
    }
    assert_eq!((store.totals.space, store.totals.header.outbox_bytes), (0, 0));
    pass(&mut store, DAY);
    assert_eq!(count(&store, UNPACKED), 0);
    let fate = |row: SentRow| (row.progress, row.bytes(), row.rejection);
    let listed = Vec::from_iter(reader.list_sent(Filter::default(), 9).unwrap().into_iter().map(fate));
    assert_eq!(listed, vec![(Progress::Rejected, LEN as u32, Some("no".to_owned())); 2]);
}

#[test]
fn a_cancel_erases_every_piece_though_some_have_arrived() {
    let (_dir, mut store) = fresh();
    let id = send(&mut store, &[2])[0];
    let first = piece_of(id, 0);
    apply(&mut store, [key(first), key(piece_of(id, 1)), verdict(first, Verdict::Delivered), Command::Cancel(id)]);
    assert_eq!(store.reader().unwrap().sent(id).unwrap().unwrap().progress, Progress::Withheld(Reason::Cancelled));
    assert_eq!((store.totals.space, store.totals.header.outbox_bytes), (0, 0));
}

#[test]
fn an_upload_counts_against_the_outbox_until_it_expires_and_takes_only_its_next_bytes() {
    let (dir, mut store) = fresh();
    stage_all(&mut store);
    drop(store);
    let mut store = open(dir.path(), 2).unwrap().0;
    let (room, other) = (LIMITS.outbox.bytes as usize - LEN, UploadId(8));
    assert_eq!(refusal(&mut store, begin(other, Some(room + 1))), Some(Refusal::OutboxFull));
    assert_eq!(refusal(&mut store, begin(other, Some(u32::MAX as usize))), Some(Refusal::TooLarge));
    assert_eq!(refusal(&mut store, stage(UPLOAD, PIECE, 2 * PIECE)), Some(Refusal::WrongOffset));
    assert_eq!(refusal(&mut store, accept_for(&[2, 2])), None, "one key twice is a repeat");
    assert_eq!(refusal(&mut store, begin(other, Some(8))), None);
    assert_eq!(refusal(&mut store, stage(other, 0, 9)), Some(Refusal::TooLarge));
    assert_eq!(refusal(&mut store, stage(other, 0, 8)), None);
    let reader = store.reader().unwrap();
    assert_eq!(reader.document(&staged_name(other, Staged::Piece(0))).unwrap().unwrap(), FILE[..8]);
    pass(&mut store, HOUR);
    assert_eq!(refusal(&mut store, stage(other, 0, 8)), Some(Refusal::NoSuchUpload));
    apply(&mut store, [Command::ExpireUploads]);
    assert_eq!(
        (store.totals.documents, store.totals.header.uploads, store.totals.header.outbox_bytes),
        (0, 0, LEN as u64)
    );
}

#[test]
fn a_file_is_listed_only_once_it_is_whole_and_is_collected_whole() {
    let (dir, mut store) = fresh();
    let listed = |store: &Store| {
        let (reader, channels) = (store.reader().unwrap(), Some(&[None][..]));
        let all = reader.list_inbox(InboxFilter::default(), 9).unwrap();
        assert_eq!(reader.list_inbox(InboxFilter { channels, ..Default::default() }, 9).unwrap().len(), all.len());
        assert_eq!(
            (reader.inbox_heads().unwrap().len(), store.totals.header.inbox_entries() as usize),
            (all.len(), all.len())
        );
        all
    };
    apply(&mut store, [0, 1].map(|index| delivery(incoming(index.into()), piece(index))));
    assert!(listed(&store).is_empty() && collect(&mut store, &[incoming(1)]) == 0);
    drop(store);
    let mut store = open(dir.path(), 2).unwrap().0;
    apply(&mut store, [delivery(incoming(2), piece(2))]);
    let (reader, [row]) = (store.reader().unwrap(), &listed(&store)[..]) else { panic!() };
    assert!(row.bytes() == LEN as u32 && reader.in_inbox(incoming(0)).unwrap().is_none());
    let pieces = reader.pieces(row).unwrap().unwrap();
    assert!(pieces.iter().flat_map(|piece| reader.body(piece).unwrap().unwrap()).eq(FILE.iter().copied()));
    assert_eq!((collect(&mut store, &[incoming(2)]), store.totals.space), (3, 0));
}

#[test]
fn pieces_that_make_no_file_are_erased_and_never_shown() {
    let mut short = piece(1);
    short.body.truncate(9);
    for (second, third) in [(piece(2), piece(2)), (short, piece(2)), (piece(0), piece(2))] {
        let (_dir, mut store) = fresh();
        apply(&mut store, (0..).zip([piece(0), second, third]).map(|(seq, piece)| delivery(incoming(seq), piece)));
        assert_eq!((store.totals.header.inbox_messages, store.totals.space), (0, 0));
    }
}
