//! A large file is shared in pieces, so that no sharing needs more memory than a large message's.

use serde::{Deserialize, Serialize};

/// Marks a body as one of a file's pieces, which are consecutive messages of one queue. The last stands for the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub index: u16,
    pub file_len: u32,
}

impl Piece {
    /// Of all but a file's last piece.
    pub const LEN: u32 = 4 << 20;
    pub const LARGEST_FILE: u32 = 2 << 30;

    /// How many pieces a file of this length has.
    pub fn count_for(file_len: u32) -> u16 {
        file_len.div_ceil(Self::LEN).max(1) as u16
    }

    pub fn count(self) -> u16 {
        Self::count_for(self.file_len)
    }

    pub fn is_last(self) -> bool {
        self.index >= self.count() - 1
    }

    /// The bytes of the file that lie before it.
    pub fn offset(self) -> u64 {
        u64::from(self.index) * u64::from(Self::LEN)
    }

    /// Its own bytes, and those of the later pieces.
    pub fn rest(self) -> u64 {
        u64::from(self.file_len).saturating_sub(self.offset())
    }

    pub fn body_len(self) -> u32 {
        self.rest().min(Self::LEN.into()) as u32
    }

    /// Whether an honest sender could have marked a body of this length so.
    pub fn describes(self, body_len: usize) -> bool {
        (Self::LEN + 1..=Self::LARGEST_FILE).contains(&self.file_len)
            && self.index < self.count()
            && self.body_len() as usize == body_len
    }
}
