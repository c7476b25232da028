//! The payload of a rescue that carries only the shares that its recipient lacks.
//!
//! ```text
//! any number of  stripe: u16 LE | index: u16 LE | that stripe of that share
//! ```

use super::PatchSecrets;
use crate::wire::{Manifest, TransferId};
use splitmesh_sharing::{Entropy, Envelope, Error, Key, Purpose, Shares, Threads, Train, payload_len};

const HEAD_LEN: usize = 4;

#[derive(Clone)]
pub(crate) struct Patch {
    /// The transfer that it finishes, which has one message.
    pub of: Manifest,
    /// By stripe and index.
    pub shares: Vec<(u16, u16)>,
}

impl Patch {
    pub fn base(&self) -> TransferId {
        TransferId::of(&self.of.encode())
    }

    fn body_len(&self) -> usize {
        self.shares.iter().map(|&(stripe, _)| HEAD_LEN + self.of.train.columns(stripe.into()).len()).sum()
    }

    pub fn payload_len(&self) -> usize {
        payload_len(&Envelope::default(), self.body_len())
    }

    /// The memory in which all the message's shares are made again.
    pub fn working_bytes(&self) -> usize {
        usize::from(self.of.train.shape().n) * self.of.train.width()
    }

    /// Shares it as `train`, and gives the message's key and its own. A new key is bound to the payload, and serves no other.
    pub(super) fn split(
        &self,
        train: &Train,
        (message, message_key, key): PatchSecrets,
        threads: Threads,
        purpose: Purpose,
        entropy: &mut dyn Entropy,
    ) -> Result<(Vec<Key>, Shares), Error> {
        let body = self.body(&self.of.train.split(threads, &[(&message_key, &message.envelope, &message.body)])?);
        let is_new = key.is_none();
        let mut key = key.map_or_else(|| Key::draw(train.shape(), &mut purpose.and(&body).hedge(entropy)), Ok)?;
        let shares = train.split(threads, &[(&key, &Envelope::default(), &body)])?;
        if is_new {
            shares.bind(0, &mut key);
        }
        Ok((vec![message_key, key], shares))
    }

    fn body(&self, all: &Shares) -> Vec<u8> {
        let mut body = Vec::with_capacity(self.body_len());
        for &(stripe, index) in &self.shares {
            body.extend(stripe.to_le_bytes().into_iter().chain(index.to_le_bytes()));
            body.extend_from_slice(&all.get(index)[self.of.train.columns(stripe.into())]);
        }
        body
    }

    /// The stripe, index and bytes of each share in a body, up to the first that is not one of `train`'s.
    pub fn read<'a>(mut body: &'a [u8], train: &'a Train) -> impl Iterator<Item = (u16, u16, &'a [u8])> {
        std::iter::from_fn(move || {
            let (&[a, b, c, d], rest) = body.split_first_chunk::<HEAD_LEN>()?;
            let (stripe, index) = (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]));
            let share;
            (share, body) = rest.split_at_checked(train.columns(stripe.into()).len())?;
            (!share.is_empty() && index < train.shape().n).then_some((stripe, index, share))
        })
    }
}
