//! A tap cannot tell that a frame from another relay was tampered with, or what it was before. So the jammer puts
//! a label in front, which the tap strips before its relay sees the frame.

use super::Observation;

/// No real frame begins with this.
const MARK: [u8; 2] = [0xff; 2];

/// `counts_as` is the original of an altered share. It is `None` for what is forged or misrouted.
pub fn label(counts_as: Option<Observation>, frame: &[u8]) -> Vec<u8> {
    let mut labelled = postcard::to_extend(&counts_as, MARK.to_vec()).expect("plain data always encodes");
    labelled.extend_from_slice(frame);
    labelled
}

pub fn strip(labelled: &[u8]) -> Option<(Option<Observation>, &[u8])> {
    postcard::take_from_bytes(labelled.strip_prefix(&MARK)?).ok()
}
