//! A train changes how shares travel, and never what they are.

use splitmesh_sharing::{Envelope, Error, Key, OsEntropy, Priority, Shape, Threads, Train, payload_len, split};

/// Checks that each message has the shares that it would have alone, and comes back from the last `z + k`.
fn round_trip(n: u16, z: u16, k: u16, lens: &[usize]) -> Train {
    let envelope = Envelope {
        subject: Some("Água".into()),
        channel: Some("security".into()),
        priority: Priority::Urgent,
        position: Some(7),
        sent_at_ms: Some(1 << 40),
        ..Envelope::default()
    };
    let bodies: Vec<Vec<u8>> =
        lens.iter().map(|len| (0..*len).map(|at| (at * 31 + at / 999 + len) as u8).collect()).collect();
    let shape = |len: &usize| Shape::new(n, z, k, payload_len(&envelope, *len)).unwrap();
    let train = Train::new(lens.iter().map(shape).collect()).unwrap();
    let keys: Vec<Key> = train.shapes().iter().map(|shape| Key::draw(shape, &mut OsEntropy).unwrap()).collect();
    let messages: Vec<_> = keys.iter().zip(&bodies).map(|(key, body)| (key, &envelope, &body[..])).collect();
    let shares = train.split(Threads::Current, &messages).unwrap();

    let alone = |(shape, &(key, envelope, body))| split(shape, key, envelope, body).unwrap();
    let alone: Vec<_> = train.shapes().iter().zip(&messages).map(alone).collect();
    for index in 0..n {
        assert!(shares.get(index) == alone.iter().flat_map(|shares| shares.get(index).to_vec()).collect::<Vec<_>>());
    }
    let decode = |stripe| {
        let parts: Vec<_> = (n - z - k..n).map(|index| (index, &shares.get(index)[train.columns(stripe)])).collect();
        train.decode(Threads::Current, stripe, &parts).unwrap()
    };
    let unpacked = train.unpack(Threads::Current, (0..train.stripes()).map(decode).collect());
    let unpacked: Vec<_> = unpacked.into_iter().map(|it| it.map(|it| (it.envelope, it.body))).collect();
    assert!(unpacked == bodies.into_iter().map(|body| Ok((envelope.clone(), body))).collect::<Vec<_>>());
    train
}

#[test]
fn messages_of_a_train_keep_their_own_shares() {
    round_trip(240, 46, 168, &[0, 5000, 4096, 100_001, 17]);
    round_trip(40, 30, 1, &[4200, 1]);
}

#[test]
fn long_shares_decode_a_stripe_at_a_time_in_both_codes() {
    assert_eq!(round_trip(40, 30, 3, &[250_001]).stripes(), 3);
    assert_eq!(round_trip(260, 40, 4, &[270_003]).stripes(), 3);
}

#[test]
fn unlike_or_overlong_sharings_are_no_train() {
    let shape = |n, k, len| Shape::new(n, 30, k, len).unwrap();
    for shapes in
        [vec![], vec![shape(60, 20, 0), shape(60, 21, 0)], vec![shape(300, 200, 0); 2], vec![shape(40, 1, 20_000); 2]]
    {
        assert_eq!(Train::new(shapes), Err(Error::BadTrain));
    }
}
