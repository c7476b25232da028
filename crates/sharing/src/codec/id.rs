//! Which codecs there are, and what each can share.

use super::gf256;
use crate::{Error, MAX_SHARES};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    /// Over GF(2^16), for any number of shares. A process that uses it builds over 8 MiB of tables.
    Wide = 1,
    /// Over GF(2^8), so for at most 256 shares. It is faster, and needs no set-up.
    Narrow = 2,
    /// The narrow code, over the fragments of [short shares](crate::short).
    Short = 3,
}

impl Codec {
    pub fn best_for(n: u16) -> Codec {
        if n <= Codec::Narrow.max_shares() { Codec::Narrow } else { Codec::Wide }
    }

    pub fn from_id(id: u8) -> Result<Codec, Error> {
        [Codec::Wide, Codec::Narrow, Codec::Short]
            .into_iter()
            .find(|&codec| codec as u8 == id)
            .ok_or(Error::UnknownCodec(id))
    }

    pub fn max_shares(self) -> u16 {
        match self {
            Codec::Wide => MAX_SHARES,
            Codec::Narrow | Codec::Short => gf256::ORDER as u16,
        }
    }

    /// Bytes in one field element.
    pub fn symbol_len(self) -> usize {
        match self {
            Codec::Wide => 2,
            Codec::Narrow | Codec::Short => 1,
        }
    }
}
