//! One memory image is resumed twice, and each copy spends the same stock on other mail.
//!
//! All that a coalition sees or can work out in a column of each message, less what the mail adds, makes one vector.
//! If those of all columns have full rank, no sum of its bits cancels the key. If they have not, some sum is the mail's.

use crate::secrecy::Span;
use crate::support::*;
use splitmesh_planted::{Bug, plant};
use splitmesh_sharing::{Batch, Entropy, Envelope, Error, Key, Nonce, Seed, Shape, Shares, Stock, Threads, Train};

/// What one copy of the image sends.
struct Sent {
    nonce: Nonce,
    shares: Shares,
    /// The mail's part of the shares.
    keyless: Shares,
}

fn all_of(batch: &Batch, rows: u16) -> Stock {
    Stock::cut([batch], batch.start..batch.end(), (0..rows).collect()).unwrap()
}

/// Each copy has a kernel of its own.
fn resume(train: &Train, stock: Stock, kernel: &mut Seeded) -> Sent {
    let (envelope, bodies) = (Envelope::default(), [(); 2].map(|()| kernel.bytes(4000)));
    let split = |keys: &[Key]| {
        let messages: Vec<_> = keys.iter().zip(&bodies).map(|(key, body)| (key, &envelope, &body[..])).collect();
        train.split(Threads::Current, &messages).unwrap()
    };
    let mut keys = [(); 2].map(|()| Key::draw(train.shape(), kernel).unwrap());
    let mut shares = split(&keys);
    let nonce = stock.spend(train, Threads::Current, (&mut keys, &mut shares), kernel).unwrap();
    let repair = split(&keys);
    assert!((0..train.shape().n).all(|index| repair.get(index) == shares.get(index)), "a repair sends other bytes");
    Sent { nonce, shares, keyless: split(&[(); 2].map(|()| Key::from_bytes(vec![0; key_len(train.shape())]))) }
}

#[test]
fn an_image_that_is_resumed_twice_shows_a_coalition_nothing() {
    let mut random = Seeded::new("resumed twice");
    for (n, z, k, rows) in [(12, 4, 3, 4), (12, 4, 3, 2), (67, 33, 26, 33), (240, 46, 168, 32)] {
        // A few more columns than a vector has bits.
        let len = 2 * 8 * 2 * usize::from(z + rows) + 64;
        let train = Train::new(vec![Shape::new(n, z, k, len * usize::from(k)).unwrap(); 2]).unwrap();
        let (len, columns) = (train.width() / 2, 500..500 + train.width() as u64);
        let (image, seed_shares) = Batch::draw(columns, rows.into(), (n.into(), z.into()), &mut random).unwrap();
        let copies = ["one", "other"].map(|kernel| resume(&train, all_of(&image, rows), &mut Seeded::new(kernel)));

        for rows_seen in [0, rows / 2, rows] {
            let others = random.subset(n - rows, (z - rows_seen).into()).into_iter().map(|index| rows + index);
            let coalition: Vec<u16> = (0..rows_seen).chain(others).collect();
            let pooled: Vec<_> = coalition.iter().map(|index| (*index, seed_shares[usize::from(*index)])).collect();
            let guess = Batch { seed: Seed::join(&pooled).unwrap(), bytes: image.bytes.clone(), ..image };

            let mut seen: Vec<Vec<u8>> = (0..rows_seen).map(|row| image.row(row).to_vec()).collect();
            seen.extend(all_of(&guess, rows_seen).masked(&copies[0].nonce));
            for Sent { shares, keyless, .. } in &copies {
                seen.extend(coalition.iter().map(|index| xor(shares.get(*index), keyless.get(*index))));
            }
            let mut span = Span::default();
            let vector = |at: usize| seen.iter().flat_map(|bytes| [bytes[at], bytes[len + at]]).collect();
            let rank = (0..len).filter(|at| span.insert(vector(*at))).count();
            assert_eq!(rank, seen.len() * 2 * 8, "{:?} leaks to {coalition:?}", train.shape());
        }
    }
}

#[test]
fn any_shares_of_a_seed_beyond_those_that_hide_it_give_the_senders_mask() {
    let mut random = Seeded::new("seeds");
    for (n, z) in [(2, 1), (41, 32), (255, 254)] {
        let (batch, shares) = Batch::draw(7..107, 1, (n.into(), z), &mut random).unwrap();
        for indices in random.sample_subsets(n, z + 1, 5) {
            let arrived: Vec<_> = indices.iter().map(|index| (*index, shares[usize::from(*index)])).collect();
            let held = Batch { seed: Seed::join(&arrived).unwrap(), bytes: batch.bytes.clone(), ..batch };
            assert_eq!(all_of(&held, 1).masked(&[1; 16]), all_of(&batch, 1).masked(&[1; 16]));
        }
    }
    assert!(Seed::join(&[]).is_err() && Seed::join(&[(3, [0; 32]); 2]).is_err());
}

