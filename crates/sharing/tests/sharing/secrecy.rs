//! Secrecy by rank, over single bits, so that nothing here relies on a codec's own arithmetic.
//!
//! Shares are `A·key + B(message)`. If `A`, cut down to a coalition's shares, has full rank, then a uniform key
//! makes those shares uniform for every message. If some change of message lies outside its span, they leak.

use crate::support::*;
use splitmesh_planted::{Bug, plant};
use splitmesh_sharing::{Entropy, Envelope, Error, Key, OsEntropy, Shape, Shares, Threads, Train, split};

/// The linear span of some bit vectors.
#[derive(Default)]
pub struct Span {
    /// Each vector, after the place of a bit that no later vector has.
    basis: Vec<(usize, u8, Vec<u8>)>,
}

impl Span {
    /// Returns whether the vector was outside the span.
    pub fn insert(&mut self, mut vector: Vec<u8>) -> bool {
        for (byte, bit, member) in &self.basis {
            if vector[*byte] & bit != 0 {
                vector.iter_mut().zip(member).for_each(|(a, b)| *a ^= b);
            }
        }
        let Some(byte) = vector.iter().position(|&byte| byte != 0) else { return false };
        self.basis.push((byte, 1 << vector[byte].trailing_zeros(), vector));
        true
    }
}

/// How one field element of every share responds to the key and to the message, found by running `split`.
struct Column {
    shape: Shape,
    symbol_len: usize,
    /// For each key bit of the column, then for each of some messages: the change in every share's element.
    by_key_bit: Vec<Vec<u8>>,
    by_message: Vec<Vec<u8>>,
}

impl Column {
    fn probe(shape: Shape, body_len: usize, random: &mut Seeded) -> Column {
        let len = shape.share_len as usize;
        let (mut key, body) = (random.bytes(key_len(&shape)), random.bytes(body_len));
        let base = split_with(&shape, &key, &body);
        let offsets = element_offsets(&shape, random);
        let change = |shares: &Shares| -> Vec<u8> {
            let places = (0..shape.n).flat_map(|index| offsets.iter().map(move |&at| (index, at)));
            places.map(|(index, at)| shares.get(index)[at] ^ base.get(index)[at]).collect()
        };
        let by_message = (0..4).map(|_| change(&split_with(&shape, &key, &random.bytes(body_len)))).collect();
        let mut by_key_bit = Vec::new();
        for byte in (0..key.len()).filter(|byte| offsets.contains(&(byte % len))) {
            for bit in 0..8 {
                key[byte] ^= 1 << bit;
                let shares = split_with(&shape, &key, &body);
                key[byte] ^= 1 << bit;
                assert_equal_outside(&shape, &shares, &base, &offsets);
                by_key_bit.push(change(&shares));
            }
        }
        Column { shape, symbol_len: offsets.len(), by_key_bit, by_message }
    }

    fn seen_by(&self, coalition: &[u16], change: &[u8]) -> Vec<u8> {
        let element = |&index: &u16| &change[usize::from(index) * self.symbol_len..][..self.symbol_len];
        coalition.iter().flat_map(element).copied().collect()
    }

    fn key_span(&self, coalition: &[u16]) -> Span {
        let mut span = Span::default();
        for change in &self.by_key_bit {
            span.insert(self.seen_by(coalition, change));
        }
        span
    }

    fn assert_hides_from(&self, coalition: &[u16]) {
        let rank = self.key_span(coalition).basis.len();
        assert_eq!(rank, coalition.len() * self.symbol_len * 8, "{:?} leaks to {coalition:?}", self.shape);
    }

    fn assert_leaks_to(&self, coalition: &[u16]) {
        let mut span = self.key_span(coalition);
        let leaks = self.by_message.iter().any(|change| span.insert(self.seen_by(coalition, change)));
        assert!(leaks, "{:?} hides from {coalition:?}", self.shape);
    }
}

/// Where a randomly chosen field element lies in a fragment. The wide codec stores the low bytes of each 64-byte
/// block's elements first, then the high bytes.
fn element_offsets(shape: &Shape, random: &mut Seeded) -> Vec<usize> {
    let len = shape.share_len as usize;
    // With one payload fragment, some early columns hold only lengths, which all the probing messages share.
    let first = if shape.k == 1 { 64 } else { 0 };
    let at = first + random.below(len - first);
    if shape.codec == NARROW {
        return vec![at];
    }
    let (block, half) = (at / 64 * 64, (len - at / 64 * 64).min(64) / 2);
    let low = block + (at - block) % half;
    vec![low, low + half]
}

