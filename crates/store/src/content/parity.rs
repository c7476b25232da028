//! One block of parity after each ciphertext, which gives back any one bad block of it.
//!
//! It follows with no gap, and is such that all bytes with the same place in their blocks add up to zero. The tags say which
//! block is bad. A reader mends its own copy, and reports the [wear].

use super::bad_sectors::{AlignedBlock, past_the_cache};
use super::bodies::{Source, read_at};
use super::ciphertexts::Ciphertext;
use super::wear;
use crate::cipher::{Cipher, ContentKey};
use crate::{Error, Result};
use splitmesh_placement::BLOCK;
use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

pub const LEN: usize = BLOCK as usize;
const _: () = assert!(BLOCK == splitmesh_protocol::store::PARITY_BYTES);
/// Beyond this the parity adds too little to be worth a copy.
const LONGEST_STRIPPED: usize = 128 << 10;

pub struct Sum([u8; LEN]);

impl Sum {
    /// Here and in the next, the bytes begin a block.
    pub fn of(bytes: &[u8]) -> Self {
        let mut sum = Self([0; _]);
        sum.add(bytes);
        sum
    }

    pub fn add(&mut self, bytes: &[u8]) {
        bytes.chunks(LEN).for_each(|block| xor(&mut self.0, block));
    }

    /// What follows the `len` bytes whose sum this is.
    pub fn into_parity(mut self, len: usize) -> [u8; LEN] {
        self.0.rotate_left(len % LEN);
        self.0
    }
}

fn xor(to: &mut [u8], from: &[u8]) {
    to.iter_mut().zip(from).for_each(|(to, from)| *to ^= from);
}

pub fn append(sealed: &mut Vec<u8>) {
    sealed.extend(Sum::of(sealed).into_parity(sealed.len()));
}

/// Most of a short message is its parity, which need not travel. [`unstrip`] gives back exactly what this takes off.
pub fn strip(stored: &[u8]) -> Option<&[u8]> {
    let len = stored.len().checked_sub(LEN).filter(|len| *len <= LONGEST_STRIPPED)?;
    (Sum::of(stored).0 == [0; LEN]).then(|| &stored[..len])
}

pub fn unstrip(sealed: &[u8]) -> Vec<u8> {
    [sealed, &Sum::of(sealed).into_parity(sealed.len())].concat()
}

/// A block that cannot be read stays zeros. It gives up at the second.
pub fn read_blocks(file: &File, bytes: &mut [u8], start: u64) {
    let (direct, mut aligned, mut failures) = (past_the_cache(file), AlignedBlock::default(), 0);
    for (offset, block) in (start..).step_by(LEN).zip(bytes.chunks_mut(LEN)) {
        // The kernel's cache may read several blocks as one, and fail them together.
        match direct.as_ref().unwrap_or(file).read_at(&mut aligned.0, offset) {
            Ok(len) if len >= block.len() => block.copy_from_slice(&aligned.0[..block.len()]),
            _ if failures == 0 => failures += 1,
            _ => return,
        }
    }
}

impl Ciphertext {
    /// Says whether its stored bytes are now sound. If so, their parity is too.
    pub fn mend(self, cipher: &Cipher, stored: &mut Vec<u8>) -> bool {
        let key = cipher.content_key(self.body.salt());
        let is_sound = match self.chunks().find(|chunk| !opens(&key, stored, chunk)) {
            Some(bad) => self.body.has_parity && self.mend_chunk(&key, stored, &bad),
            None => true,
        };
        if is_sound && self.body.has_parity {
            stored.truncate(stored.len() - LEN);
            append(stored);
        }
        is_sound
    }

    fn mend_chunk(self, key: &ContentKey, stored: &mut [u8], bad: &(u64, Range<usize>)) -> bool {
        let Sum(error) = Sum::of(stored);
        (bad.1.start / LEN..bad.1.end.div_ceil(LEN)).any(|block| {
            xor(&mut stored[block * LEN..], &error);
            let is_mended = opens(key, stored, bad) && self.chunks().all(|chunk| opens(key, stored, &chunk));
            if !is_mended {
                xor(&mut stored[block * LEN..], &error);
            }
            is_mended
        })
    }

    /// Its stored bytes as far as they can be read, and why they are not sound if they are not.
    pub fn read_mended(self, file: &File, cipher: &Cipher, what: fmt::Arguments) -> (Vec<u8>, Result<()>) {
        let Range { start, end } = self.bytes();
        let mut stored = vec![0; (end - start) as usize];
        let read = read_at(file, &mut stored, start, what).inspect_err(|_| read_blocks(file, &mut stored, start));
        let is_worn = self.body.has_parity && Sum::of(&stored).0 != [0; LEN];
        let is_sound = self.mend(cipher, &mut stored);
        if is_worn && is_sound {
            wear::report(file, start, &stored);
        }
        // A read's error comes first, since it may pass.
        (stored, if is_sound { Ok(()) } else { read.and_then(|()| Err(Error::checksum(&what.to_string()))) })
    }

    /// `open` reads a part of it. All of it is read only if that fails.
    pub fn open_part<T>(
        self,
        (file, cipher): (&File, &Cipher),
        what: fmt::Arguments,
        open: impl Fn(Source) -> Result<T>,
    ) -> Result<T> {
        match open(Source::File(file)) {
            Err(_) if self.body.has_parity => {
                let (stored, mended) = self.read_mended(file, cipher, what);
                mended.and_then(|()| open(Source::Memory { bytes: &stored, start: self.bytes().start }))
            }
            opened => opened,
        }
    }
}

fn opens(key: &ContentKey, stored: &[u8], (number, chunk): &(u64, Range<usize>)) -> bool {
    key.open(*number, &mut stored[chunk.clone()].to_vec())
}
