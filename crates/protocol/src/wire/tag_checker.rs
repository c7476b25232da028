//! Parses share frames, checks their tags and copies them, on the threads that read them. The state machine then
//! never touches a share's bytes.

use super::body::Layout;
use super::{Body, Frame, ShareFrame, TransferId};
use crate::job::Block;
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{KeyId, TagKey};
use std::cell::Cell;
use std::fmt;
use std::sync::{Arc, PoisonError, RwLock};

/// A shorter share costs less to copy than its own allocation takes.
const SHORTEST_KEPT: usize = 256;

/// A share's frame whose tag is good under one key. The office still decides whether that key is in force.
pub struct CheckedShare {
    from: OfficeId,
    via: Option<Slot>,
    frame_len: usize,
    body: Arc<[u8]>,
    layout: Layout,
    pub(super) key: KeyId,
    pub(super) transfer: TransferId,
    /// The share's bytes, for the office to keep. Counting one more reference there would cost it a cache miss.
    pub(super) block: Cell<Option<Block>>,
}

impl CheckedShare {
    pub fn sender(&self) -> OfficeId {
        self.from
    }

    pub fn frame_len(&self) -> usize {
        self.frame_len
    }

    pub(crate) fn frame(&self) -> Frame<'_> {
        Frame::Deliver { from: self.from, via: self.via, body: &self.body }
    }

    pub(crate) fn share(&self) -> ShareFrame<'_> {
        ShareFrame::laid_out(&self.body, self.layout, Some(self))
    }
}

impl fmt::Debug for CheckedShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CheckedShare({:?} from office {})", self.transfer, self.from.0)
    }
}

/// The keys of the offices that have lately sent shares. Clones share them. It is only a cache: the office checks
/// whatever comes as no [`CheckedShare`].
#[derive(Clone, Default)]
pub struct TagChecker {
    keys: Arc<RwLock<FxHashMap<OfficeId, TagKey>>>,
}

impl TagChecker {
    /// The answer goes to [`Machine::on_checked_share`](crate::Machine::on_checked_share), in place of the frame.
    pub fn check(&self, frame: &[u8]) -> Option<CheckedShare> {
        let Ok(Frame::Deliver { from, via, body }) = Frame::parse(frame) else { return None };
        let Ok(Body::Shares(share)) = Body::parse(body) else { return None };
        let key = self.keys.read().unwrap_or_else(PoisonError::into_inner).get(&from)?.clone();
        share.is_tagged_by(&key).then(|| {
            let (body, layout) = (Arc::<[u8]>::from(body), share.layout());
            let is_worth_keeping = share.data.len() >= SHORTEST_KEPT.max(body.len() / 4 * 3);
            let block = Cell::new(is_worth_keeping.then(|| Block::Within(body.clone(), layout.data(body.len()))));
            let (frame_len, key, transfer) = (frame.len(), key.id(), share.transfer());
            CheckedShare { from, via, frame_len, body, layout, key, transfer, block }
        })
    }

    pub(crate) fn learn(&self, from: OfficeId, key: &TagKey) {
        // A reader may be waiting for a processor, and the sender's next share brings another try.
        if let Ok(mut keys) = self.keys.try_write() {
            keys.insert(from, key.clone());
        }
    }

    pub(crate) fn forget_all(&self) {
        // They are freed after the lock is.
        let _keys = std::mem::take(&mut *self.keys.write().unwrap_or_else(PoisonError::into_inner));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: OfficeId = OfficeId(7);

    #[test]
    fn only_an_unaltered_frame_passes_and_only_for_the_key_that_it_was_checked_under() {
        let [old, new] = [1, 2].map(|secret| TagKey::derive(&[secret; 32], b""));
        let body = ShareFrame::seal(b"\x80", (3, 0), &[7; 300], &old);
        let frame = |from| Frame::Deliver { from, via: None, body: &body }.encode();
        let checker = TagChecker::default();
        assert!(checker.check(&frame(SENDER)).is_none());
        checker.learn(SENDER, &old);
        checker.learn(OfficeId(8), &new);
        assert!(checker.check(&frame(OfficeId(8))).is_none());
        let header_len = frame(SENDER).len() - body.len();
        for at in header_len..frame(SENDER).len() {
            let mut altered = frame(SENDER);
            altered[at] ^= 1;
            assert!(checker.check(&altered).is_none(), "byte {at}");
        }

        let Ok(Body::Shares(shares)) = Body::parse(&body) else { panic!("it is a share") };
        let checked = checker.check(&frame(SENDER)).unwrap();
        assert_eq!(checked.frame().encode(), frame(SENDER));
        let checked = checked.share();
        assert_eq!((checked.transfer(), checked.index, checked.data), (shares.transfer(), 3, &[7; 300][..]));
        assert_eq!(checked.take_block().as_deref(), Some(checked.data));
        assert!(checked.is_tagged_by(&old) && !checked.is_tagged_by(&new));
    }
}
