//! A seeded hash that spreads load. No secret rests on it.

/// 24 bits that look random, by the mixing step of SplitMix64.
pub fn hash(seed: u64, item: u32) -> u32 {
    let mut x = seed.wrapping_add((u64::from(item) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (x >> 40) as u32
}

/// The hash, scaled to between 0 and 1.
pub fn fraction(seed: u64, item: u32) -> f32 {
    hash(seed, item) as f32 / (1 << 24) as f32
}
