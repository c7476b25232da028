//! Several consecutive messages in one sharing. It goes by its last member's id, so it is past only when all are.

use super::driver::Content;
use crate::MessageId;
use crate::wire::append;
use bytes::Bytes;
use splitmesh_sharing::Envelope;

pub const MAX_MEMBERS: u16 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bundle {
    pub last: MessageId,
    pub members: u16,
}

impl Bundle {
    pub fn first_seq(self) -> u64 {
        self.last.seq + 1 - u64::from(self.members)
    }

    pub fn ids(self) -> impl Iterator<Item = MessageId> {
        (self.first_seq()..=self.last.seq).map(move |seq| MessageId { seq, ..self.last })
    }

    pub fn contains(self, id: MessageId) -> bool {
        id.run == self.last.run && (self.first_seq()..=self.last.seq).contains(&id.seq)
    }

    /// It fits in the sum of the members' payload lengths. A lone message is left as it is.
    pub fn pack(contents: Vec<Content>) -> Content {
        if let [alone] = &contents[..] {
            return alone.clone();
        }
        let parts: Vec<(&Envelope, &[u8])> = contents.iter().map(|part| (&part.envelope, &part.body[..])).collect();
        Content { envelope: Envelope::default(), body: append(&parts, Vec::new()).into() }
    }

    pub(super) fn unpack(self, content: Content) -> Option<Vec<Content>> {
        if self.members == 1 {
            return Some(vec![content]);
        }
        let parts: Vec<(Envelope, &[u8])> = postcard::from_bytes(&content.body).ok()?;
        let sound = parts.len() == usize::from(self.members) && parts.iter().all(|part| part.0.validate().is_ok());
        let own = |(envelope, body)| Content { envelope, body: Bytes::copy_from_slice(body) };
        sound.then(|| parts.into_iter().map(own).collect())
    }
}
