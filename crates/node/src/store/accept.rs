//! Taking new messages into the outbox: idempotency keys, limits and numbering.

use super::commit::space;
use super::keys::{self, RetryKey};
use super::rows::SentRow;
use super::{Backlog, Commit, Error, Result};
use splitmesh_protocol::{Content, MessageId, Outgoing, Progress};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::payload_len;
use std::collections::HashMap;
use std::time::{Duration, SystemTime};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub messages: u64,
    pub bytes: u64,
    pub messages_per_recipient: u64,
    pub bytes_per_recipient: u64,
    /// How long a settled message and its ledger are kept, in running time.
    pub retention: Duration,
    /// Past this size of the database, they are kept for less.
    pub history_bytes: u64,
}

/// A message that a client has handed over.
pub struct Draft {
    pub to: OfficeId,
    pub content: Content,
    pub deadline: Duration,
    pub retry: Option<RetryKey>,
}

pub enum Admission {
    New(Outgoing),
    /// Its idempotency key belongs to this earlier message.
    Repeat(MessageId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The draft at this index reuses a key with other bytes or another recipient.
    KeyConflict(usize),
    OutboxFull,
    RecipientFull(OfficeId),
    Disk(String),
    Damaged(String),
    /// No refusal: the disk failed in the commit, and the request may yet prove to have taken effect.
    OutcomeUnknown(String),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        match error {
            Error::Damaged(what) => Self::Damaged(what),
            _ => Self::Disk(error.to_string()),
        }
    }
}

type Verdict<T> = Result<std::result::Result<T, Refusal>>;

impl Commit<'_> {
    /// Accepts all the drafts or none. With a `stall`, only repeats are answered.
    pub fn accept(&mut self, drafts: &[Draft], stall: Option<&str>) -> Verdict<Vec<Admission>> {
        let new = match self.new_drafts(drafts)? {
            Ok(new) => new,
            Err(refusal) => return Ok(Err(refusal)),
        };
        if !new.is_empty()
            && let Some(refusal) = self.refusal(&new, stall)?
        {
            return Ok(Err(refusal));
        }
        drafts.iter().map(|draft| self.admit(draft)).collect::<Result<_>>().map(Ok)
    }

    fn new_drafts<'d>(&self, drafts: &'d [Draft]) -> Verdict<Vec<&'d Draft>> {
        let mut in_batch = HashMap::new();
        let mut new = Vec::new();
        for (index, draft) in drafts.iter().enumerate() {
            let Some(retry) = draft.retry else {
                new.push(draft);
                continue;
            };
            let this_use = (draft.to, retry.fingerprint);
            let stored = keys::first_use(&self.store.db, retry.key)?.map(|(id, fingerprint)| (id.to, fingerprint));
            match stored.or(in_batch.insert(retry.key, this_use)) {
                None => new.push(draft),
                Some(first_use) if first_use == this_use => {}
                Some(_) => return Ok(Err(Refusal::KeyConflict(index))),
            }
        }
        Ok(Ok(new))
    }

    fn refusal(&mut self, new: &[&Draft], stall: Option<&str>) -> Result<Option<Refusal>> {
        if let Some(stall) = stall {
            return Ok(Some(Refusal::Disk(stall.to_owned())));
        }
        let limits = self.store.limits;
        let bytes: u64 = new.iter().map(|draft| draft.content.body.len() as u64).sum();
        if self.totals.outbox_messages + new.len() as u64 > limits.messages
            || self.totals.outbox_bytes + bytes > limits.bytes
        {
            return Ok(Some(Refusal::OutboxFull));
        }
        let mut backlogs: HashMap<OfficeId, Backlog> = HashMap::new();
        for draft in new {
            let backlog = backlogs.entry(draft.to).or_insert_with(|| *self.backlog(draft.to));
            backlog.messages += 1;
            backlog.bytes += draft.content.body.len() as u64;
            if backlog.messages > limits.messages_per_recipient || backlog.bytes > limits.bytes_per_recipient {
                return Ok(Some(Refusal::RecipientFull(draft.to)));
            }
        }
        let disk = self.store.bodies.file().disk(self.totals.space + space(&self.written))?;
        let fits = disk.can_accept(bytes);
        Ok((!fits).then(|| Refusal::Disk(format!("only {} KiB of the disk are free", disk.free >> 10))))
    }

    fn admit(&mut self, draft: &Draft) -> Result<Admission> {
        if let Some(retry) = draft.retry
            && let Some((id, _)) = keys::first_use(&self.store.db, retry.key)?
        {
            return Ok(Admission::Repeat(id));
        }
        let bytes = draft.content.body.len();
        let backlog = self.backlog(draft.to);
        let seq = backlog.next_seq;
        *backlog = Backlog { messages: backlog.messages + 1, bytes: backlog.bytes + bytes as u64, next_seq: seq + 1 };
        self.totals.accepted += 1;
        self.totals.outbox_messages += 1;
        self.totals.outbox_bytes += bytes as u64;

        let id = MessageId { from: self.store.office, to: draft.to, run: self.store.run, seq };
        let content = self.store.bodies.write_content(id, &draft.content)?;
        self.written.push(content.extent());
        let row = SentRow {
            id,
            order: self.totals.accepted,
            progress: Progress::Pending,
            exposure: None,
            accepted_at: SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs()),
            payload_len: payload_len(&draft.content.envelope, bytes) as u32,
            deadline: self.now.saturating_add(draft.deadline),
            changed: self.now,
            content,
            key: None,
        };
        self.insert_sent("INSERT INTO outbox VALUES (?, ?, ?, ?, ?)", &row)?;
        if let Some(retry) = draft.retry {
            keys::insert(&self.store.db, row.order, retry.key, &retry.row(row.order))?;
        }
        Ok(Admission::New(row.outgoing()))
    }
}
