//! The decoder gives the true message or an error, whatever is done to its shares and their shape.
#![no_main]

use arbitrary::Unstructured;
use splitmesh_fuzz::rig::{draw::Draw, driver::Seeded};
use splitmesh_sharing::{Envelope, Key, Shape, SharingKind, join, payload_len, split};

fn damage(draw: &mut Draw, shape: &mut Shape, shares: &mut Vec<(u16, Vec<u8>)>) {
    let at = usize::from(draw.any::<u16>()) % shares.len();
    let (index, bytes) = &mut shares[at];
    match draw.below(9) {
        0 => *index = draw.number() as u16,
        1 => bytes.resize(draw.any::<u16>().into(), 0),
        2 => bytes.iter_mut().skip(draw.any::<u8>().into()).zip(draw.bytes()).for_each(|(byte, flip)| *byte ^= flip),
        3 => shares.truncate(at + 1),
        4 => shape.codec = draw.any(),
        5 => shape.n = draw.any(),
        6 => shape.z = draw.number() as u16,
        7 => shape.k = draw.number() as u16,
        _ => shape.share_len = draw.any(),
    }
}

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    if let Some(envelope) = Envelope::decode(script) {
        assert!(envelope.meta.iter().all(|(name, value)| !name.contains('=') && !value.contains(char::is_control)));
        assert_eq!(Envelope::decode(&envelope.encode_with_commitment().unwrap()), Some(envelope));
    }
    let mut draw = Draw(Unstructured::new(script));
    let envelope = Envelope { filename: draw.maybe(|draw| "é".repeat(draw.below(128).into())), ..Envelope::default() };
    let body = draw.bytes().repeat(draw.below(64).into());
    let scale = draw.pick(&[1, 1, 1, 3]);
    let [z, k, spare] = [1, 1, 0].map(|least| least + scale * u16::from(draw.any::<u8>()) / 2);
    let kind = draw.pick(&[SharingKind::Full, SharingKind::Short]);
    let Ok(mut shape) = Shape::of_kind(kind, [z + k + spare, z, k], payload_len(&envelope, body.len())) else { return };
    let mut entropy = Seeded(fastrand::Rng::with_seed(draw.any::<u16>().into()));
    let all = split(&shape, &Key::draw(&shape, &mut entropy).unwrap(), &envelope, &body).unwrap();
    let mut shares: Vec<(u16, Vec<u8>)> = (0..shape.n).map(|index| (index, all.get(index).to_vec())).collect();
    entropy.0.shuffle(&mut shares);
    shares.truncate(shape.needed() + usize::from(draw.below(3)));

    let damages = draw.below(4);
    (0..damages).for_each(|_| damage(&mut draw, &mut shape, &mut shares));
    match join(&shape, &shares.iter().map(|(index, bytes)| (*index, &bytes[..])).collect::<Vec<_>>()) {
        Ok(message) => assert_eq!(message, (envelope, body)),
        Err(error) => assert!(damages > 0, "sound shares were refused: {error}"),
    }
});
