//! Stored messages are split again after an upgrade, and must give the very shares that were sent before it.
//! If a vector here fails, do not change it: restore the old bytes, and give the new code a new codec id.

use crate::short::short_shape;
use crate::support::*;
use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};
use splitmesh_sharing::{Envelope, Error, Key, Shape, TagKey, join, payload_len, split};

/// Codec, `(n, z, k)`, body length, and the start of the BLAKE3 of all the shares.
const GOLDEN: [(u8, Counts, usize, &str); 11] = [
    (NARROW, (2, 1, 1), 0, "9d7804327bc9585e839032ad9b2e7f14"),
    (NARROW, (76, 33, 31), 4096, "8c90371f83b6f372f306ac717abfca43"),
    (NARROW, (120, 36, 68), 32 << 10, "056e99cfbaae401017f1c2c698baae69"),
    (NARROW, (240, 46, 168), 256 << 10, "f8c0e48d0ff41d9a0b5ff58e32dade5b"),
    (NARROW, (256, 200, 56), 9999, "8e02bd9575fae028688cebb9d063362e"),
    (WIDE, (76, 33, 31), 4096, "5f676333f565df3cb283fe849b1dd526"),
    // The library has one code for few recovery fragments and another for many.
    (WIDE, (600, 76, 468), 256 << 10, "8182a62dcad425558ac69c881823ec15"),
    (WIDE, (600, 76, 100), 32 << 10, "2ba2253a651fa9d59f2d484b68c8c087"),
    (WIDE, (600, 400, 100), 32 << 10, "891a4cd05dd9f955bcf0323e4da7596b"),
    (WIDE, (600, 76, 468), 2 << 20, "07e60ef1b9e1a14f76a2b7d6bb1f78ca"),
    (WIDE, (2048, 200, 1700), 4096, "715ab833dfcbadb3fc6d04d243fbfa77"),
];

#[test]
fn share_bytes_never_change() {
    let envelope =
        Envelope { filename: Some("list.csv".into()), content_type: Some("text/csv".into()), ..Envelope::default() };
    let found = GOLDEN.map(|(codec, (n, z, k), body_len, _)| {
        let mut random = Seeded::new("golden");
        let shape = with_codec(codec, Shape::new(n, z, k, payload_len(&envelope, body_len)).unwrap());
        let key = Key::draw(&shape, &mut random).unwrap();
        let shares = split(&shape, &key, &envelope, &random.bytes(body_len)).unwrap();
        let all: Vec<_> = (0..n).map(|index| shares.get(index)).collect();
        blake3::hash(&all.concat()).to_hex()[..32].to_owned()
    });
    assert_eq!(found, GOLDEN.map(|(.., digest)| digest));
}

#[test]
fn tags_never_change() {
    let key = TagKey::derive(&[1; 32], b"golden");
    let found = [0, 150, 3000].map(|len| format!("{:032x}", u128::from_be_bytes(key.tag(&vec![7; len]))));
    assert_eq!(
        found,
        ["c6691604c461d435fe906fc700b3878a", "9c774c387786f075e24a7786f5d281dc", "84de65df99e0aab6d2b96987828a48ed"]
    );
}

#[test]
fn the_narrow_codec_is_chosen_wherever_it_fits() {
    assert_eq!([2, 256, 257].map(|n| shape_for((n, n - 1, 1), 0).codec), [NARROW, NARROW, WIDE]);
}

/// Multiplies polynomials over GF(2), modulo x^8 + x^4 + x^3 + x + 1.
fn times(a: u8, b: u8) -> u8 {
    let wide = (0..8).filter(|bit| b >> bit & 1 == 1).fold(0, |sum, bit| sum ^ u16::from(a) << bit);
    (0..7).rev().fold(wide, |rest, bit| if rest >> (bit + 8) == 1 { rest ^ 0x11b << bit } else { rest }) as u8
}

/// One share of the narrow codec, straight from its definition, with no transform.
fn share_by_definition(fragments: &[&[u8]], index: u16) -> Vec<u8> {
    let fold = |x: u8| times(x, x) ^ x;
    let cantor_basis = std::iter::successors(Some(1), |&last| (0..=255).find(|&x| fold(x) == last));
    let point = (0..8).zip(cantor_basis).fold(0, |sum, (bit, element)| sum ^ (element * (index >> bit & 1) as u8));
    let mut share = vec![0; fragments[0].len()];
    for (degree, fragment) in fragments.iter().enumerate() {
        let folds = (0..8).zip(std::iter::successors(Some(point), |&x| Some(fold(x))));
        let weight = folds.filter(|(bit, _)| degree >> bit & 1 == 1).fold(1, |product, (_, s)| times(product, s));
        share.iter_mut().zip(*fragment).for_each(|(sum, &byte)| *sum ^= times(weight, byte));
    }
    share
}

