//! One share of an observer's request, or of an office's reply to it.

use super::body::{DISPATCH, Note};
use minicbor::{Decode, Encode};
use splitmesh_sharing::{Envelope, Shape, payload_len};

/// Of a request or a reply, in bytes.
pub const LONGEST_DISPATCH: usize = 24 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct DispatchShare {
    /// Unix seconds, by network time.
    #[n(0)]
    pub sent_at: u64,
    /// Drawn for each sharing, so that the shares of two tries are never mixed.
    #[n(1)]
    pub sharing: u32,
    #[n(2)]
    pub is_reply: bool,
    #[n(3)]
    pub codec: u8,
    #[n(4)]
    pub n: u16,
    #[n(5)]
    pub z: u16,
    #[n(6)]
    pub k: u16,
    #[n(7)]
    pub index: u16,
    #[cbor(n(8), with = "minicbor::bytes")]
    pub data: Vec<u8>,
}

impl DispatchShare {
    pub fn shape(&self) -> Shape {
        Shape { codec: self.codec, n: self.n, z: self.z, k: self.k, share_len: self.data.len() as u32 }
    }
}

impl Note for DispatchShare {
    const KIND: u8 = DISPATCH;

    fn is_within_limits(&self) -> bool {
        let longest = Shape::new(self.n, self.z, self.k, payload_len(&Envelope::default(), LONGEST_DISPATCH));
        self.index < self.n
            && self.shape().validate().is_ok()
            && longest.is_ok_and(|longest| self.data.len() <= longest.share_len as usize)
    }
}
