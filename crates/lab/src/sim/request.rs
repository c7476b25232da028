//! What a client hands to its office.

use super::events::Nanos;
use splitmesh_protocol::store::{Content, Draft, RetryKey};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Priority};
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

    /// Its row is its idempotency key.
    pub fn draft(&self, row: usize) -> Draft {
        let content = Content { envelope: self.envelope(), body: self.body().into() };
        let retry = RetryKey { key: (row as u128).to_le_bytes(), fingerprint: u128::from(self.seed).to_le_bytes() };
        Draft { to: self.to, content, deadline: self.deadline, retry: Some(retry), payer: Default::default() }
    }

    /// Leaves out the fields that the sender's store fills in.
    pub fn is_carried_by(&self, content: &Content) -> bool {
        let envelope = Envelope { stream: None, position: None, sent_at_ms: None, ..content.envelope.clone() };
        envelope == self.envelope() && content.body == self.body()
    }
}
