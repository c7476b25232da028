//! Frames and bodies: whatever parses is written back to bytes that parse the same, and no tag is forged.
#![no_main]

use splitmesh_protocol::wire::{Body, Frame, PART_LEN};
use splitmesh_sharing::TagKey;
use std::sync::LazyLock;

static KEY: LazyLock<TagKey> = LazyLock::new(|| TagKey::derive(&[1; 32], b""));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(frame) = Frame::parse(bytes) {
        let encoded = frame.encode();
        assert_eq!(Frame::parse(&encoded).unwrap().encode(), encoded);
    }
    let Ok(body) = Body::parse(bytes) else { return };
    let sealed = body.seal(&KEY);
    assert!(Body::is_tagged_by(&sealed, &KEY));
    assert!(!Body::is_tagged_by(bytes, &TagKey::derive(&[2; 32], bytes)));
    match (body, Body::parse(&sealed).unwrap()) {
        (Body::Talk(talk), Body::Talk(again)) => assert_eq!(talk, again),
        (Body::Share(header, data), Body::Share(again, data_again)) => {
            assert_eq!((header, data), (again, data_again));
            assert!(header.index < header.shape.n && data.len() <= PART_LEN);
        }
        _ => panic!("the body changed its kind"),
    }
});
