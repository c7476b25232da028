//! Without the key, a store and its backup give nothing away.

use super::*;

const SUCCESSORS_KEY: DiskKey = DiskKey([10; 32]);

#[test]
fn no_content_key_channel_or_correspondent_is_on_the_disk_or_in_a_backup() {
    let ((dir, mut store), peer) = (fresh(), OfficeId(0x5a6b_7c1d));
    let text = |text: &str| Some(text.to_owned());
    let (author, meta) = (text("secret-author"), splitmesh_sharing::Meta::new([("secret", "secret")]).unwrap());
    let envelope = Envelope {
        author,
        meta,
        subject: text("a secret subject"),
        channel: text("a secret channel"),
        ..content(1).envelope
    };
    let secret = Content { envelope, ..content(1) };
    let sent = accept_all(&mut store, vec![Draft { to: peer, content: secret.clone(), ..draft(1) }; 1]).remove(0);
    let packed = accept_all(&mut store, vec![Draft { to: peer, ..draft(2) }]).remove(0).id;
    let received = MessageId { from: peer, incarnation: Incarnation(0x1122_3344_5566_7788), ..incoming(0) };
    apply(&mut store, [key(sent.id), key(packed), settle(packed), delivery(received, secret.clone())]);
    pass(&mut store, 13 * HOUR);
    assert_eq!(count(&store, "history_index"), 5, "one for each mark");
    let mut backup = Vec::new();
    store.backups().write(&mut backup).unwrap();

    let files: Vec<_> = fs::read_dir(dir.path()).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap()).collect();
    let (body, key, retry) = (&secret.body[..16], key_bytes(sent.id), draft(1).retry.unwrap());
    let names = [
        peer.0.to_be_bytes().into(),
        cipher::encode(&peer),
        cipher::encode(&received.incarnation),
        received.incarnation.0.to_be_bytes().into(),
    ];
    for needle in [body, &key[..16], b"secret", &retry.key, &retry.fingerprint, &OWNER.network.0]
        .into_iter()
        .chain(names.iter().map(Vec::as_slice))
    {
        assert!(files.iter().chain([&backup]).all(|file| position(file, needle).is_none()), "{needle:?} is there");
    }
}

#[test]
fn another_key_opens_neither_and_a_successor_restores_with_the_recovery_key() {
    let (dir, mut store, sent) = filled(20);
    apply(&mut store, sent[10..15].iter().copied().map(settle));
    pass(&mut store, 13 * HOUR);
    apply(&mut store, sent[15..].iter().copied().map(settle));
    let mut commit = store.begin().unwrap();
    commit.edit_documents(&[("draft".into(), Some(noise("draft", 99)))]).unwrap();
    commit.finish().unwrap();
    let (mut backup, before, old_cipher) = (Vec::new(), everything(&store), store.db.cipher.clone());
    store.backups().write(&mut backup).unwrap();
    drop(store);
    let open_with = |dir: &TempDir, key| Store::open(dir.path(), OWNER, key, Incarnation(2), LIMITS);
    assert!(matches!(open_with(&dir, &SUCCESSORS_KEY), Err(Error::WrongKey)));

    let copy = tempfile::tempdir().unwrap();
    let restore_with = |owner, recovery_key| restore(&backup[..], copy.path(), owner, &SUCCESSORS_KEY, recovery_key);
    assert!(matches!(restore_with(OWNER, None), Err(Error::WrongKey)));
    assert!(matches!(restore_with(Owner { office: PEER, ..OWNER }, Some(&KEY)), Err(Error::Foreign)));
    restore_with(OWNER, Some(&KEY)).unwrap();
    assert!(matches!(open_with(&copy, &KEY), Err(Error::WrongKey)));
    let mut restored = open_with(&copy, &SUCCESSORS_KEY).unwrap().0;
    assert!(sent[..10].iter().all(|&id| is_intact(&mut restored, id)) && everything(&restored) == before);
    assert!(matches!(accept(&mut restored, &[draft(12)]).unwrap()[..], [Admission::Repeat(id)] if id == sent[12]));
    let reader = restored.reader().unwrap();
    assert!(reader.sent(sent[12]).unwrap().is_some() && reader.document("draft").unwrap() == Some(noise("draft", 99)));
    assert_eq!(reader.body(&reader.in_inbox(incoming(1)).unwrap().unwrap()).unwrap().unwrap(), content(1001).body);
    let with_old_cipher = Database::open(copy.path(), old_cipher).unwrap();
    assert!(with_old_cipher.totals().is_err(), "whoever took the old disk and key could read the new one");
}
