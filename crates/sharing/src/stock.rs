//! Key that is sent ahead of its message, and the mask that makes it safe to spend.
//!
//! A share begins with `stock XOR PRF(seed, nonce, row, column)`. Spent once, that is as uniform as the stock, whoever
//! knows the seed. Two copies of one memory image spend the same stock, but each draws its own nonce. Their keys are then
//! independent to all who lack the seed, as two draws from the kernel are to all who lack its state.

use crate::codec::Codec;
use crate::train::add;
use crate::{Entropy, Error, Key, Purpose, Shape, Shares, Threads, Train};
use splitmesh_planted::{Bug, is_planted};
use std::ops::Range;

const SEED_LEN: usize = blake3::KEY_LEN;

/// Makes one spending of stock unlike any other. It is no secret.
pub type Nonce = [u8; 16];

pub type SeedShare = [u8; SEED_LEN];

/// The secret behind the masks of one batch. In a box, it leaves no copies where its batch has been.
#[derive(Clone)]
pub struct Seed(Box<[u8; SEED_LEN]>);

impl Seed {
    /// A seed has this many shares, of which a sender uses the first few.
    pub const SHARES: u16 = u8::MAX as u16;

    /// Rebuilds a seed from exactly one share more than hide it.
    pub fn join(shares: &[(u16, SeedShare)]) -> Result<Self, Error> {
        let shares: Vec<(u16, &[u8])> = shares.iter().map(|(index, share)| (*index, &share[..])).collect();
        let shape = Self::shape(shares.len().saturating_sub(1))?;
        let seed = Codec::Narrow.decode(Threads::Current, &shape, &crate::ramp::choose(&shape, &shares)?);
        seed.try_into().map(Self).map_err(|_| Error::BadTrain)
    }

    fn shape(z: usize) -> Result<Shape, Error> {
        let z = u16::try_from(z).ok().filter(|z| (1..Self::SHARES).contains(z)).ok_or(Error::BadTrain)?;
        Ok(Shape { codec: Codec::Narrow as u8, n: Self::SHARES, z, k: 1, share_len: SEED_LEN as u32 })
    }

    /// Adds the mask to the bytes of `row` that begin at `column`.
    fn mask(&self, nonce: &Nonce, row: u16, column: u64, bytes: &mut [u8]) {
        let row = if is_planted(Bug::MaskIgnoresRow) { 0 } else { row };
        let mut stream = blake3::Hasher::new_keyed(&self.0).update(nonce).update(&row.to_le_bytes()).finalize_xof();
        stream.set_position(column);
        let mut mask = vec![0; bytes.len()];
        stream.fill(&mut mask);
        if is_planted(Bug::MaskIgnoresColumn) {
            mask = vec![mask[0]; mask.len()];
        }
        add(bytes, &mask);
    }
}

/// Some consecutive columns of a table of random bytes.
pub struct Batch {
    /// The number of its first column.
    pub start: u64,
    pub width: usize,
    /// Its rows, end to end.
    pub bytes: Vec<u8>,
    pub seed: Seed,
}

impl Batch {
    /// Also gives `n` shares of its seed, any `z` of which say nothing of it.
    pub fn draw(
        columns: Range<u64>,
        rows: usize,
        (n, z): (usize, usize),
        entropy: &mut dyn Entropy,
    ) -> Result<(Self, Vec<SeedShare>), Error> {
        let z = z - usize::from(is_planted(Bug::SeedWithinReach));
        let (shape, width) = (Seed::shape(z)?, (columns.end - columns.start) as usize);
        // The key of the seed's sharing, and then the seed.
        let (mut fragments, mut bytes) = (vec![[0; SEED_LEN]; z + 1], vec![0; rows * width]);
        entropy.fill(fragments.as_flattened_mut())?;
        entropy.fill(&mut bytes)?;
        let shares =
            Codec::Narrow.encode(Threads::Current, &shape, &fragments.iter().map(|it| &it[..]).collect::<Vec<_>>());
        let shares = shares.as_chunks().0.get(..n).ok_or(Error::BadTrain)?.to_vec();
        Ok((Self { start: columns.start, width, bytes, seed: Seed(fragments[z].into()) }, shares))
    }

