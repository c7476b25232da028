//! A tap cannot tell that a frame from another relay was tampered with, or what it was before. So the jammer puts
//! a label in front, which the tap strips before its relay sees the frame.

use serde::{Deserialize, Serialize};

/// No real frame begins with this.
const MARK: [u8; 2] = [0xff; 2];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Tampering {
    /// It counts as its original, which differs by `mask` in the byte `at`.
    Altered { at: usize, mask: u8 },
    /// It is forged or misrouted, and does not count.
    Invented,
}

impl Tampering {
    pub fn label(self, frame: &[u8]) -> Vec<u8> {
        let mut labelled = postcard::to_extend(&self, MARK.to_vec()).expect("plain data always encodes");
        labelled.extend_from_slice(frame);
        labelled
    }

    pub fn strip(labelled: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(labelled.strip_prefix(&MARK)?).ok()
    }

    pub fn original(self, frame: &[u8]) -> Option<Vec<u8>> {
        let Self::Altered { at, mask } = self else { return None };
        let mut original = frame.to_vec();
        *original.get_mut(at)? ^= mask;
        Some(original)
    }
}
