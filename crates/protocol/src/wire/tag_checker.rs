//! Checks, parses and copies other offices' frames on the threads that read them. The state machine then never
//! touches a share's bytes, and decrypts and decodes no control frame.

use super::body::{Layout, SignedControl};
use super::{Body, Frame, SealedControl, ShareFrame, TransferId};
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
/// The most memory that a byte of a control frame takes once it is decoded.
const DECODED_BYTES_A_BYTE: usize = 32;

/// A frame whose tag is good under one key. The office still decides whether that key is in force.
pub struct CheckedFrame {
    from: OfficeId,
    via: Option<Slot>,
    frame_len: usize,
    body: Arc<[u8]>,
    key: KeyId,
    content: Content,
}

enum Content {
    /// The block is for the office to keep. Counting one more reference there would cost it a cache miss.
    Share {
        layout: Layout,
        transfer: TransferId,
        block: Cell<Option<Block>>,
    },
    Control(Cell<Option<Box<SignedControl>>>),
}

impl CheckedFrame {
    pub fn sender(&self) -> OfficeId {
        self.from
    }

    /// At most.
    pub fn memory(&self) -> usize {
        match self.content {
            Content::Share { .. } => self.frame_len,
            Content::Control(_) => self.frame_len * DECODED_BYTES_A_BYTE,
        }
    }

    pub(crate) fn frame_len(&self) -> usize {
        self.frame_len
    }

    pub(crate) fn frame(&self) -> Frame<'_> {
        Frame::Deliver { from: self.from, via: self.via, body: &self.body }
    }

    pub(crate) fn body(&self) -> Body<'_> {
        match self.content {
            Content::Share { layout, .. } => Body::Shares(ShareFrame::laid_out(&self.body, layout, Some(self))),
            Content::Control(_) => Body::Control(SealedControl::checked(&self.body, self)),
        }
    }

    pub(super) fn is_tagged_by(&self, key: &TagKey) -> bool {
        self.key == key.id()
    }

    pub(super) fn transfer(&self) -> Option<TransferId> {
        if let Content::Share { transfer, .. } = self.content { Some(transfer) } else { None }
    }

    pub(super) fn take_block(&self) -> Option<Block> {
        if let Content::Share { block, .. } = &self.content { block.take() } else { None }
    }

    pub(super) fn take_control(&self) -> Option<SignedControl> {
        if let Content::Control(control) = &self.content { control.take().map(|boxed| *boxed) } else { None }
    }
}

impl fmt::Debug for CheckedFrame {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CheckedFrame(from office {})", self.from.0)
    }
}

/// The keys of the offices that have lately been heard. Clones share them. It is only a cache: the office checks
/// whatever comes as no [`CheckedFrame`].
#[derive(Clone, Default)]
pub struct TagChecker {
    keys: Arc<RwLock<FxHashMap<OfficeId, TagKey>>>,
}

impl TagChecker {
    /// The answer goes to [`Machine::on_checked_frame`](crate::Machine::on_checked_frame), in place of the frame.
    pub fn check(&self, frame: &[u8]) -> Option<CheckedFrame> {
        let Ok(Frame::Deliver { from, via, body }) = Frame::parse(frame) else { return None };
        let key = self.keys.read().unwrap_or_else(PoisonError::into_inner).get(&from)?.clone();
        let (parsed, body) = (Body::parse(body).ok()?, Arc::<[u8]>::from(body));
        let content = match parsed {
            Body::Shares(share) if share.is_tagged_by(&key) => {
                let layout = share.layout();
                let is_worth_keeping = share.data.len() >= SHORTEST_KEPT.max(body.len() / 4 * 3);
                let block = is_worth_keeping.then(|| Block::Within(body.clone(), layout.data(body.len())));
                Content::Share { layout, transfer: share.transfer(), block: block.into() }
            }
            Body::Control(sealed) => Content::Control(Cell::new(Some(sealed.open_signed(&key)?.ok()?.into()))),
            _ => return None,
        };
        Some(CheckedFrame { from, via, frame_len: frame.len(), body, key: key.id(), content })
    }

    pub(crate) fn learn(&self, from: OfficeId, key: &TagKey) {
        // A reader may be waiting for a processor, and the sender's next frame brings another try.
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
    use crate::wire::{Address, Author, Control};
    use splitmesh_roster::{Identity, NetworkId};

    const SENDER: OfficeId = OfficeId(7);

    #[test]
    fn only_an_unaltered_frame_passes_and_only_for_the_key_that_it_was_checked_under() {
        let [old, new] = [1, 2].map(|secret| TagKey::derive(&[secret; 32], b""));
        let body = ShareFrame::seal(b"\x80", 3, 0, &[7; 300], &old);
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
        let Body::Shares(checked) = checked.body() else { panic!("it is a share") };
        assert_eq!((checked.transfer(), checked.index, checked.data), (shares.transfer(), 3, &[7; 300][..]));
        assert_eq!(checked.take_block().as_deref(), Some(checked.data));
        assert!(checked.is_tagged_by(&old) && !checked.is_tagged_by(&new));
    }

    #[test]
    fn a_control_frame_that_was_opened_under_an_old_key_has_a_bad_tag_under_the_new() {
        let [old, new] = [1, 2].map(|secret| TagKey::derive(&[secret; 32], b""));
        let serial = crate::wire::Serial { incarnation: crate::Incarnation(1), count: 5 };
        let (identity, address) = (Identity::from_seed([3; 32]), Address { from: SENDER, to: OfficeId(8) });
        let author = Author { identity, network: NetworkId(Default::default()), address };
        let body = Control::bare(serial, None).seal(&old, &author);
        let checker = TagChecker::default();
        checker.learn(SENDER, &old);
        let checked = checker.check(&Frame::Deliver { from: SENDER, via: None, body: &body }.encode()).unwrap();
        let Body::Control(sealed) = checked.body() else { panic!("it is a control frame") };
        assert!(sealed.open(&new).is_none());
        for _ in 0..2 {
            assert_eq!(sealed.open(&old).unwrap().unwrap().serial, serial);
        }
    }
}
