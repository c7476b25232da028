//! Says which messages a transfer carries, and how they are shared.

use super::cbor::append;
use super::{Malformed, Signature};
use crate::Incarnation;
use crate::ids::short_hash;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_sharing::{SIGNATURE_LEN, Shape, Train};

/// A hash of a manifest. The same messages under the same keys make the same transfer, also after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(transparent)]
pub struct TransferId(pub u64);

impl TransferId {
    pub fn of(manifest: &[u8]) -> Self {
        Self(short_hash(manifest))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The sender's incarnation that accepted the messages, and the one that keyed them.
    pub incarnation: Incarnation,
    pub sharing: Incarnation,
    /// Which rescue of theirs it is, or zero for their first sharing.
    pub rescue: u8,
    /// Its payload is not the message's, but shares that this transfer of it lacks.
    pub patches: Option<TransferId>,
    /// The numbers in the messages' ids, rising, with one for each of the train's shapes.
    pub seqs: Vec<u64>,
    pub train: Train,
    /// The sender's signed word that these messages have no signature of its present key.
    pub waiver: Option<Box<Signature>>,
}

/// That of sharings of up to 256 shares.
const USUAL_CODEC: u8 = 2;

/// What every manifest has. Each share repeats it, so it is in bare varints.
#[derive(Serialize, Deserialize)]
struct Head {
    incarnation: [u8; 8],
    first_seq: u64,
    /// Doubled, and odd if a [`Tail`] follows.
    first_share_len: u64,
    n: u16,
    z: u16,
    k: u16,
}

#[derive(Default, PartialEq, Encode, Decode)]
struct Tail {
    /// The later messages' share lengths. A negative entry passes over so many numbers.
    #[n(0)]
    more: Option<Vec<i64>>,
    /// Left out if it is `incarnation`.
    #[n(1)]
    sharing: Option<Incarnation>,
    #[n(2)]
    codec: Option<u8>,
    #[n(3)]
    rescue: Option<u8>,
    #[n(4)]
    patches: Option<TransferId>,
    #[n(5)]
    waiver: Option<ByteArray<SIGNATURE_LEN>>,
}

impl Head {
    fn has_tail(&self) -> bool {
        self.first_share_len % 2 == 1
    }
}

impl Manifest {
    pub const MAX_MESSAGES: usize = 1024;

    /// The most that its recipient holds if its stripes come in order: the payload, and the key's part of one stripe.
    pub fn peak_bytes(&self) -> usize {
        let (train, shape) = (&self.train, self.train.shape());
        usize::from(shape.k) * train.width() + usize::from(shape.z) * train.columns(0).len()
    }

    pub fn encode(&self) -> Vec<u8> {
        let Shape { codec, n, z, k, share_len } = *self.train.shape();
        let step = |(pair, shape): (&[u64], &Shape)| {
            let gap = (pair[1] - pair[0] - 1) as i64;
            (gap > 0).then_some(-gap).into_iter().chain([i64::from(shape.share_len)])
        };
        let more =
            (self.seqs.len() > 1).then(|| self.seqs.windows(2).zip(&self.train.shapes()[1..]).flat_map(step).collect());
        let tail = Tail {
            more,
            sharing: (self.sharing != self.incarnation).then_some(self.sharing),
            codec: (codec != USUAL_CODEC).then_some(codec),
            rescue: (self.rescue > 0).then_some(self.rescue),
            patches: self.patches,
            waiver: self.waiver.as_deref().copied().map(ByteArray::from),
        };
        let tail = Some(tail).filter(|tail| *tail != Tail::default());
        let first_share_len = u64::from(share_len) * 2 + u64::from(tail.is_some());
        let head =
            Head { incarnation: self.incarnation.0.to_le_bytes(), first_seq: self.seqs[0], first_share_len, n, z, k };
        let mut bytes = postcard::to_stdvec(&head).expect("numbers always encode");
        tail.iter().for_each(|tail| append(tail, &mut bytes));
        bytes
    }

    /// The length of the one that `bytes` begin with.
    pub(super) fn len_in(bytes: &[u8]) -> Option<usize> {
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes).ok()?;
        let mut tail = Decoder::new(rest);
        if head.has_tail() {
            tail.skip().ok()?;
        }
        Some(bytes.len() - rest.len() + tail.position())
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
        let Tail { more, sharing, codec, rescue, patches, waiver } =
            if head.has_tail() { minicbor::decode(rest).map_err(|_| Malformed)? } else { Tail::default() };
        let Head { incarnation, first_seq, first_share_len, n, z, k } = head;
        let (incarnation, codec) = (Incarnation(u64::from_le_bytes(incarnation)), codec.unwrap_or(USUAL_CODEC));
        let (mut seqs, mut shapes, mut next) = (Vec::new(), Vec::new(), first_seq);
        for step in std::iter::once((first_share_len / 2) as i64).chain(more.unwrap_or_default()) {
            if step >= 0 {
                seqs.push(next);
                shapes.push(Shape { codec, n, z, k, share_len: step.try_into().map_err(|_| Malformed)? });
            }
            let passed = if step >= 0 { 1 } else { step.unsigned_abs() };
            next = next.checked_add(passed).filter(|_| seqs.len() <= Self::MAX_MESSAGES).ok_or(Malformed)?;
        }
        let train = Train::new(shapes).map_err(|_| Malformed)?;
        let (sharing, rescue) = (sharing.unwrap_or(incarnation), rescue.unwrap_or(0));
        let waiver = waiver.map(|waiver| Box::new(waiver.into()));
        Ok(Self { incarnation, sharing, rescue, patches, seqs, train, waiver })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_message_of_a_train_costs_two_bytes() {
        let manifest = |seqs: Vec<u64>| {
            let train = Train::new(vec![Shape::new(240, 46, 168, 5000).unwrap(); seqs.len()]).unwrap();
            Manifest {
                incarnation: Incarnation(u64::MAX),
                sharing: Incarnation(u64::MAX),
                rescue: 0,
                patches: None,
                seqs,
                train,
                waiver: None,
            }
        };
        assert_eq!(manifest((5..25).collect()).encode().len() - manifest((5..15).collect()).encode().len(), 20);
        for sent in [
            manifest(vec![3]),
            Manifest {
                sharing: Incarnation(1),
                rescue: 2,
                patches: Some(TransferId(7)),
                ..manifest(vec![3, 4, 900, 1 << 40])
            },
        ] {
            assert_eq!(Manifest::decode(&sent.encode()), Ok(sent));
        }
    }

    #[test]
    fn impossible_sizes_and_numbers_are_refused() {
        let Shape { n, z, k, share_len, .. } = Shape::new(60, 40, 1, 8 << 20).unwrap();
        let decodes = |first_seq, share_len: u32, n, k| {
            let head = Head { incarnation: [1; 8], first_seq, first_share_len: u64::from(share_len) * 2, n, z, k };
            Manifest::decode(&postcard::to_stdvec(&head).unwrap()).is_ok()
        };
        assert!(decodes(u64::MAX - 2, share_len, n, k));
        assert!(!decodes(u64::MAX, share_len, n, k) && !decodes(0, u32::MAX, n, k) && !decodes(0, share_len, 0, 0));
    }
}
