//! Short shares: a shared key, and the payload under its cipher.

use crate::secrecy::Span;
use crate::support::*;
use splitmesh_sharing::{Envelope, Error, KEY_SHARE_LEN, Key, Shape, SharingKind, Threads, Train, payload_len, split};

pub fn short_shape((n, z, k): Counts, body_len: usize) -> Shape {
    Shape::of_kind(SharingKind::Short, [n, z, k], payload_len(&Envelope::default(), body_len)).unwrap()
}

#[test]
fn any_z_plus_k_shares_rebuild_the_message_and_are_little_longer_than_it() {
    let mut random = Seeded::new("short");
    for counts in REAL_COUNTS.into_iter().filter(|(n, ..)| *n <= 256).chain([(2, 1, 1)]) {
        for len in [0, 4058, 4059, 70_001] {
            let (shape, body) = (short_shape(counts, len), random.bytes(len));
            assert!(shape.needed() * (shape.share_len as usize - KEY_SHARE_LEN - 1) < (len + 38).max(4096));
            let shares = split_fresh(&shape, &mut random, &body);
            for indices in random.sample_subsets(shape.n, shape.needed(), 2) {
                assert!(join_body(&shape, &pick(&shares, indices)).unwrap() == body, "{shape:?}");
            }
        }
    }
    assert!(matches!(Shape::of_kind(SharingKind::Short, [257, 48, 180], 4096), Err(Error::BadCounts { .. })));
}

#[test]
fn a_train_keeps_each_messages_own_shares_and_decodes_stripe_by_stripe() {
    let (mut random, envelope) = (Seeded::new("short trains"), Envelope::default());
    for lens in [&[10, 5000, 0, 40_000][..], &[700_000]] {
        let train = Train::new(lens.iter().map(|len| short_shape((12, 4, 5), *len)).collect()).unwrap();
        let keys: Vec<_> = train.shapes().iter().map(|shape| Key::draw(shape, &mut random).unwrap()).collect();
        let bodies: Vec<_> = lens.iter().map(|len| random.bytes(*len)).collect();
        let messages: Vec<_> = keys.iter().zip(&bodies).map(|(key, body)| (key, &envelope, &body[..])).collect();
        let shares = train.split(Threads::Current, &messages).unwrap();
        let alone = train.shapes().iter().zip(&messages).map(|(shape, it)| split(shape, it.0, it.1, it.2).unwrap());
        assert!(alone.flat_map(|alone| alone.get(11).to_vec()).eq(shares.get(11).iter().copied()));

        let decode = |stripe| {
            let part = |index| (index, &shares.get(index)[train.columns(stripe)]);
            train.decode(Threads::Current, stripe, &Vec::from_iter(random.subset(12, 9).into_iter().map(part))).unwrap()
        };
        let unpacked = train.unpack(Threads::Current, (0..train.stripes()).map(decode).collect());
        assert!(unpacked.into_iter().map(|it| it.unwrap().body).eq(bodies));
        assert_eq!(train.stock_columns(), 0);
    }
}

/// The key's other bytes change only the first columns, and can give those any value, whatever the cipher's key is.
#[test]
fn fewer_than_z_plus_k_shares_say_nothing_of_the_ciphers_key() {
    let mut random = Seeded::new("short secrecy");
    for counts in [(3, 1, 1), (39, 32, 1), (76, 33, 31)] {
        let (shape, column) = (short_shape(counts, 0), random.below(KEY_SHARE_LEN));
        let mut key = random.bytes(shape.key_len());
        let (base, hiding) = (split_with(&shape, &key, b""), shape.needed() - 1);
        let change_by_bit = |bit: usize| {
            key[bit / 8 * KEY_SHARE_LEN + column] ^= 1 << (bit % 8);
            let shares = split_with(&shape, &key, b"");
            key[bit / 8 * KEY_SHARE_LEN + column] ^= 1 << (bit % 8);
            let change = |index| {
                let mut change = xor(shares.get(index), base.get(index));
                let in_column = std::mem::take(&mut change[column]);
                assert!(change.iter().all(|byte| *byte == 0), "{shape:?} mixes columns");
                in_column
            };
            Vec::from_iter((0..shape.n).map(change))
        };
        let changes = Vec::from_iter((0..hiding * 8).map(change_by_bit));
        for coalition in random.sample_subsets(shape.n, hiding, 8) {
            let (mut span, seen) = (Span::default(), |it: &[u8]| coalition.iter().map(|at| it[*at as usize]).collect());
            assert!(changes.iter().all(|change| span.insert(seen(change))), "{shape:?} leaks to {coalition:?}");
        }
    }
}

#[test]
fn a_bound_key_serves_no_other_payload() {
    let (shape, envelope) = (short_shape((5, 2, 2), 0), Envelope::default());
    let mut key = Key::draw(&shape, &mut Seeded::new("bound")).unwrap();
    split(&shape, &key, &envelope, b"yes").unwrap().bind(0, &mut key);
    assert!(split(&shape, &key, &envelope, b"yes").is_ok());
    assert_eq!(split(&shape, &key, &envelope, b"no").err(), Some(Error::KeyOfAnotherPayload));
}
