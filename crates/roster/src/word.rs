//! A statement of the delegate that takes the place of its last one of that kind.

use crate::error::require;
use crate::keys::identity::{Settings, Statement};
use crate::keys::signed::Signed;
use crate::{Applied, Error, Identity, Roster, Signer};
use serde::Serialize;
use std::cmp::Ordering;

impl Roster {
    /// With its key of that epoch, which may be retired. Settings are no part of the roster.
    pub fn delegate_signed_settings(&self, epoch: u32, words: &impl Serialize, signature: &[u8; 64]) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(signature).into();
        self.key_of(Signer::Delegate, epoch).is_ok_and(|key| key.signed(self.network, &Settings(words), signature))
    }

    /// The epoch and version that follow `last`.
    pub(crate) fn next_word(&self, delegate: &Identity, last: Option<u32>) -> Result<(u32, u32), Error> {
        let (key, last) = (self.charter().delegate, last.unwrap_or(0));
        if delegate.public() != key.key {
            return Err(Error::NotASigner(delegate.public()));
        }
        require!(last < u32::MAX, "the delegate has used up its versions: appoint a new key");
        Ok((key.epoch, last + 1))
    }

    pub(crate) fn judge_word<T: Statement>(
        &self,
        signed: &Signed<T>,
        (epoch, version): (u32, u32),
        against_held: Ordering,
        has_say: bool,
    ) -> Result<Applied, Error> {
        let (key, signer) = (self.charter().delegate, Signer::Delegate);
        match against_held {
            _ if epoch > key.epoch => Err(Error::Gap(signer)),
            Ordering::Equal => Ok(Applied::Known),
            Ordering::Greater if has_say => {
                signed.verify(self.network, self.key_of(signer, epoch)?, signer).map(|()| Applied::New)
            }
            _ => Err(Error::Outdated { signer, version }),
        }
    }
}
