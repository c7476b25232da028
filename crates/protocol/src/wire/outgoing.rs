//! Frames on their way to a link. A share is copied and tagged last of all, so that a hub's link threads can do it.

use super::body::{Place, Progress};
use super::{Frame, Spend};
use minicbor::encode::write::Cursor;
use splitmesh_flow::Clearance;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Shares, TAG_LEN, TagKey};
use std::ops::Range;
use std::sync::Arc;

/// The longest forwarding header, kind and place.
const HEAD_ROOM: usize = 65;
/// The length that the link puts before a frame.
const PREFIX_ROOM: usize = 2;

/// All of a share's frame that comes before the manifest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShareHead {
    bytes: [u8; HEAD_ROOM],
    len: u8,
    /// Relays replace what comes before this, so the tag does not cover it.
    body_start: u8,
}

impl ShareHead {
    /// For the lane that the ledger cleared.
    pub fn new(
        clearance: &Clearance,
        (stripe, spend): (u16, Option<Spend>),
        to: OfficeId,
        Progress { token, offset }: Progress,
    ) -> Self {
        let mut cursor = Cursor::new([0; HEAD_ROOM]);
        let header = Frame::Forward { to, via: clearance.lane().second, body: &[] };
        minicbor::encode(header, &mut cursor).expect("the longest head fits");
        let body_start = cursor.position();
        // One byte is left for the kind, which is not CBOR.
        minicbor::encode(0_u8, &mut cursor).expect("the longest head fits");
        minicbor::encode(Place::new(clearance.index(), stripe, offset, spend), &mut cursor)
            .expect("the longest head fits");
        let (len, mut bytes) = (cursor.position(), cursor.into_inner());
        bytes[body_start] = token.kind();
        Self { bytes, len: len as u8, body_start: body_start as u8 }
    }

    fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len.into()]
    }

    /// The whole frame.
    pub fn seal(&self, manifest: &[u8], data: &[u8], key: &TagKey) -> Vec<u8> {
        let mut frame = Vec::with_capacity(self.bytes().len() + manifest.len() + data.len() + TAG_LEN + PREFIX_ROOM);
        [self.bytes(), manifest, data].into_iter().for_each(|part| frame.extend_from_slice(part));
        let tag = key.tag(&frame[self.body_start.into()..]);
        frame.extend_from_slice(&tag);
        frame
    }
}

/// A share's frame, but for the copying and the tag. It keeps all of its transfer's shares in memory.
#[derive(Debug)]
pub struct UnsealedShare {
    pub(crate) head: ShareHead,
    pub(crate) manifest: Arc<[u8]>,
    pub(crate) shares: Arc<Shares>,
    pub(crate) index: u16,
    pub(crate) columns: Range<usize>,
    pub(crate) key: TagKey,
}

#[derive(Debug)]
pub enum OutgoingFrame {
    Whole(Vec<u8>),
    Share(UnsealedShare),
}

impl OutgoingFrame {
    /// Once it is sealed.
    pub fn byte_len(&self) -> usize {
        match self {
            Self::Whole(frame) => frame.len(),
            Self::Share(share) => share.head.bytes().len() + share.manifest.len() + share.columns.len() + TAG_LEN,
        }
    }

    /// As much of it as [`Frame::parse`] reads.
    pub(crate) fn head(&self) -> &[u8] {
        match self {
            Self::Whole(frame) => frame,
            Self::Share(share) => share.head.bytes(),
        }
    }

    pub fn seal(self) -> Vec<u8> {
        match self {
            Self::Whole(frame) => frame,
            Self::Share(UnsealedShare { head, manifest, shares, index, columns, key }) => {
                head.seal(&manifest, &shares.get(index)[columns], &key)
            }
        }
    }
}

impl From<Vec<u8>> for OutgoingFrame {
    fn from(frame: Vec<u8>) -> Self {
        Self::Whole(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_flow::{OperatorId, Slot};

    #[test]
    fn the_longest_head_fits() {
        let via = Some(Slot { operator: OperatorId(u16::MAX), index: splitmesh_roster::MAX_SLOTS - 1 });
        let header = Frame::Forward { to: OfficeId(u32::MAX), via, body: &[] }.encode();
        let spend = Spend { start: u64::MAX, columns: u16::MAX, row_bits: u64::MAX, nonce: Default::default() };
        let place = minicbor::to_vec(Place::new(u16::MAX, u16::MAX, Some(u64::MAX), Some(spend))).unwrap();
        assert!(header.len() + 1 + place.len() <= HEAD_ROOM);
    }
}