/// A key bit must touch only its own column, or one column's rank would prove nothing about the whole.
fn assert_equal_outside(shape: &Shape, a: &Shares, b: &Shares, offsets: &[usize]) {
    for index in 0..shape.n {
        let mut patched = a.get(index).to_vec();
        offsets.iter().for_each(|&at| patched[at] = b.get(index)[at]);
        assert!(patched == b.get(index), "{shape:?} mixes columns in share {index}");
    }
}

#[test]
fn in_small_shapes_every_z_shares_hide_and_every_z_plus_one_leak() {
    let mut random = Seeded::new("small ranks");
    for shape in small_shapes(10) {
        let column = Column::probe(shape, 4058, &mut random);
        all_subsets(shape.n, shape.z.into()).for_each(|coalition| column.assert_hides_from(&coalition));
        all_subsets(shape.n, usize::from(shape.z) + 1).for_each(|coalition| column.assert_leaks_to(&coalition));
    }
}

#[test]
fn in_real_shapes_sampled_z_shares_hide_and_z_plus_one_leak() {
    let mut random = Seeded::new("real ranks");
    for counts in REAL_COUNTS {
        for body_len in [4096, 50_000] {
            let shape = shape_for(counts, body_len);
            let column = Column::probe(shape, body_len, &mut random);
            let z = usize::from(shape.z);
            random.sample_subsets(shape.n, z, 60).iter().for_each(|coalition| column.assert_hides_from(coalition));
            random.sample_subsets(shape.n, z + 1, 10).iter().for_each(|coalition| column.assert_leaks_to(coalition));
        }
    }
}

#[test]
fn the_key_acts_linearly_and_alike_on_every_message() {
    let mut random = Seeded::new("linearity");
    for counts in REAL_COUNTS {
        let shape = shape_for(counts, 20_000);
        let [step, first_key, second_key] = [(); 3].map(|()| random.bytes(key_len(&shape)));
        let effect_of_step = |key: &[u8], body: &[u8]| -> Vec<Vec<u8>> {
            let (before, after) = (split_with(&shape, key, body), split_with(&shape, &xor(key, &step), body));
            (0..shape.n).map(|index| xor(before.get(index), after.get(index))).collect()
        };
        assert!(effect_of_step(&first_key, &random.bytes(20_000)) == effect_of_step(&second_key, b"short"));
    }
}

#[test]
fn one_message_shared_many_times_gives_uniform_bytes_zeros_included() {
    let mut random = Seeded::new("uniform");
    for codec in [WIDE, NARROW] {
        let shape = with_codec(codec, shape_for((76, 33, 31), 4096));
        let mut counts = vec![[0u32; 256]; shape.n.into()];
        for _ in 0..1000 {
            let shares = split_fresh(&shape, &mut random, &[0; 4096]);
            for (index, counts) in (0..).zip(&mut counts) {
                shares.get(index).iter().for_each(|&byte| counts[usize::from(byte)] += 1);
            }
        }
        let expected = f64::from(1000 * shape.share_len) / 256.0;
        for (index, counts) in counts.iter().enumerate() {
            // 255 degrees of freedom: the mean is 255 and the deviation 23. A value that never occurs adds over 500.
            let chi_squared: f64 = counts.iter().map(|&count| (f64::from(count) - expected).powi(2) / expected).sum();
            assert!((150.0..380.0).contains(&chi_squared), "codec {codec}, share {index}: {chi_squared}");
        }
    }
}

#[test]
fn a_key_is_the_sources_bytes_and_nothing_else() {
    let shape = shape_for((76, 33, 31), 4096);
    let key = Key::draw(&shape, &mut Seeded::new("source")).unwrap();
    assert_eq!(key.as_bytes(), Seeded::new("source").bytes(key_len(&shape)));
    assert_ne!(Key::draw(&shape, &mut OsEntropy).unwrap(), Key::draw(&shape, &mut OsEntropy).unwrap());
}

#[test]
fn no_share_is_made_without_its_key() {
    struct FailsHalfway;
    impl Entropy for FailsHalfway {
        fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
            bytes[..100].fill(9);
            Err(Error::Entropy("unplugged".into()))
        }
    }
    let shape = shape_for((76, 33, 31), 0);
    assert_eq!(Key::draw(&shape, &mut FailsHalfway), Err(Error::Entropy("unplugged".into())));
    let expected = key_len(&shape);
    for len in [0, expected - 1, expected + 1] {
        let result = split(&shape, &Key::from_bytes(vec![1; len]), &Envelope::default(), b"secret");
        assert_eq!(result.err(), Some(Error::WrongKeyLen { len, expected }));
    }
}

