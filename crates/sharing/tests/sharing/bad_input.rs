use crate::support::*;
use splitmesh_planted::{Bug, plant};
use splitmesh_sharing::{Envelope, Error, Key, MAX_BODY, MAX_SHARES, Shape, Shares, split};

const BODY: [u8; 5000] = [b'x'; 5000];

/// One sharing in each codec, with `z + k` of 64.
fn sharings(seed: &str) -> [(Shape, Shares); 2] {
    [WIDE, NARROW].map(|codec| {
        let shape = with_codec(codec, shape_for((76, 33, 31), BODY.len()));
        (shape, split_fresh(&shape, &mut Seeded::new(seed), &BODY))
    })
}

#[test]
fn one_share_too_few_is_an_error() {
    for (shape, shares) in sharings("few") {
        assert_eq!(join_body(&shape, &pick(&shares, 3..66)), Err(Error::TooFewShares { have: 63, needed: 64 }));
        assert_eq!(join_body(&shape, &[]), Err(Error::TooFewShares { have: 0, needed: 64 }));
    }
}

#[test]
fn a_duplicate_index_is_an_error() {
    for (shape, shares) in sharings("duplicate") {
        for distinct in [63, 76] {
            assert_eq!(join_body(&shape, &pick(&shares, (0..distinct).chain([40]))), Err(Error::DuplicateIndex(40)));
        }
    }
}

#[test]
fn a_share_of_the_wrong_length_or_index_is_an_error() {
    for (shape, shares) in sharings("misfit") {
        let with = |last| join_body(&shape, &[pick(&shares, 0..63), vec![last]].concat());
        assert_eq!(with((76, shares.get(75))), Err(Error::IndexOutOfRange { index: 76, n: 76 }));
        let expected = shape.share_len as usize;
        assert_eq!(
            with((70, &shares.get(70)[1..])),
            Err(Error::WrongShareLen { index: 70, len: expected - 1, expected })
        );
        assert_eq!(with((70, shares.get(71))), Err(Error::DigestMismatch));
    }
}

#[test]
fn shares_of_two_sharings_of_one_message_are_an_error() {
    for ((shape, first), (_, second)) in sharings("first").into_iter().zip(sharings("second")) {
        for boundary in 7..70 {
            let mixed = [pick(&first, 6..boundary), pick(&second, boundary..70)].concat();
            assert_eq!(join_body(&shape, &mixed), Err(Error::DigestMismatch));
        }
    }
}

fn join_altered(shape: &Shape, shares: &Shares, victim: u16, byte: usize) -> Result<Vec<u8>, Error> {
    let mut altered = shares.get(victim).to_vec();
    altered[byte] ^= 1 << (byte % 8);
    let mut arrived = pick(shares, (6..70).filter(|&index| index != victim));
    arrived.push((victim, &altered));
    join_body(shape, &arrived)
}

#[test]
fn one_flipped_bit_is_an_error() {
    for (shape, shares) in sharings("flip") {
        for byte in 0..shape.share_len as usize {
            assert_eq!(join_altered(&shape, &shares, 6 + byte as u16 % 64, byte), Err(Error::DigestMismatch));
        }
    }
}

#[test]
fn with_the_planted_bug_a_flipped_bit_gives_wrong_bytes() {
    plant(Some(Bug::SkipTagsAndDigest));
    for (shape, shares) in sharings("planted") {
        assert_ne!(join_altered(&shape, &shares, 50, 150).unwrap(), BODY);
    }
    plant(None);
}

