use crate::support::Seeded;
use splitmesh_planted::{Bug, plant};
use splitmesh_sharing::{TAG_LEN, TagKey};

fn key() -> TagKey {
    TagKey::derive(&[1; 32], b"from 1 to 2")
}

#[test]
fn a_tag_covers_every_bit_and_the_length() {
    let bytes = Seeded::new("tagged").bytes(1100);
    let (key, tag) = (key(), key().tag(&bytes));
    assert!(key.verify(&bytes, &tag));
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(!key.verify(&altered, &tag));
    }
    for bit in 0..TAG_LEN * 8 {
        let mut altered = tag;
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(!key.verify(&bytes, &altered));
    }
    assert!(!key.verify(&bytes[..1099], &tag));
    assert!(!key.verify(&[&bytes[..], &[0]].concat(), &tag));
    assert!(!key.verify(&[0], &key.tag(&[])));
}

#[test]
fn a_tag_is_worthless_under_another_secret_or_context() {
    let tag = key().tag(b"receipt");
    assert!(!TagKey::derive(&[2; 32], b"from 1 to 2").verify(b"receipt", &tag));
    assert!(!TagKey::derive(&[1; 32], b"from 2 to 1").verify(b"receipt", &tag));
}

#[test]
fn a_tag_key_does_not_print() {
    assert_eq!(format!("{:?}", key()), "TagKey(redacted)");
}

#[test]
fn with_the_planted_bug_any_tag_passes() {
    plant(Some(Bug::SkipTagsAndDigest));
    assert!(key().verify(b"forged", &[0; TAG_LEN]));
    plant(None);
}
