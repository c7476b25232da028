//! Threads change how soon the bytes come, and never the bytes.

use crate::support::{Seeded, key_len, pick, shape_for, split_with};
use rayon::ThreadPoolBuilder;
use splitmesh_sharing::{Envelope, Error, Key, Threads};
use std::collections::HashSet;

#[test]
fn any_number_of_threads_gives_the_same_shares_and_the_same_message() {
    let mut random = Seeded::new("threads");
    for count in [2, 3, 7] {
        let pool = ThreadPoolBuilder::new().num_threads(count).build().unwrap();
        for (counts, least) in [((39, 32, 1), 30_000), ((120, 36, 68), 600_000), ((257, 48, 180), 1_100_000)] {
            let len = least + random.below(least);
            let (shape, body, threads) = (shape_for(counts, len), random.bytes(len), Threads::Pool(&pool));
            let key = random.bytes(key_len(&shape));
            let alone = split_with(&shape, &key, &body);
            let together = threads.split(&shape, &Key::from_bytes(key), &Envelope::default(), &body).unwrap();
            assert!(pick(&together, 0..shape.n) == pick(&alone, 0..shape.n), "{shape:?} on {count}");

            let mut arrived = pick(&alone, random.subset(shape.n, shape.needed()));
            assert!(threads.join(&shape, &arrived).unwrap().1 == body, "{shape:?} on {count}");
            let mut altered = arrived[0].1.to_vec();
            altered[arrived[0].1.len() / 2] ^= 1;
            arrived[0].1 = &altered;
            assert_eq!(threads.join(&shape, &arrived).err(), Some(Error::DigestMismatch));
        }
    }
}

#[test]
fn a_key_that_several_threads_draw_is_fresh_from_end_to_end() {
    let pool = ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    let key = Key::draw(&shape_for((120, 36, 68), 1_000_003), &mut Threads::Pool(&pool)).unwrap();
    let mut seen = HashSet::from([&[0; 12][..]]);
    assert!(key.as_bytes().windows(12).all(|window| seen.insert(window)));
}