#[test]
fn keys_and_shares_do_not_print() {
    let shape = shape_for((3, 1, 2), 0);
    let key = vec![77; key_len(&shape)];
    assert_eq!(format!("{:?}", split_with(&shape, &key, b"secret")), "Shares(3 of 2048 bytes, redacted)");
    assert_eq!(format!("{:?}", Key::from_bytes(key)), "Key(2048 bytes, redacted)");
}

/// Shares a train as a sender does. `random` is each message's fresh key, and then `rows` rows of stock.
fn split_on_stock(train: &Train, random: &[u8], rows: usize, bodies: &[Vec<u8>]) -> (Vec<Key>, Shares) {
    let mut rest = random;
    let mut keys: Vec<Key> = train
        .shapes()
        .iter()
        .map(|shape| Key::from_bytes(rest.split_off(..key_len(shape)).unwrap().to_vec()))
        .collect();
    let stock: Vec<Vec<u8>> = rest.chunks(rest.len() / rows).map(<[u8]>::to_vec).collect();
    let envelope = Envelope::default();
    let messages: Vec<_> = keys.iter().zip(bodies).map(|(key, body)| (key, &envelope, &body[..])).collect();
    let mut shares = train.split(Threads::Current, &messages).unwrap();
    train.fit_to_stock(Threads::Current, &mut keys, &mut shares, &stock).unwrap();
    assert!((0..).zip(&stock).all(|(index, row)| shares.get(index).starts_with(row)));
    (keys, shares)
}

/// Stock covers all of a train's first message and part of its second, so there are columns of every kind.
#[test]
fn any_z_shares_hide_a_train_that_spends_stock_in_stocked_and_fresh_columns_alike() {
    let mut random = Seeded::new("stock");
    for (n, z, k, rows) in [(67, 33, 26, 33), (240, 46, 168, 33), (12, 4, 3, 1)] {
        let train = Train::new(vec![Shape::new(n, z, k, 5_000).unwrap(); 2]).unwrap();
        let (len, z_rows) = (train.shape().share_len as usize, usize::from(z));
        let columns = len + len / 2;
        let (mut bytes, bodies) =
            (random.bytes(2 * z_rows * len + rows * columns), [(); 2].map(|()| random.bytes(4_900)));
        let (keys, base) = split_on_stock(&train, &bytes, rows, &bodies);
        let envelope = Envelope::default();
        let stored: Vec<_> = keys.iter().zip(&bodies).map(|(key, body)| (key, &envelope, &body[..])).collect();
        let again = train.split(Threads::Current, &stored).unwrap();
        assert!((0..n).all(|index| again.get(index) == base.get(index)), "the stored keys make other shares");

        for at in [len - 1, columns - 1, columns] {
            let change = |shares: &Shares| (0..n).map(|index| shares.get(index)[at] ^ base.get(index)[at]).collect();
            let in_key = (0..z_rows).map(|row| (at / len * z_rows + row) * len + at % len);
            let in_stock = (0..rows).filter(|_| at < columns).map(|row| 2 * z_rows * len + row * columns + at);
            let mut by_key_bit = Vec::new();
            for (byte, bit) in in_key.chain(in_stock).flat_map(|byte| (0..8).map(move |bit| (byte, 1 << bit))) {
                bytes[byte] ^= bit;
                let (_, shares) = split_on_stock(&train, &bytes, rows, &bodies);
                bytes[byte] ^= bit;
                assert_equal_outside(train.shape(), &shares, &base, &[at]);
                by_key_bit.push(change(&shares));
            }
            let other_message =
                |_| change(&split_on_stock(&train, &bytes, rows, &[(); 2].map(|()| random.bytes(4_900))).1);
            let column = Column {
                shape: *train.shape(),
                symbol_len: 1,
                by_key_bit,
                by_message: (0..4).map(other_message).collect(),
            };
            for stocked in (0..=rows).step_by(3) {
                // So many of the shares that were sent ahead, and the rest from the others.
                let mut others: Vec<u16> = (rows as u16..n).collect();
                let mut coalition: Vec<u16> = (0..stocked as u16).collect();
                while coalition.len() <= z_rows {
                    coalition.push(others.swap_remove(random.below(others.len())));
                }
                column.assert_hides_from(&coalition[..z_rows]);
                column.assert_leaks_to(&coalition);
            }
        }
    }
}

#[test]
#[should_panic(expected = "leaks to")]
fn stock_that_is_padded_with_zeros_is_caught() {
    plant(Some(Bug::StockPaddedWithZeros));
    any_z_shares_hide_a_train_that_spends_stock_in_stocked_and_fresh_columns_alike();
}

#[test]
#[should_panic(expected = "make other shares")]
fn a_train_with_one_key_is_caught() {
    plant(Some(Bug::TrainHasOneKey));
    any_z_shares_hide_a_train_that_spends_stock_in_stocked_and_fresh_columns_alike();
}