#[test]
fn a_peers_shape_is_refused_unless_some_payload_has_it() {
    let good = shape_for((240, 46, 168), MAX_BODY);
    assert_eq!(good.validate(), Ok(()));
    assert_eq!(Shape { codec: 0, ..good }.validate(), Err(Error::UnknownCodec(0)));
    let bad_counts = [
        Shape { z: 0, ..good },
        Shape { k: 0, ..good },
        Shape { n: 213, ..good },
        Shape { z: 1, k: 28, ..good },
        Shape { n: 257, ..good },
        Shape { z: u16::MAX, k: 2, ..good },
        Shape { n: MAX_SHARES + 1, codec: WIDE, ..good },
    ];
    for shape in bad_counts {
        assert!(matches!(shape.validate(), Err(Error::BadCounts { .. })), "{shape:?}");
    }
    let bad_lengths = [0, 24, good.share_len + 100, u32::MAX].map(|share_len| Shape { share_len, ..good });
    for shape in bad_lengths.into_iter().chain([Shape { codec: WIDE, share_len: 1001, ..good }]) {
        let refusal = Some(Error::BadShareLen { k: 168, share_len: shape.share_len });
        assert_eq!(join_body(&shape, &[]).err(), refusal);
        assert_eq!(Key::draw(&shape, &mut Seeded::new("unused")).err(), refusal);
    }
}

#[test]
fn noise_under_any_valid_shape_is_an_error() {
    let mut random = Seeded::new("noise");
    let mut tried = 0;
    for _ in 0..3000 {
        let [n, z, k] = [MAX_SHARES / 4, 200, 200].map(|bound| random.below(bound.into()) as u16);
        let shape = Shape { codec: random.below(4) as u8, n, z, k, share_len: random.below(300) as u32 };
        if shape.validate().is_ok() {
            let noise = random.bytes(shape.needed() * shape.share_len as usize);
            let indices = random.subset(n, shape.needed());
            let shares: Vec<_> = indices.into_iter().zip(noise.chunks(shape.share_len as usize)).collect();
            assert_eq!(join_body(&shape, &shares), Err(Error::DigestMismatch));
            tried += 1;
        }
    }
    assert!(tried > 100, "only {tried} shapes were valid");
}

#[test]
fn a_message_that_does_not_fit_is_refused() {
    let shape = shape_for((76, 33, 31), 0);
    let key = Key::draw(&shape, &mut Seeded::new("fit")).unwrap();
    let refusal = |envelope: &Envelope, body_len| split(&shape, &key, envelope, &vec![0; body_len]).err();
    let plain = Envelope::default();
    assert_eq!(refusal(&plain, 4085), None);
    assert_eq!(refusal(&plain, 4086), Some(Error::PayloadDoesNotFit { len: 4124, capacity: 4123 }));
    assert_eq!(refusal(&plain, MAX_BODY + 1), Some(Error::BodyTooLarge(MAX_BODY + 1)));
    assert_eq!(Shape::new(76, 33, 31, usize::MAX), Err(Error::BodyTooLarge(usize::MAX)));

    let wordy = Envelope { filename: Some("é".repeat(128)), ..Envelope::default() };
    assert_eq!(wordy.validate(), Err(Error::FieldTooLong { field: "file name", len: 256 }));
    assert_eq!(refusal(&wordy, 0), wordy.validate().err());
}

#[test]
fn a_bound_key_serves_only_its_own_payload() {
    let (shape, envelope) = (shape_for((76, 33, 31), BODY.len()), Envelope::default());
    let mut key = Key::draw(&shape, &mut Seeded::new("bound")).unwrap();
    let shares = split(&shape, &key, &envelope, &BODY).unwrap();
    shares.bind(0, &mut key);
    assert_eq!(split(&shape, &key, &envelope, &BODY).unwrap().get(75), shares.get(75));
    assert_eq!(split(&shape, &key, &envelope, &[b'y'; 5000]).err(), Some(Error::KeyOfAnotherPayload));
    let train = splitmesh_sharing::Train::new(vec![shape; 2]).unwrap();
    let messages = [(&key, &envelope, &BODY[..]), (&key, &envelope, &BODY[1..])];
    assert_eq!(train.split(splitmesh_sharing::Threads::Current, &messages).err(), Some(Error::KeyOfAnotherPayload));
}
