//! CBOR for the types of other crates, as modules for `#[cbor(with = "...")]`.

use minicbor::encode::Write;
use minicbor::{Decoder, Encoder, decode, encode};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_roster::{MAX_SLOTS, OfficeId};

/// A value that travels as one unsigned integer.
pub trait Number: Copy {
    fn to_number(self) -> u32;
    fn from_number(number: u32) -> Option<Self>;
}

impl Number for OfficeId {
    fn to_number(self) -> u32 {
        self.0
    }

    fn from_number(number: u32) -> Option<Self> {
        Some(Self(number))
    }
}

impl Number for Slot {
    fn to_number(self) -> u32 {
        u32::from(self.operator.0) * u32::from(MAX_SLOTS) + u32::from(self.index)
    }

    fn from_number(number: u32) -> Option<Self> {
        let (operator, index) = (number / u32::from(MAX_SLOTS), number % u32::from(MAX_SLOTS));
        Some(Self { operator: OperatorId(operator.try_into().ok()?), index: index as u16 })
    }
}

type Encoded<W> = Result<(), encode::Error<<W as Write>::Error>>;

pub mod number {
    use super::*;

    pub fn encode<C, W: Write>(value: &impl Number, encoder: &mut Encoder<W>, _: &mut C) -> Encoded<W> {
        encoder.u32(value.to_number())?.ok()
    }

    pub fn decode<C, T: Number>(decoder: &mut Decoder, _: &mut C) -> Result<T, decode::Error> {
        T::from_number(decoder.u32()?).ok_or_else(|| decode::Error::message("out of range"))
    }
}

/// Use it with `has_nil`, so that a last field of `None` takes no room.
pub mod optional_number {
    use super::*;

    pub fn encode<C, W: Write>(value: &Option<impl Number>, encoder: &mut Encoder<W>, _: &mut C) -> Encoded<W> {
        encoder.encode(value.map(Number::to_number))?.ok()
    }

    pub fn decode<C, T: Number>(decoder: &mut Decoder, context: &mut C) -> Result<Option<T>, decode::Error> {
        match decoder.datatype()? {
            minicbor::data::Type::Null => decoder.null().map(|()| None),
            _ => number::decode(decoder, context).map(Some),
        }
    }

    pub fn nil<T>() -> Option<Option<T>> {
        Some(None)
    }

    pub fn is_nil<T>(value: &Option<T>) -> bool {
        value.is_none()
    }
}

/// A byte string that holds the roster's own encoding, which its files and signatures use too.
pub mod postcard_bytes {
    use super::*;
    use serde::{Serialize, de::DeserializeOwned};

    pub fn encode<C, W: Write>(value: &impl Serialize, encoder: &mut Encoder<W>, _: &mut C) -> Encoded<W> {
        encoder.bytes(&postcard::to_stdvec(value).map_err(encode::Error::message)?)?.ok()
    }

    pub fn decode<C, T: DeserializeOwned>(decoder: &mut Decoder, _: &mut C) -> Result<T, decode::Error> {
        postcard::from_bytes(decoder.bytes()?).map_err(decode::Error::message)
    }
}

pub(crate) fn append(value: &impl minicbor::Encode<()>, bytes: &mut Vec<u8>) {
    minicbor::encode(value, bytes).expect("a vector takes all that is written");
}
