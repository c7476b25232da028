//! A sender chooses a compressed body and its stated length: it expands to exactly that, or not at all.
#![no_main]

use splitmesh_sharing::{MAX_BODY, compress, expand};

libfuzzer_sys::fuzz_target!(|input: (u32, u8, u16, u8, &[u8])| {
    let (stated, repeats, at, flip, bytes) = input;
    let check = |compressed: &[u8], len: u32| {
        let used = allocation_counter::measure(|| {
            assert!(expand(compressed, len).is_none_or(|body| body.len() == len as usize));
        });
        assert!(used.bytes_max <= u64::from(len).min(MAX_BODY as u64) + 1024);
    };
    check(bytes, stated);
    let body = bytes.repeat(repeats.into());
    if let Some(mut compressed) = compress(&body) {
        assert!(compressed.len().is_power_of_two() && compressed.len() < body.len());
        assert_eq!(expand(&compressed, body.len() as u32).as_ref(), Some(&body));
        let at = usize::from(at) % compressed.len();
        compressed[at] ^= flip;
        check(&compressed, body.len() as u32);
        check(&compressed, stated % (2 * body.len() as u32));
    }
});
