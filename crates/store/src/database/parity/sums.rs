//! An erasure code over any number of pages, in a fixed size. Pages are dealt to the stripes in turn, and each stripe's
//! two sums give back any two of its pages.
//!
//! A page is taken for a polynomial over GF(2) whose terms are its bytes, and its rank in its stripe for one whose terms
//! are its bits. One sum is of the pages, and the other of each page times its rank.

use crate::cipher::shorten;
use crate::database::pages::{CHECKED_BYTES, Page, stored_checksum};
use serde::{Deserialize, Serialize};

const STRIPES: u32 = 4;
pub const MOST_MISSING: usize = 2 * STRIPES as usize;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sums {
    stripes: [Stripe; STRIPES as usize],
    /// Of which version of each page it has. A CRC cannot tell: the sum of three sound pages can pass for one.
    versions: [u8; 16],
}

#[derive(Clone, Serialize, Deserialize)]
struct Stripe {
    #[serde(with = "serde_bytes")]
    plain: [u8; CHECKED_BYTES],
    #[serde(with = "serde_bytes")]
    weighted: [u8; CHECKED_BYTES + u32::BITS as usize],
}

impl Default for Stripe {
    fn default() -> Self {
        Self { plain: [0; _], weighted: [0; _] }
    }
}

impl Sums {
    /// Adds a page, or takes out one that it has.
    pub fn toggle(&mut self, number: u32, page: &Page) {
        let (stripe, checked) = (&mut self.stripes[(number % STRIPES) as usize], &page[..CHECKED_BYTES]);
        add(&mut stripe.plain, checked);
        add_times(&mut stripe.weighted, checked, number / STRIPES);
        let version = blake3::hash([number.to_le_bytes(), stored_checksum(page)].as_flattened());
        add(&mut self.versions, &shorten::<_, 16>(*version.as_bytes()));
    }

    /// If it has two versions of one page and nothing else, that page's number.
    pub fn locate(&self) -> Option<u32> {
        let first_term = |(nth, stripe): (u32, &Stripe)| Some((nth, stripe.plain.iter().position(|byte| *byte != 0)?));
        let (nth, at) = (0..).zip(&self.stripes).find_map(first_term)?;
        let (Stripe { plain, mut weighted }, mut rank) = (self.stripes[nth as usize].clone(), 0u32);
        for bit in 0..u32::BITS as usize {
            if weighted[at + bit] != 0 {
                add(&mut weighted[bit..], &plain);
                rank |= 1 << bit;
            }
        }
        Some(rank.checked_mul(STRIPES)? + nth)
    }

    pub fn can_solve(numbers: &[u32]) -> bool {
        (0..STRIPES).all(|stripe| numbers.iter().filter(|&number| number % STRIPES == stripe).count() <= 2)
    }

    /// The pages with these numbers, if they are exactly what it has.
    pub fn solve(mut self, numbers: &[u32]) -> Option<Vec<Page>> {
        let mut pages = Vec::new();
        for (at, &number) in numbers.iter().enumerate() {
            let (stripe, mut page) = (&self.stripes[(number % STRIPES) as usize], [0; _]);
            let mut others = numbers[at + 1..].iter().filter(|&other| other % STRIPES == number % STRIPES);
            page[..CHECKED_BYTES].copy_from_slice(&match (others.next(), others.next()) {
                (None, _) => stripe.plain,
                (Some(other), None) => stripe.one_of_two(number / STRIPES, other / STRIPES),
                _ => return None,
            });
            self.toggle(number, &page);
            pages.push(page);
        }
        (self.versions == [0; _]).then_some(pages)
    }
}

impl Stripe {
    fn one_of_two(&self, rank: u32, other: u32) -> [u8; CHECKED_BYTES] {
        // This cancels the other page, and leaves the wanted one times the sum of their ranks.
        let (mut product, factor) = (self.weighted, rank ^ other);
        add_times(&mut product, &self.plain, other);
        std::array::from_fn(|at| {
            let byte = product[at + factor.trailing_zeros() as usize];
            bits(factor).for_each(|bit| product[at + bit] ^= byte);
            byte
        })
    }
}

fn bits(number: u32) -> impl Iterator<Item = usize> {
    (0..u32::BITS as usize).filter(move |bit| number >> bit & 1 == 1)
}

fn add_times(sum: &mut [u8], bytes: &[u8], factor: u32) {
    bits(factor).for_each(|bit| add(&mut sum[bit..], bytes));
}

pub fn add(sum: &mut [u8], bytes: &[u8]) {
    for (sum, word) in sum.as_chunks_mut().0.iter_mut().zip(bytes.as_chunks().0) {
        *sum = (u64::from_ne_bytes(*sum) ^ u64::from_ne_bytes(*word)).to_ne_bytes();
    }
}