#[test]
#[should_panic(expected = "leaks to")]
fn a_nonce_that_the_image_holds_is_caught() {
    plant(Some(Bug::NonceInImage));
    an_image_that_is_resumed_twice_shows_a_coalition_nothing();
}

#[test]
#[should_panic(expected = "leaks to")]
fn a_mask_that_ignores_its_column_is_caught() {
    plant(Some(Bug::MaskIgnoresColumn));
    an_image_that_is_resumed_twice_shows_a_coalition_nothing();
}

#[test]
#[should_panic(expected = "leaks to")]
fn a_mask_that_ignores_its_row_is_caught() {
    plant(Some(Bug::MaskIgnoresRow));
    an_image_that_is_resumed_twice_shows_a_coalition_nothing();
}

#[test]
#[should_panic(expected = "leaks to")]
fn a_seed_that_a_coalition_can_rebuild_is_caught() {
    plant(Some(Bug::SeedWithinReach));
    an_image_that_is_resumed_twice_shows_a_coalition_nothing();
}

#[test]
#[should_panic(expected = "other bytes")]
fn a_stored_key_without_the_mask_is_caught() {
    plant(Some(Bug::UnmaskedKeyStored));
    an_image_that_is_resumed_twice_shows_a_coalition_nothing();
}

/// A kernel whose first so many draws are in the image.
struct Forked {
    draws_in_image: usize,
    image: Seeded,
    own: Seeded,
}

impl Entropy for Forked {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        let Some(left) = self.draws_in_image.checked_sub(1) else { return self.own.fill(bytes) };
        self.draws_in_image = left;
        self.image.fill(bytes)
    }
}

/// The draws are the seed, the stock, the key and the nonce. From the key on, the copies have the same mail, and their
/// views overlap. They say nothing of the mail if adding it to them raises no rank.
#[test]
fn an_image_shows_nothing_between_whichever_draws_it_is_taken() {
    let (n, z, k, len) = (12, 4, 3, 1500);
    let train = Train::new(vec![Shape::new(n, z, k, len * usize::from(k)).unwrap()]).unwrap();
    let (envelope, no_key) = (Envelope::default(), Key::from_bytes(vec![0; key_len(train.shape())]));
    for (draws_in_image, rows) in (0..=4).flat_map(|draws| [(draws, z), (draws, z / 2)]) {
        let copies = ["one", "two", "three"].map(|name| {
            let kernel = &mut Forked { draws_in_image, image: Seeded::new("image"), own: Seeded::new(name) };
            let (batch, _) = Batch::draw(0..train.width() as u64, rows.into(), (n.into(), z.into()), kernel).unwrap();
            let body = Seeded::new(&format!("mail {}", if draws_in_image > 2 { "" } else { name })).bytes(4300);
            let split = |key: &Key| train.split(Threads::Current, &[(key, &envelope, &body[..])]).unwrap();
            let mut keys = [Key::draw(train.shape(), kernel).unwrap()];
            let mut shares = split(&keys[0]);
            all_of(&batch, rows).spend(&train, Threads::Current, (&mut keys, &mut shares), kernel).unwrap();
            (batch, shares, split(&no_key))
        });
        for coalition in Seeded::new("coalitions").sample_subsets(n, z.into(), 4) {
            let (mut of_key, mut of_mail) = (Vec::new(), Vec::new());
            for ((batch, shares, keyless), index) in
                copies.iter().flat_map(|it| coalition.iter().map(move |at| (it, *at)))
            {
                of_key.extend([batch.row(index).to_vec(), xor(shares.get(index), keyless.get(index))]);
                of_mail.extend([vec![0; batch.row(index).len()], keyless.get(index).to_vec()]);
            }
            let vector = |seen: &[Vec<u8>], at: usize| seen.iter().filter_map(|bytes| bytes.get(at).copied()).collect();
            let mut span = Span::default();
            (0..len).for_each(|at| _ = span.insert(vector(&of_key, at)));
            let leaks = (0..len).any(|at| span.insert(vector(&of_mail, at)));
            assert!(!leaks, "an image with {draws_in_image} draws leaks to {coalition:?}");
        }
    }
}

#[test]
#[should_panic(expected = "with 2 draws leaks")]
fn a_nonce_that_is_drawn_before_the_mail_is_caught() {
    plant(Some(Bug::NonceInImage));
    an_image_shows_nothing_between_whichever_draws_it_is_taken();
}