    pub fn end(&self) -> u64 {
        self.start + self.width as u64
    }

    /// Wipes what it has of these columns. Once spent, they would give a thief of this memory some shares of that mail.
    pub fn erase(&mut self, columns: Range<u64>) {
        let [from, to] =
            [columns.start, columns.end].map(|it| (it.clamp(self.start, self.end()) - self.start) as usize);
        self.bytes.chunks_mut(self.width).for_each(|row| row[from..to].fill(0));
    }

    /// Empty past the last one.
    pub fn row(&self, row: u16) -> &[u8] {
        self.bytes.chunks(self.width).nth(row.into()).unwrap_or_default()
    }
}

/// What one train spends, as it was sent ahead. Its bytes come out only under a mask.
pub struct Stock {
    rows: Vec<u16>,
    /// Consecutive, and each with only those rows.
    parts: Vec<Batch>,
}

impl Stock {
    /// `None` unless `batches`, in order, have all these columns and rows.
    pub fn cut<'a>(batches: impl IntoIterator<Item = &'a Batch>, columns: Range<u64>, rows: Vec<u16>) -> Option<Self> {
        let (mut batches, mut parts, mut start) = (batches.into_iter(), Vec::new(), columns.start);
        while start < columns.end {
            let batch = batches.find(|batch| (batch.start..batch.end()).contains(&start))?;
            let within = (start - batch.start) as usize..(batch.end().min(columns.end) - batch.start) as usize;
            let bytes = rows.iter().map(|row| batch.row(*row).get(within.clone())).collect::<Option<Vec<_>>>()?;
            parts.push(Batch { start, width: within.len(), bytes: bytes.concat(), seed: batch.seed.clone() });
            start += within.len() as u64;
        }
        Some(Self { rows, parts })
    }

    /// The same mail with other stock must get other keys.
    pub fn add_to(&self, purpose: Purpose) -> Purpose {
        let rows: Vec<u8> = self.rows.iter().flat_map(|row| row.to_le_bytes()).collect();
        let bounds = self.parts.iter().flat_map(|part| [part.start, part.end()]);
        bounds.map(u64::to_le_bytes).fold(purpose.and(rows), Purpose::and)
    }

    /// What the first shares begin with.
    pub fn masked(&self, nonce: &Nonce) -> Vec<Vec<u8>> {
        let masked_row = |(place, row): (u16, &u16)| {
            let mut bytes = Vec::with_capacity(self.parts.iter().map(|part| part.width).sum());
            for part in &self.parts {
                let at = bytes.len();
                bytes.extend_from_slice(part.row(place));
                part.seed.mask(nonce, *row, part.start, &mut bytes[at..]);
            }
            bytes
        };
        (0..).zip(&self.rows).map(masked_row).collect()
    }

    /// Changes a train's fresh keys and shares, so that its first shares begin with this stock under a new mask.
    ///
    /// The nonce is drawn last of all. So a memory image that holds it also holds the only payload that it will serve.
    pub fn spend(
        self,
        train: &Train,
        threads: Threads,
        (keys, shares): (&mut [Key], &mut Shares),
        entropy: &mut dyn Entropy,
    ) -> Result<Nonce, Error> {
        let mut nonce = Nonce::default();
        if !is_planted(Bug::NonceInImage) {
            entropy.fill(&mut nonce)?;
        }
        if is_planted(Bug::UnmaskedKeyStored) {
            train.fit_to_stock(threads, &mut keys.to_vec(), shares, &self.masked(&nonce))?;
        }
        train.fit_to_stock(threads, keys, shares, &self.masked(&nonce))?;
        Ok(nonce)
    }
}