/// All shares of a payload that is laid out here, around any envelope bytes.
fn shares_by_definition(shape: &Shape, key: &[u8], fields: &[u8], body: &[u8]) -> Vec<Vec<u8>> {
    let signed = [&(body.len() as u32).to_le_bytes()[..], &(fields.len() as u16).to_le_bytes(), fields, body].concat();
    let mut fragments = [key, blake3::hash(&signed).as_bytes(), &signed].concat();
    fragments.resize(shape.needed() * shape.share_len as usize, 0);
    let fragments: Vec<_> = fragments.chunks(shape.share_len as usize).collect();
    (0..shape.n).map(|index| share_by_definition(&fragments, index)).collect()
}

#[test]
fn the_narrow_codec_matches_its_definition() {
    let mut random = Seeded::new("definition");
    for counts in [(5, 2, 2), (76, 33, 31), (256, 48, 208)] {
        let shape = shape_for(counts, 9000);
        let (key, body) = (random.bytes(key_len(&shape)), random.bytes(9000));
        let shares = split_with(&shape, &key, &body);
        for (index, expected) in (0..).zip(shares_by_definition(&shape, &key, &[], &body)) {
            assert!(shares.get(index) == expected, "{shape:?}, share {index}");
        }
    }
}

/// The key stream is made here block by block, and covers every byte but the key's shares.
#[test]
fn short_shares_match_their_definition() {
    let mut random = Seeded::new("short definition");
    for (counts, len) in [((5, 2, 2), 9000), ((45, 30, 1), 3), ((256, 48, 208), 9000)] {
        let (shape, body) = (short_shape(counts, len), random.bytes(len));
        let (key, share_len) = (random.bytes(32 * shape.needed()), shape.share_len as usize);
        let mut stream =
            Vec::from_iter((0..shape.needed() * share_len / 16 + 1).flat_map(|it| (it as u128).to_be_bytes()));
        let cipher = UnboundCipherKey::new(&AES_256, &key[key.len() - 32..]).and_then(EncryptingKey::ecb).unwrap();
        cipher.encrypt(&mut stream).unwrap();
        let described = [&(len as u32).to_le_bytes()[..], &[0, 0], &body].concat();
        let mut payload = [blake3::hash(&described).as_bytes(), &described[..]].concat();
        payload.resize(shape.needed() * (share_len - 32), 0);
        let parts = key.chunks(32).zip(payload.chunks(share_len - 32)).zip(stream.chunks(share_len));
        let fragments = Vec::from_iter(parts.map(|((key, part), stream)| [key, &xor(part, &stream[32..])].concat()));
        let (fragments, shares) =
            (Vec::from_iter(fragments.iter().map(Vec::as_slice)), split_with(&shape, &key, &body));
        assert_eq!(shape.codec, 3);
        assert!((0..shape.n).all(|index| shares.get(index) == share_by_definition(&fragments, index)), "{shape:?}");
    }
}

fn read_envelope(fields: &[u8]) -> Result<Envelope, Error> {
    let shape = shape_for((3, 1, 2), 0);
    let shares = shares_by_definition(&shape, &vec![5; key_len(&shape)], fields, b"body");
    let (envelope, body) = join(&shape, &(0..).zip(shares.iter().map(Vec::as_slice)).collect::<Vec<_>>())?;
    assert_eq!(body, b"body");
    Ok(envelope)
}

#[test]
fn envelope_fields_from_a_later_version_are_skipped() {
    let expected = Envelope { filename: Some("a".into()), content_type: Some("b/c".into()), ..Envelope::default() };
    assert_eq!(read_envelope(b"\x7f\x02\xff\xff\x01\x01a\x40\x00\x02\x03b/c"), Ok(expected));
}

#[test]
fn a_malformed_envelope_is_an_error_even_under_a_good_digest() {
    let (cut_short, no_length, not_text, repeated) = (b"\x01\x05abc", b"\x01", b"\x01\x01\xff", b"\x01\x01a\x01\x01b");
    for fields in [&cut_short[..], no_length, not_text, repeated] {
        assert_eq!(read_envelope(fields), Err(Error::MalformedEnvelope));
    }
}

#[test]
fn an_applications_fields_are_joined_and_a_stolen_office_cannot_bend_their_rules() {
    let meta = splitmesh_sharing::Meta::new([("B", "é: x"), ("a", "")]).unwrap();
    assert_eq!(read_envelope(b"\x17\x06a:\nb:\xc3\x17\x05\xa9: x\n"), Ok(Envelope { meta, ..Envelope::default() }));
    let too_long = format!("a:{}\n", "x".repeat(1024));
    for lines in ["a:1", "a\n", "A:1\n", "a=b:1\n", "a:\0\n", "a:1\r\n", "b:\na:\n", "a-b:\na_b:\n", &too_long] {
        let fields = lines.as_bytes().chunks(255).flat_map(|chunk| [&[23, chunk.len() as u8], chunk].concat());
        assert_eq!(read_envelope(&Vec::from_iter(fields)), Err(Error::MalformedEnvelope), "{lines:?}");
    }
}
