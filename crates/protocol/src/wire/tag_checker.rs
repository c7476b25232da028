//! Checks the tags of share frames on the threads that read them, which spares the state machine a sixth of its work.

use super::{Body, Frame, TransferId};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{KeyId, TagKey};
use std::sync::{Arc, PoisonError, RwLock};

/// Says that a share frame's tag is good under one key. The office still decides whether that key is in force.
#[derive(Clone, Copy, Debug)]
pub struct GoodTag {
    pub(super) key: KeyId,
    pub(super) transfer: TransferId,
}

/// The keys of the offices that have lately sent shares. Clones share them. It is only a cache: the office checks
/// whatever comes without a [`GoodTag`].
#[derive(Clone, Default)]
pub struct TagChecker {
    keys: Arc<RwLock<FxHashMap<OfficeId, TagKey>>>,
}

impl TagChecker {
    /// Hand the answer to [`Machine::on_checked_frame`](crate::Machine::on_checked_frame) with this very frame.
    pub fn check(&self, frame: &[u8]) -> Option<GoodTag> {
        let Ok(Frame::Deliver { from, body, .. }) = Frame::parse(frame) else { return None };
        let Ok(Body::Shares(shares)) = Body::parse(body) else { return None };
        let key = self.keys.read().unwrap_or_else(PoisonError::into_inner).get(&from)?.clone();
        shares.is_tagged_by(&key).then(|| GoodTag { key: key.id(), transfer: shares.transfer() })
    }

    pub(crate) fn learn(&self, from: OfficeId, key: &TagKey) {
        self.keys.write().unwrap_or_else(PoisonError::into_inner).insert(from, key.clone());
    }

    pub(crate) fn forget_all(&self) {
        // They are freed after the lock is.
        let _keys = std::mem::take(&mut *self.keys.write().unwrap_or_else(PoisonError::into_inner));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ShareFrame;

    const SENDER: OfficeId = OfficeId(7);

    #[test]
    fn only_an_unaltered_frame_passes_and_only_for_the_key_that_it_was_checked_under() {
        let [old, new] = [1, 2].map(|secret| TagKey::derive(&[secret; 32], b""));
        let body = ShareFrame::seal(b"\x80", (3, 0), b"share", &old);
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
        let checked = shares.checked_as(Some(checker.check(&frame(SENDER)).unwrap()));
        assert_eq!(checked.transfer(), shares.transfer());
        assert!(checked.is_tagged_by(&old) && !checked.is_tagged_by(&new));
    }
}
