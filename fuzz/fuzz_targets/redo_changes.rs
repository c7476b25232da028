//! Frames of a few pages become the redo log's changes, and some of those are damaged. Each gives its own frame or none, and
//! all do while none is damaged. Any other bytes are taken without a panic.
#![no_main]

use splitmesh_store::RedoBases;

const FRAME_BYTES: usize = 24 + 4096;
/// It is spared, since a fuzzer would learn to make it good.
const CHECKSUM: std::ops::Range<usize> = 24..28;

/// A place, and the bytes to write from there on.
type Write<'a> = (u16, &'a [u8]);

/// A page, an edit of it, and any damage to what that logs.
type Step<'a> = (u8, Write<'a>, Option<Write<'a>>);

fn write(bytes: &mut [u8], (at, new): Write) {
    let at = usize::from(at) % bytes.len();
    bytes[at..].iter_mut().zip(new).for_each(|(old, new)| *old = *new);
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Step>, &[u8])| {
    let (steps, mut junk) = input;
    let (mut encoder, mut decoder) = (RedoBases::default(), RedoBases::default());
    let (mut pages, mut frames, mut is_sound) = ([[0; FRAME_BYTES]; 4], Vec::new(), true);
    for ((page, edit, damage), at) in steps.into_iter().zip(0..) {
        let frame = &mut pages[usize::from(page % 4)];
        write(frame, edit);
        // These numbers share places among the bases.
        frame[..4].copy_from_slice(&(u32::from(page % 4) << 9).to_be_bytes());
        let sound = encoder.encode(at, frame);
        let mut change = sound.to_vec();
        damage.into_iter().for_each(|damage| write(&mut change, damage));
        change[CHECKSUM].copy_from_slice(&sound[CHECKSUM]);
        is_sound &= damage.is_none();
        let mut rest = &change[..];
        let decoded = decoder.decode(at, &mut rest, |base| frames.get(base as usize).copied().filter(|_| page >= 128));
        assert!(!is_sound || decoded == Some(*frame) && rest.is_empty());
        assert!(decoded.is_none_or(|decoded| decoded == *frame));
        frames.push(*frame);
    }
    while !junk.is_empty() {
        decoder.decode(0, &mut junk, |base| frames.get(base as usize).copied());
    }
});
