//! What a client hands to its office.

use super::events::Nanos;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::store::{Command, Content, Draft, RetryKey, UploadId};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, MAX_BODY, Piece, Priority};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub due: Nanos,
    pub to: OfficeId,
    pub bytes: usize,
    /// The bytes follow from this, so nothing has to keep them.
    pub seed: u64,
    pub deadline: Duration,
    pub channel: Option<usize>,
    pub priority: Priority,
}

impl Request {
    pub fn envelope(&self) -> Envelope {
        let channel = self.channel.map(|channel| format!("channel-{channel}"));
        Envelope { channel, priority: self.priority, ..Envelope::default() }
    }

    pub fn body(&self) -> Vec<u8> {
        let mut body = vec![0; self.bytes];
        fastrand::Rng::with_seed(self.seed).fill(&mut body);
        body
    }

    fn salted(&self, mut content: Content) -> Content {
        content.salt_with(Some(u128::from(self.seed).to_le_bytes()));
        content
    }

    /// Its row is its idempotency key.
    pub fn draft(&self, row: usize) -> Draft {
        let content = self.salted(Content { envelope: self.envelope(), body: self.body().into() });
        let retry = RetryKey { key: (row as u128).to_le_bytes(), fingerprint: u128::from(self.seed).to_le_bytes() };
        Draft { to: self.to, content, deadline: self.deadline, retry: Some(retry), payer: Default::default() }
    }

    /// The last of them accepts it. One that no message could hold is uploaded first, as the API does.
    pub fn commands(&self, row: usize, incarnation: Incarnation) -> Vec<Command> {
        let mut draft = self.draft(row);
        if self.bytes <= MAX_BODY {
            return vec![Command::Accept(vec![draft])];
        }
        let (id, len) = (UploadId(u128::from(incarnation.0) << 64 | row as u128), self.bytes as u32);
        let body = std::mem::take(&mut draft.content.body);
        let begin = Command::BeginUpload {
            id,
            len: Some(len),
            to: vec![self.to],
            priority: self.priority,
            payer: draft.payer,
            over_spares: false,
            is_repeat: false,
            life: Duration::from_secs(3600),
            label: Content::of_bytes(Vec::new()),
        };
        let stage = |(stored, piece)| Command::Stage {
            id,
            stored,
            piece: self.salted(Content::of_bytes(body.slice_ref(piece))),
        };
        let pieces = (0..).step_by(Piece::LEN as usize).zip(body.chunks(Piece::LEN as usize)).map(stage);
        [begin].into_iter().chain(pieces).chain([Command::accept_upload(id, len, vec![draft])]).collect()
    }

    /// Leaves out the fields that the sender's store fills in.
    pub fn is_carried_by(&self, content: &Content) -> bool {
        let envelope = Envelope {
            stream: None,
            position: None,
            sent_at_ms: None,
            undated_at_ms: None,
            password: None,
            origin: None,
            salt: None,
            commitment: None,
            link: None,
            piece: None,
            expanded_len: None,
            ..content.envelope.clone()
        };
        envelope == self.envelope() && content.body == self.body()
    }
}
