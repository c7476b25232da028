use splitmesh_sharing::{Entropy, Envelope, Error, Key, Shape, Shares, join, payload_len, split};

pub const WIDE: u8 = 1;
pub const NARROW: u8 = 2;

/// `(n, z, k)`.
pub type Counts = (u16, u16, u16);

/// As the planner chooses them, and at the edges of each codec and transform size.
pub const REAL_COUNTS: [Counts; 9] = [
    (39, 32, 1),
    (76, 33, 31),
    (120, 36, 68),
    (128, 36, 92),
    (129, 37, 27),
    (240, 46, 168),
    (256, 48, 180),
    (257, 48, 180),
    (600, 76, 468),
];

/// A seeded stream of random bytes.
pub struct Seeded(blake3::OutputReader);

impl Seeded {
    pub fn new(seed: &str) -> Seeded {
        Seeded(blake3::Hasher::new().update(seed.as_bytes()).finalize_xof())
    }

    pub fn bytes(&mut self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.0.fill(&mut bytes);
        bytes
    }

    pub fn below(&mut self, bound: usize) -> usize {
        u32::from_le_bytes(self.bytes(4).try_into().unwrap()) as usize % bound
    }

    /// `count` different indices below `n`, in random order.
    pub fn subset(&mut self, n: u16, count: usize) -> Vec<u16> {
        let mut left: Vec<u16> = (0..n).collect();
        (0..count).map(|_| left.swap_remove(self.below(left.len()))).collect()
    }

    /// The first `count` indices below `n`, the last, and `random` other choices.
    pub fn sample_subsets(&mut self, n: u16, count: usize, random: usize) -> Vec<Vec<u16>> {
        let ends = [(0..n).take(count).collect(), (0..n).rev().take(count).collect()];
        ends.into_iter().chain((0..random).map(|_| self.subset(n, count))).collect()
    }
}

impl Entropy for Seeded {
    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill(bytes);
        Ok(())
    }
}

pub fn all_subsets(n: u16, count: usize) -> impl Iterator<Item = Vec<u16>> {
    let masks = (0..1u32 << n).filter(move |mask| mask.count_ones() as usize == count);
    masks.map(move |mask| (0..n).filter(|index| mask >> index & 1 == 1).collect())
}

/// The shape that a sender would choose for a body with no envelope.
pub fn shape_for((n, z, k): Counts, body_len: usize) -> Shape {
    Shape::new(n, z, k, payload_len(&Envelope::default(), body_len)).unwrap()
}

pub fn with_codec(codec: u8, shape: Shape) -> Shape {
    let symbol_len = if codec == WIDE { 2 } else { 1 };
    Shape { codec, share_len: shape.share_len.next_multiple_of(symbol_len), ..shape }
}

/// Every shape of up to `max_n` shares, in both codecs.
pub fn small_shapes(max_n: u16) -> impl Iterator<Item = Shape> {
    let counts = (2..=max_n).flat_map(|n| (1..n).flat_map(move |z| (1..=n - z).map(move |k| (n, z, k))));
    counts.flat_map(|counts| [WIDE, NARROW].map(|codec| with_codec(codec, shape_for(counts, 0))))
}

pub fn key_len(shape: &Shape) -> usize {
    usize::from(shape.z) * shape.share_len as usize
}

pub fn split_with(shape: &Shape, key: &[u8], body: &[u8]) -> Shares {
    split(shape, &Key::from_bytes(key.to_vec()), &Envelope::default(), body).unwrap()
}

pub fn split_fresh(shape: &Shape, random: &mut Seeded, body: &[u8]) -> Shares {
    split(shape, &Key::draw(shape, random).unwrap(), &Envelope::default(), body).unwrap()
}

pub fn pick(shares: &Shares, indices: impl IntoIterator<Item = u16>) -> Vec<(u16, &[u8])> {
    indices.into_iter().map(|index| (index, shares.get(index))).collect()
}

pub fn join_body(shape: &Shape, shares: &[(u16, &[u8])]) -> Result<Vec<u8>, Error> {
    join(shape, shares).map(|(_, body)| body)
}

pub fn xor(a: &[u8], b: &[u8]) -> Vec<u8> {
    a.iter().zip(b).map(|(a, b)| a ^ b).collect()
}
