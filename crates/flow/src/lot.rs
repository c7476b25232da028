//! Lots that spread load. No secret rests on them.

/// 24 bits that look random, by the mixing step of SplitMix64.
pub fn lot(seed: u64, item: u32) -> u32 {
    let mut x = seed.wrapping_add((u64::from(item) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (x >> 40) as u32
}

/// A lot from 0 to 1.
pub fn fraction(seed: u64, item: u32) -> f32 {
    lot(seed, item) as f32 / (1 << 24) as f32
}
