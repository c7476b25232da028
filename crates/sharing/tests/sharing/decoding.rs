use crate::support::*;
use splitmesh_sharing::{Envelope, Key, MAX_BODY, MAX_SHARES, Shape, join, payload_len, split};

fn assert_each_decodes(shape: &Shape, body_len: usize, random: &mut Seeded, subsets: Vec<Vec<u16>>) {
    let body = random.bytes(body_len);
    let shares = split_fresh(shape, random, &body);
    for subset in subsets {
        let joined = join_body(shape, &pick(&shares, subset.clone()));
        assert!(joined.as_ref() == Ok(&body), "{shape:?} from {subset:?}: {:?}", joined.err());
    }
}

#[test]
fn in_small_shapes_every_z_plus_k_shares_decode() {
    let mut random = Seeded::new("small decodes");
    for shape in small_shapes(9) {
        assert_each_decodes(&shape, 4000, &mut random, all_subsets(shape.n, shape.needed()).collect());
    }
}

#[test]
fn in_real_shapes_sampled_shares_decode() {
    let mut random = Seeded::new("real decodes");
    for counts in REAL_COUNTS {
        for body_len in [0, 4096, 100_000] {
            let shape = shape_for(counts, body_len);
            let mut subsets = random.sample_subsets(shape.n, shape.needed(), 40);
            subsets.push(random.subset(shape.n, shape.n.into()));
            assert_each_decodes(&shape, body_len, &mut random, subsets);
        }
    }
}

#[test]
fn random_shapes_and_lengths_decode() {
    let mut random = Seeded::new("random shapes");
    for _ in 0..600 {
        let n = 2 + random.below(300);
        let needed = (n - random.below(n * 7 / 8)).max(2);
        let z = 1 + random.below(needed - 1);
        let k = needed - z;
        let body_len = random.below(12_000);
        let shape = shape_for((n as u16, z as u16, k as u16), body_len);
        let subsets = random.sample_subsets(shape.n, shape.needed(), 2);
        assert_each_decodes(&shape, body_len, &mut random, subsets);
    }
}

#[test]
fn the_largest_message_decodes_with_its_envelope() {
    let mut random = Seeded::new("largest");
    let envelope =
        Envelope { filename: Some("é".repeat(127) + "x"), content_type: Some("t".repeat(255)), ..Envelope::default() };
    let body = random.bytes(MAX_BODY);
    for (n, z, k) in [(240, 46, 168), (MAX_SHARES, 200, 1700)] {
        let shape = Shape::new(n, z, k, payload_len(&envelope, body.len())).unwrap();
        let shares = split(&shape, &Key::draw(&shape, &mut random).unwrap(), &envelope, &body).unwrap();
        let joined = join(&shape, &pick(&shares, random.subset(n, shape.needed()))).unwrap();
        assert!(joined.0 == envelope && joined.1 == body);
    }
}

#[test]
fn true_length_survives_padding_and_short_messages_look_alike() {
    let mut random = Seeded::new("padding");
    let envelope = Envelope { filename: Some(String::new()), ..Envelope::default() };
    for body_len in (0..3).chain(4050..4100) {
        let len = payload_len(&envelope, body_len);
        assert_eq!(len, (body_len + 40).max(4096));
        let (shape, body) = (Shape::new(76, 33, 31, len).unwrap(), vec![0; body_len]);
        let shares = split(&shape, &Key::draw(&shape, &mut random).unwrap(), &envelope, &body).unwrap();
        assert_eq!(join(&shape, &pick(&shares, 5..69)), Ok((envelope.clone(), body)));
    }
}
