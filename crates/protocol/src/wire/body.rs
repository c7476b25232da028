//! What offices say to each other: a header, for a share its bytes, and a tag over both.

use super::{Frame, Malformed, Talk, append};
use crate::RunId;
use crate::office::bundle::MAX_MEMBERS;
use serde::{Deserialize, Serialize};
use splitmesh_flow::Clearance;
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::{Shape, TAG_LEN, TagKey};

/// Longer shares travel in parts of this size, so that one frame never hogs a link.
pub const PART_LEN: usize = 32 * 1024;

/// The key for one direction. It binds each tag to the network, the sender and the recipient.
pub fn tag_key(secret: &[u8; 32], network: NetworkId, from: OfficeId, to: OfficeId) -> TagKey {
    TagKey::derive(secret, &[&network.0[..], &from.0.to_le_bytes(), &to.0.to_le_bytes()].concat())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShareHeader {
    pub run: RunId,
    pub seq: u64,
    /// How many messages the sharing holds, ending with `seq`.
    pub members: u16,
    /// The run that keyed the message. A run keys a message at most once.
    pub sharing: RunId,
    pub shape: Shape,
    pub index: u16,
    pub part: u16,
}

/// A later version of either body is a new variant.
#[derive(Serialize, Deserialize)]
enum Header {
    Share { run: RunId, seq: u64, keyed_later: Option<RunId>, shape: Shape, index: u16, part: u16 },
    Talk(Box<Talk>),
    Bundle { run: RunId, seq: u64, members: u16, keyed_later: Option<RunId>, shape: Shape, index: u16, part: u16 },
}

/// A parsed body. Nothing in it may be believed until [`Body::is_tagged_by`] says so.
#[derive(Debug)]
pub enum Body<'a> {
    Share(ShareHeader, &'a [u8]),
    Talk(Box<Talk>),
}

impl<'a> Body<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (tagged, _) = bytes.split_last_chunk::<TAG_LEN>().ok_or(Malformed)?;
        let (mut header, data) = postcard::take_from_bytes(tagged).map_err(|_| Malformed)?;
        if let Header::Share { run, seq, keyed_later, shape, index, part } = header {
            header = Header::Bundle { run, seq, members: 1, keyed_later, shape, index, part };
        }
        match (header, data) {
            (Header::Talk(talk), []) if talk.is_within_limits() => Ok(Self::Talk(talk)),
            (Header::Talk(_) | Header::Share { .. }, _) => Err(Malformed),
            (Header::Bundle { run, seq, members, keyed_later, shape, index, part }, data) => {
                let header = ShareHeader { run, seq, members, sharing: keyed_later.unwrap_or(run), shape, index, part };
                let sound = shape.validate().is_ok()
                    && index < shape.n
                    && seq < u64::MAX
                    && (1..=MAX_MEMBERS).contains(&members)
                    && u64::from(members) <= seq + 1;
                if sound && !data.is_empty() && data.len() == header.part_range().len() {
                    Ok(Self::Share(header, data))
                } else {
                    Err(Malformed)
                }
            }
        }
    }

    pub fn is_tagged_by(bytes: &[u8], key: &TagKey) -> bool {
        bytes.split_last_chunk().is_some_and(|(tagged, tag)| key.verify(tagged, tag))
    }

    /// Public for tests that play a stolen office. An office sends shares only by [`ShareHeader::frame`].
    pub fn seal(&self, key: &TagKey) -> Vec<u8> {
        match self {
            Self::Share(header, data) => seal(Vec::new(), &header.compact(), data, key),
            Self::Talk(talk) => seal(Vec::new(), &Header::Talk(talk.clone()), &[], key),
        }
    }
}

fn seal(prefix: Vec<u8>, header: &Header, data: &[u8], key: &TagKey) -> Vec<u8> {
    let start = prefix.len();
    let mut bytes = append(header, prefix);
    bytes.extend_from_slice(data);
    let tag = key.tag(&bytes[start..]);
    bytes.extend_from_slice(&tag);
    bytes
}

impl ShareHeader {
    /// Reads a share's header without its tag, as a relay could.
    pub fn peek(body: &[u8]) -> Option<Self> {
        match Body::parse(body) {
            Ok(Body::Share(header, _)) => Some(header),
            _ => None,
        }
    }

    /// Where this part lies in its share. It is empty past the end.
    pub(crate) fn part_range(&self) -> std::ops::Range<usize> {
        let start = usize::from(self.part) * PART_LEN;
        start..(start + PART_LEN).min(self.shape.share_len as usize)
    }

    /// The whole frame for this part of `share`, along the lane that the ledger cleared.
    pub(crate) fn frame(&self, clearance: &Clearance, to: OfficeId, share: &[u8], key: &TagKey) -> Vec<u8> {
        let header = Self { index: clearance.index(), ..*self }.compact();
        let data = &share[self.part_range()];
        let forward = Frame::Forward { to, via: clearance.lane().second, body: &[] };
        seal(append(&forward, Vec::with_capacity(data.len() + 80)), &header, data, key)
    }

    fn compact(&self) -> Header {
        let Self { run, seq, members, sharing, shape, index, part } = *self;
        let keyed_later = (sharing != run).then_some(sharing);
        match members {
            1 => Header::Share { run, seq, keyed_later, shape, index, part },
            _ => Header::Bundle { run, seq, members, keyed_later, shape, index, part },
        }
    }
}
