//! The office as a request reaches it. Every write passes here, so none is made for a token that has been revoked.

use super::error::{Error, Result};
use super::guard::caller;
use super::outbox_room::OutboxRoom;
use crate::runtime::{Failure, Handle};
use crate::store::DocumentEdit;
use splitmesh_protocol::store::{Admission, Amount, Command, Draft, Payer};
use splitmesh_protocol::{MessageId, Warning};
use std::ops::Deref;
use std::sync::Arc;

type Answer<T> = Result<std::result::Result<T, Failure>>;

pub struct Office {
    handle: Handle,
    pub outbox_room: OutboxRoom,
}

/// For reading. The methods below hide those of the handle that write.
impl Deref for Office {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Office {
    pub fn new(handle: Handle, limits: Amount) -> Self {
        Self { handle, outbox_room: OutboxRoom::new(limits) }
    }

    /// Charges the drafts to the caller's part of the outbox, and has spares give way if there is no room.
    pub async fn accept(&self, mut drafts: Vec<Draft>, memory: impl Send + Sync + 'static) -> Answer<Vec<Admission>> {
        self.wait_for_epoch().await;
        let (payer, memory) = (caller()?.map_or_else(Payer::default, |access| access.payer()), Arc::new(memory));
        let mut last_body = None;
        for draft in &mut drafts {
            let body = Some((draft.content.body.as_ptr().addr(), draft.content.body.len())).filter(|(_, len)| *len > 0);
            draft.payer = Payer { repeats_body: body.is_some() && body == last_body, ..payer };
            last_body = body;
        }
        loop {
            let outcome = self.handle.accept(drafts.clone(), memory.clone()).await?;
            if let Err(Failure::Refused(refusal)) = &outcome
                && self.outbox_room.make_room_for(self, &drafts, refusal).await?
            {
                caller()?;
                continue;
            }
            self.outbox_room.note_outcome(self, payer.account, &outcome).await;
            return Ok(outcome);
        }
    }

    pub async fn collect(&self, ids: Vec<MessageId>) -> Answer<()> {
        self.apply(Command::Collect(ids)).await
    }

    pub async fn cancel(&self, id: MessageId) -> Answer<()> {
        self.apply(Command::Cancel(id)).await
    }

    pub async fn apply(&self, command: Command) -> Answer<()> {
        caller()?;
        Ok(self.handle.apply(command).await?)
    }

    pub async fn edit_documents(&self, edits: Vec<DocumentEdit>) -> Answer<()> {
        caller()?;
        Ok(self.handle.edit_documents(edits).await?)
    }

    /// For documents that hold no content, and that every member reads.
    pub async fn note(&self, edits: Vec<DocumentEdit>) -> Result<()> {
        caller()?;
        self.handle.note(edits).await?.map_err(|failure| Error::refused(failure, self))
    }

    pub async fn warn(&self, warning: Warning) {
        // An office that is stopping has nobody left to tell.
        let _ = self.ask(|office, _, _| office.warn(warning)).await;
    }
}
