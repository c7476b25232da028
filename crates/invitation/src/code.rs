//! The short code that binds an approval to one office's key.
//!
//! Whoever has an invitation and overhears its code could try keys until one gives the same. So 50 of its 60 bits are
//! a slow hash. The other ten name the invitation, so that the delegate works out only a few of those hashes.

use crate::line::is_filler;
use crate::{Application, encode};
use argon2::{Algorithm, Argon2, Params, Version};
use serde::{Deserialize, Serialize};
use splitmesh_roster::PublicKey;
use std::fmt::{self, Write};
use std::str::FromStr;

/// Crockford's, which has no I, L, O or U.
const DIGITS: &str = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const LEN: usize = 12;
const HASH_BITS: u32 = 50;
const TAG_BITS: u32 = 10;
/// Argon2id's memory in KiB, and its passes.
const WORK: (u32, u32) = (64 << 10, 3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code(u64);

#[derive(Debug, thiserror::Error)]
#[error("a code has twelve letters and digits, such as 7KQ2-M9XD-40TB")]
pub struct BadCode;

impl Code {
    pub fn of(application: &Application) -> Self {
        let (invitation, mut hash) = (application.invitation(), [0; 8]);
        let work = Params::new(WORK.0, WORK.1, 1, None).expect("the work is within Argon2's limits");
        Argon2::new(Algorithm::Argon2id, Version::V0x13, work)
            .hash_password_into(&encode(application), &invitation.0, &mut hash)
            .expect("64 MiB can be had");
        Self(tag(invitation) << HASH_BITS | u64::from_le_bytes(hash) >> (u64::BITS - HASH_BITS))
    }

    pub fn may_be_for(self, invitation: PublicKey) -> bool {
        self.0 >> HASH_BITS == tag(invitation)
    }
}

fn tag(invitation: PublicKey) -> u64 {
    u64::from(u16::from_le_bytes([invitation.0[0], invitation.0[1]])) % (1 << TAG_BITS)
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for place in (0..LEN).rev() {
            f.write_char(DIGITS.as_bytes()[(self.0 >> (5 * place)) as usize % 32].into())?;
            f.write_str(if place > 0 && place % 4 == 0 { "-" } else { "" })?;
        }
        Ok(())
    }
}

impl FromStr for Code {
    type Err = BadCode;

    fn from_str(text: &str) -> Result<Self, BadCode> {
        let text = text.replace(is_filler, "").to_ascii_uppercase().replace(['I', 'L'], "1").replace('O', "0");
        let bits = text.chars().try_fold(0, |bits: u64, digit| Some(bits << 5 | DIGITS.find(digit)? as u64));
        bits.filter(|_| text.len() == LEN).map(Self).ok_or(BadCode)
    }
}
