//! The erasure codes beneath the sharing.
//!
//! Key and payload pieces are the originals of a Reed-Solomon code. The shares are the key pieces, then the
//! recovery pieces. The payload pieces are never sent.

use crate::{Error, Shape};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Codec {
    Leopard = 1,
}

const CHECKED: &str = "the shape and the shares were checked";

impl Codec {
    pub fn best_for(_n: u16, _k: u16) -> Codec {
        Codec::Leopard
    }

    pub fn from_id(id: u8) -> Result<Codec, Error> {
        match id {
            1 => Ok(Codec::Leopard),
            _ => Err(Error::UnknownCodec(id)),
        }
    }

    pub fn symbol_len(self) -> usize {
        2
    }

    pub fn encode(self, shape: &Shape, key: &[u8], payload: &[u8]) -> Vec<u8> {
        let len = shape.piece_len();
        let mut encoder = ReedSolomonEncoder::new(shape.needed(), (shape.n - shape.z).into(), len).expect(CHECKED);
        for piece in key.chunks(len).chain(payload.chunks(len)) {
            encoder.add_original_shard(piece).expect(CHECKED);
        }
        let mut shares = Vec::with_capacity(usize::from(shape.n) * len);
        shares.extend(key);
        encoder.encode().expect(CHECKED).recovery_iter().for_each(|piece| shares.extend(piece));
        shares
    }

    pub fn decode(self, shape: &Shape, shares: &[(u16, &[u8])]) -> Vec<u8> {
        let mut decoder =
            ReedSolomonDecoder::new(shape.needed(), (shape.n - shape.z).into(), shape.piece_len()).expect(CHECKED);
        for &(index, bytes) in shares {
            match index.checked_sub(shape.z) {
                None => decoder.add_original_shard(index.into(), bytes),
                Some(recovery) => decoder.add_recovery_shard(recovery.into(), bytes),
            }
            .expect(CHECKED);
        }
        let restored = decoder.decode().expect(CHECKED);
        let mut payload = Vec::with_capacity(shape.capacity());
        for piece in shape.z.into()..shape.needed() {
            payload.extend(restored.restored_original(piece).expect(CHECKED));
        }
        payload
    }
}
