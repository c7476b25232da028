//! Says which messages a transfer carries, and how they are shared.

use super::cbor::append;
use super::{Malformed, Signature};
use crate::Incarnation;
use crate::ids::short_hash;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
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

#[derive(Encode, Decode)]
struct Fields {
    #[n(0)]
    incarnation: Incarnation,
    #[n(1)]
    first_seq: u64,
    #[n(2)]
    first_share_len: u32,
    #[n(3)]
    codec: u8,
    #[n(4)]
    n: u16,
    #[n(5)]
    z: u16,
    #[n(6)]
    k: u16,
    /// The later messages' share lengths. A negative entry passes over so many numbers.
    #[n(7)]
    more: Option<Vec<i64>>,
    /// Left out if it is `incarnation`.
    #[n(8)]
    sharing: Option<Incarnation>,
    #[n(10)]
    waiver: Option<ByteArray<SIGNATURE_LEN>>,
    #[n(11)]
    rescue: Option<u8>,
    #[n(12)]
    patches: Option<TransferId>,
}

impl Manifest {
    pub const MAX_MESSAGES: usize = 1024;

    /// The most that its recipient holds if its stripes come in order: the payload, and the key's part of one stripe.
    pub fn peak_bytes(&self) -> usize {
        let (train, shape) = (&self.train, self.train.shape());
        train.payload_bytes() + (shape.needed() - shape.payload_fragments()) * train.columns(0).len()
    }

    pub fn encode(&self) -> Vec<u8> {
        let Shape { codec, n, z, k, share_len } = *self.train.shape();
        let step = |(pair, shape): (&[u64], &Shape)| {
            let gap = (pair[1] - pair[0] - 1) as i64;
            (gap > 0).then_some(-gap).into_iter().chain([i64::from(shape.share_len)])
        };
        let more =
            (self.seqs.len() > 1).then(|| self.seqs.windows(2).zip(&self.train.shapes()[1..]).flat_map(step).collect());
        let (incarnation, sharing) = (self.incarnation, (self.sharing != self.incarnation).then_some(self.sharing));
        let mut bytes = Vec::new();
        append(
            &Fields {
                incarnation,
                first_seq: self.seqs[0],
                first_share_len: share_len,
                codec,
                n,
                z,
                k,
                more,
                sharing,
                waiver: self.waiver.as_deref().copied().map(ByteArray::from),
                rescue: (self.rescue > 0).then_some(self.rescue),
                patches: self.patches,
            },
            &mut bytes,
        );
        bytes
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let Fields { incarnation, first_seq, first_share_len, codec, n, z, k, more, sharing, waiver, rescue, patches } =
            minicbor::decode(bytes).map_err(|_| Malformed)?;
        let (mut seqs, mut shapes, mut next) = (Vec::new(), Vec::new(), first_seq);
        for step in std::iter::once(first_share_len.into()).chain(more.unwrap_or_default()) {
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
        let Shape { codec, n, z, k, share_len } = Shape::new(60, 40, 1, 8 << 20).unwrap();
        let decodes = |first_seq, first_share_len, n, k| {
            let (incarnation, (more, sharing, waiver, rescue, patches), mut bytes) =
                (Incarnation(1), Default::default(), Vec::new());
            append(
                &Fields {
                    incarnation,
                    first_seq,
                    first_share_len,
                    codec,
                    n,
                    z,
                    k,
                    more,
                    sharing,
                    waiver,
                    rescue,
                    patches,
                },
                &mut bytes,
            );
            Manifest::decode(&bytes).is_ok()
        };
        assert!(decodes(u64::MAX - 2, share_len, n, k));
        assert!(!decodes(u64::MAX, share_len, n, k) && !decodes(0, u32::MAX, n, k) && !decodes(0, share_len, 0, 0));
    }
}
