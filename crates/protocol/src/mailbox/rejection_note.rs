//! The parcel that carries the words of rejections, and the answer to them.

use crate::order::QueueKey;
use crate::wire::Receipt;
use crate::{Incarnation, Ranges, Stream};
use minicbor::{Decode, Encode};

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct RejectionNote {
    #[n(0)]
    pub words: Vec<Words>,
    #[n(1)]
    pub heard: Vec<Heard>,
}

/// The speaker's application did not take these messages of the hearer's.
#[derive(Clone, PartialEq, Eq, Encode, Decode)]
pub struct Words {
    #[n(0)]
    pub queue: QueueKey,
    #[n(1)]
    pub positions: Ranges,
    #[n(2)]
    pub text: String,
}

/// The speaker has settled these of its own messages, and all below a position.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Heard {
    #[n(0)]
    pub queue: QueueKey,
    #[n(1)]
    pub positions: Ranges,
    #[n(2)]
    pub settled_below: u64,
}

#[derive(Decode)]
#[cbor(map)]
struct ReceiptOfProtocol5(#[n(1)] Vec<QueueOfProtocol5>);

#[derive(Decode)]
#[cbor(map)]
struct QueueOfProtocol5(#[n(0)] Stream, #[n(1)] Incarnation, #[n(20)] Option<Vec<(Ranges, String)>>);

impl RejectionNote {
    /// A receipt that version 0.6 left at a mailbox has the words itself, and calls their messages collected.
    pub(super) fn split_from(receipt: &mut Receipt, encoded: &[u8]) -> Self {
        let queues = minicbor::decode(encoded).map(|ReceiptOfProtocol5(queues)| queues).unwrap_or_default();
        let mut words = Vec::new();
        for (told, QueueOfProtocol5(stream, incarnation, rejected)) in receipt.queues.iter_mut().zip(queues) {
            for (positions, text) in rejected.into_iter().flatten() {
                told.collected.remove_all(&positions);
                told.uncollected.insert_all(&positions);
                words.push(Words { queue: (stream, incarnation), positions, text });
            }
        }
        Self { words, heard: Vec::new() }
    }
}
