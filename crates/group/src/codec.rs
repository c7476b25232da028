//! CBOR, for the wire and the disk. A decoder skips fields that it does not know, so members can differ in version.

use bytes::Bytes;
use minicbor::{Decode, Encode};

pub fn encode(value: &impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("a vector takes any write")
}

pub fn decode<'a, T: Decode<'a, ()>>(bytes: &'a [u8]) -> Option<T> {
    minicbor::decode(bytes).ok()
}

/// For `#[cbor(with = …)]` on [`Bytes`].
pub mod byte_string {
    use super::Bytes;
    use minicbor::encode::{Error, Write};
    use minicbor::{Decoder, Encoder};

    pub fn encode<C, W: Write>(bytes: &Bytes, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), Error<W::Error>> {
        encoder.bytes(bytes)?.ok()
    }

    pub fn decode<C>(decoder: &mut Decoder<'_>, _: &mut C) -> Result<Bytes, minicbor::decode::Error> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }
}
