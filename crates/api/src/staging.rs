//! A body that is too large for memory goes into the store a piece at a time. Only its acceptance makes it a message.

use crate::Api;
use crate::error::{Error, Result};
use crate::office::Staged;
use bytes::Bytes;
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Amount, Command, Content, Draft, UploadId};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

pub const PIECE: usize = splitmesh_sharing::Piece::LEN as usize;
/// For so long a crash leaves a request's bytes in the room that its repeat needs.
const REQUESTS_LIFE: Duration = Duration::from_secs(60);

/// Refuses at once what would not fit for any of `drafts`, if the length is known.
pub async fn begin(api: &Api, len: Option<u32>, drafts: &[Draft], life: Duration, label: Bytes) -> Result<UploadId> {
    crate::send::check_can_send(api)?;
    api.office.check_can_accept(drafts).await?;
    let mut random = [0; 16];
    getrandom::fill(&mut random).map_err(|error| Error::new(crate::Code::Internal, error.to_string()))?;
    let (id, payer) = (UploadId(u128::from_be_bytes(random)), crate::office::payer()?);
    let command = Command::BeginUpload {
        id,
        len,
        to: drafts.iter().map(|draft| draft.to).collect(),
        priority: drafts.first().map(|draft| draft.content.envelope.priority).unwrap_or_default(),
        payer,
        over_spares: api.office.outbox_room.spares_give_way(),
        life: Time::from_secs(life.as_secs()),
        label: Content::of_bytes(label),
    };
    write(api, command, len.unwrap_or(0), ()).await.map(|()| id)
}

/// `piece` is all that has come of the piece in which the `stored` bytes end.
pub async fn stage(
    api: &Api,
    id: UploadId,
    stored: u32,
    piece: Bytes,
    memory: impl Send + Sync + 'static,
) -> Result<()> {
    let len = piece.len() as u32;
    write(api, Command::Stage { id, stored, piece: Content::of_bytes(piece) }, len, memory).await
}

async fn write(api: &Api, command: Command, bytes: u32, memory: impl Send + Sync + 'static) -> Result<()> {
    let needed = Amount { messages: 1, bytes: bytes.into() };
    let outcome = api.office.take_room(|| command.clone(), needed, None, memory).await?;
    outcome.map(drop).map_err(|failure| Error::refused(failure, &api.office))
}

/// An upload that belongs to one request. It is abandoned when that ends, however it does.
pub struct Staging {
    api: Arc<Api>,
    id: UploadId,
    stored: u32,
}

impl Staging {
    pub async fn begin(api: &Arc<Api>, len: Option<u32>, drafts: &[Draft]) -> Result<Self> {
        let id = begin(api, len, drafts, REQUESTS_LIFE, Bytes::new()).await?;
        Ok(Self { api: api.clone(), id, stored: 0 })
    }

    /// Only the last piece may be short.
    pub async fn append(&mut self, piece: Bytes, memory: OwnedSemaphorePermit) -> Result<()> {
        let len = piece.len() as u32;
        stage(&self.api, self.id, self.stored, piece, memory).await.map(|()| self.stored += len)
    }

    /// Keeps the upload from expiring while its client is slow.
    pub async fn wait_for<T>(&self, client: impl Future<Output = Result<T>>) -> Result<T> {
        let mut client = pin!(client);
        loop {
            match timeout(REQUESTS_LIFE / 6, &mut client).await {
                Ok(outcome) => return outcome,
                Err(_) => stage(&self.api, self.id, self.stored, Bytes::new(), ()).await?,
            }
        }
    }

    pub fn staged(&self) -> Staged {
        Staged { upload: self.id, len: self.stored }
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let (api, command) = (self.api.clone(), Command::AbandonUpload(self.id));
        // If this fails, the upload expires.
        tokio::spawn(async move { api.office.apply(command).await.is_ok() });
    }
}
