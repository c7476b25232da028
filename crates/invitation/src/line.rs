//! The one line that an office is sent.

use crate::encode;
use serde::{Deserialize, Serialize};
use splitmesh_roster::{Identity, NetworkId, PublicKey, check_address};
use splitmesh_sharing::KemKey;
use std::fmt;
use std::str::FromStr;

const PREFIX: &str = "invite1";
const CHECKSUM_LEN: usize = 4;
/// More than any invitation has.
const MOST_BYTES: usize = 512;

/// Whom an office applies to. It is too long for the line, so the reception hands it out and the line pins it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub network: NetworkId,
    pub(crate) sealing_key: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin(#[serde(with = "hex::serde")] [u8; 32]);

impl Card {
    pub fn of(delegate: &Identity, network: NetworkId) -> Self {
        Self { network, sealing_key: opening_key(delegate).public() }
    }

    pub fn pin(&self) -> Pin {
        Pin(blake3::derive_key("splitmesh invitation 1 card", &encode(self)))
    }
}

pub(crate) fn opening_key(delegate: &Identity) -> KemKey {
    KemKey::derive(&blake3::derive_key("splitmesh invitation 1 opening key", &delegate.seed()))
}

/// It names no office and no network, and pins no key of the reception's, which can therefore be replaced.
#[derive(Clone, PartialEq, Eq)]
pub struct Invitation {
    pub pin: Pin,
    pub(crate) secret: [u8; 20],
    /// The reception's, as host:port.
    pub address: String,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLine {
    #[error("that is not an invitation, which is one line that starts with `{PREFIX}-`")]
    NoInvitation,
    #[error("that invitation is cut short or has a wrong character: copy the whole line again")]
    Damaged,
    #[error("that is more than one invitation: copy only this office's")]
    Several,
}

impl Invitation {
    /// The delegate keeps only `salt`, and can print the same line again.
    pub fn new(delegate: &Identity, salt: [u8; 16], pin: Pin, address: &str) -> Self {
        let hash = blake3::derive_key("splitmesh invitation 1 secret", &[&delegate.seed()[..], &salt].concat());
        Self { pin, secret: std::array::from_fn(|at| hash[at]), address: address.into() }
    }

    /// What its holder proves to the reception, which learns nothing from that of the secret.
    pub fn identity(&self) -> Identity {
        identity_of(&self.secret)
    }

    pub fn key(&self) -> PublicKey {
        self.identity().public()
    }
}

pub(crate) fn identity_of(secret: &[u8; 20]) -> Identity {
    Identity::from_seed(blake3::derive_key("splitmesh invitation 1 key", secret))
}

/// Mail programs wrap and quote a long line, word processors lengthen its dashes, and chats add direction marks.
pub(crate) fn is_filler(c: char) -> bool {
    !c.is_alphanumeric()
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = [&self.pin.0[..], &self.secret, self.address.as_bytes()].concat();
        write!(f, "{PREFIX}-{}{}", hex::encode(&body), hex::encode(&blake3::hash(&body).as_bytes()[..CHECKSUM_LEN]))
    }
}

/// It may stand among other words, as in a chat or in its row of a spreadsheet.
impl FromStr for Invitation {
    type Err = BadLine;

    fn from_str(text: &str) -> Result<Self, BadLine> {
        let text = text.replace(is_filler, "").to_ascii_lowercase();
        let mut found = text.split(PREFIX).skip(1).filter_map(at_start_of);
        let first = found.next().ok_or(if text.contains(PREFIX) { BadLine::Damaged } else { BadLine::NoInvitation })?;
        if found.all(|other| other == first) { Ok(first) } else { Err(BadLine::Several) }
    }
}

/// Only the checksum shows where it ends, since what follows may read as digits too.
fn at_start_of(text: &str) -> Option<Invitation> {
    let pairs = text.as_bytes().chunks(2).take(MOST_BYTES);
    let bytes = Vec::from_iter(pairs.map_while(|pair| hex::decode(pair).ok()).flatten());
    (0..=bytes.len()).rev().find_map(|len| decode(&bytes[..len]))
}

fn decode(bytes: &[u8]) -> Option<Invitation> {
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_LEN>()?;
    let (pin, rest) = blake3::hash(body).as_bytes().starts_with(checksum).then_some(body)?.split_first_chunk()?;
    let (secret, address) = rest.split_first_chunk()?;
    let address = str::from_utf8(address).ok().filter(|address| check_address(address).is_ok())?;
    Some(Invitation { pin: Pin(*pin), secret: *secret, address: address.into() })
}
