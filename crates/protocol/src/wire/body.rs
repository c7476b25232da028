//! What offices say to each other: a header, for a share its bytes, and a tag over both.

use super::{LatestRun, Malformed, Talk, append, forward_header};
use crate::RunId;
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
    /// The run that keyed the message. A run keys a message at most once.
    pub sharing: RunId,
    pub shape: Shape,
    pub index: u16,
    pub part: u16,
}

/// A later version of either body is a new variant.
#[derive(Serialize, Deserialize)]
enum Header {
    Share {
        run: RunId,
        seq: u64,
        keyed_later: Option<RunId>,
        shape: Shape,
        index: u16,
        part: u16,
    },
    Talk(Box<Talk>),
    /// Sent only in answer to an offer with an uptime, so never to version 0.1.0.
    TalkNamingRun(Box<Talk>, LatestRun),
}

impl Header {
    fn of_talk(mut talk: Box<Talk>) -> Self {
        talk.offer.iter_mut().for_each(|offer| offer.pack_uptime());
        match talk.account.as_ref().and_then(|account| account.unlisted) {
            Some(latest) => Self::TalkNamingRun(talk, latest),
            None => Self::Talk(talk),
        }
    }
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
        match postcard::take_from_bytes(tagged).map_err(|_| Malformed)? {
            (Header::Talk(talk), rest) => Self::unpack_talk(talk, None, rest),
            (Header::TalkNamingRun(talk, latest), rest) => Self::unpack_talk(talk, Some(latest), rest),
            (Header::Share { run, seq, keyed_later, shape, index, part }, data) => {
                let header = ShareHeader { run, seq, sharing: keyed_later.unwrap_or(run), shape, index, part };
                let sound = shape.validate().is_ok() && index < shape.n && seq < u64::MAX;
                if sound && !data.is_empty() && data.len() == header.part_range().len() {
                    Ok(Self::Share(header, data))
                } else {
                    Err(Malformed)
                }
            }
        }
    }

    fn unpack_talk(mut talk: Box<Talk>, unlisted: Option<LatestRun>, rest: &[u8]) -> Result<Self, Malformed> {
        if !rest.is_empty() || !talk.is_within_limits() {
            return Err(Malformed);
        }
        talk.offer.iter_mut().for_each(|offer| offer.unpack_uptime());
        talk.account.iter_mut().for_each(|account| account.unlisted = unlisted);
        Ok(Self::Talk(talk))
    }

    pub fn is_tagged_by(bytes: &[u8], key: &TagKey) -> bool {
        bytes.split_last_chunk().is_some_and(|(tagged, tag)| key.verify(tagged, tag))
    }

    /// Public for tests that play a stolen office. An office sends shares only by [`ShareHeader::frame`].
    pub fn seal(&self, key: &TagKey) -> Vec<u8> {
        match self {
            Self::Share(header, data) => seal(Vec::new(), &header.compact(), data, key),
            Self::Talk(talk) => seal(Vec::new(), &Header::of_talk(talk.clone()), &[], key),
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
        seal(forward_header(to, clearance.lane().second, data.len() + 64), &header, data, key)
    }

    fn compact(&self) -> Header {
        let Self { run, seq, sharing, shape, index, part } = *self;
        Header::Share { run, seq, keyed_later: (sharing != run).then_some(sharing), shape, index, part }
    }
}
