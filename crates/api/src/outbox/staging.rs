//! A body that is too large for memory goes into the store a piece at a time. Only its acceptance makes it a message.

use super::salts;
use crate::Api;
use crate::access::account_of;
use crate::error::{Error, Result};
use crate::members::peers;
use crate::office::Staged;
use crate::types::Code;
use bytes::Bytes;
use futures_util::future::{Either, select};
use splitmesh_protocol::Time;
use splitmesh_protocol::store::{Account, Amount, Command, Content, Draft, UploadId};
use splitmesh_sharing::Salt;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

pub const PIECE: usize = splitmesh_sharing::Piece::LEN as usize;
/// For the upload of a request whose end [`sweep`] has missed.
const REQUESTS_LIFE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_secs(1);

pub fn random_id() -> Result<UploadId> {
    Ok(UploadId(u128::from_be_bytes(salts::random()?) | 1 << 127))
}

/// The process that a request's upload ends with. It is the upper half of the id, where a random one has its top bit set.
#[derive(Clone, Copy, PartialEq)]
struct Process {
    /// 0 for a plain office.
    member: u16,
    run: u32,
}

impl Process {
    fn this(api: &Api) -> Self {
        Self { member: api.office.group().map_or(0, |group| group.status().borrow().member), run: api.run }
    }

    fn mark(self, UploadId(random): UploadId) -> UploadId {
        UploadId(u128::from(self.member) << 96 | u128::from(self.run) << 64 | u128::from(random as u64))
    }

    fn of(UploadId(id): UploadId) -> Option<Self> {
        Some(Self { member: (id >> 96).try_into().ok()?, run: (id >> 64) as u32 })
    }
}

/// Abandons the uploads of requests that died with their process: at a start, and when a member stops serving.
/// So it does those of revoked tokens, which `splitmesh token` can end with no word to the office.
pub async fn sweep(api: Arc<Api>) {
    let (mut done_for, mut payers) = (None, BTreeMap::new());
    loop {
        // What fails is tried again.
        let _ = abandon_those_of_revoked_tokens(&api, &mut payers).await;
        let group = api.office.group().filter(|_| api.office.keeper_term().is_some());
        let members = group.map(|group| group.status().borrow().members.clone()).unwrap_or_default();
        let absent: Vec<_> = members.iter().filter(|it| !it.is_serving).map(|it| it.id).collect();
        if done_for.as_ref() != Some(&absent) && abandon_orphans(&api, &absent).await.is_ok() {
            done_for = Some(absent);
        }
        if api.office.group().is_none() {
            let _ = api.office.signals.has_uploads.subscribe().wait_for(|has_any| *has_any).await;
        }
        sleep(PAUSE).await;
    }
}

/// `payers` has the account of each upload that was seen before, so that its row is read only once.
async fn abandon_those_of_revoked_tokens(api: &Api, payers: &mut BTreeMap<UploadId, Account>) -> Result<()> {
    if api.office.reader().totals()?.header.uploads == 0 {
        payers.clear();
        return Ok(());
    }
    let ids = BTreeSet::from_iter(api.office.reader().upload_ids()?);
    payers.retain(|id, _| ids.contains(id));
    for id in ids {
        if !payers.contains_key(&id) {
            payers.extend(api.office.reader().upload(id)?.map(|upload| (id, upload.payer.account)));
        }
    }
    if payers.values().all(|payer| *payer == Account::OFFICE) {
        return Ok(());
    }
    // Read after the uploads, so that a new token's is never taken for a revoked one's.
    let Ok(owners) = api.tokens.owners() else { return Ok(()) };
    let in_force: BTreeSet<_> = owners.iter().map(|owner| account_of(owner)).chain([Account::OFFICE]).collect();
    for id in Vec::from_iter(payers.iter().filter(|(_, payer)| !in_force.contains(payer)).map(|(id, _)| *id)) {
        abandon(api, id).await?;
    }
    Ok(())
}

async fn abandon_orphans(api: &Api, absent: &[u16]) -> Result<()> {
    peers::catch_up(api).await?;
    if api.office.reader().totals()?.header.uploads == 0 {
        return Ok(());
    }
    let (this, ids) = (Process::this(api), api.office.reader().upload_ids()?);
    let has_ended = |it: Process| it != this && (it.member == this.member || absent.contains(&it.member));
    for id in ids.into_iter().filter(|id| Process::of(*id).is_some_and(has_ended)) {
        abandon(api, id).await?;
    }
    Ok(())
}

pub async fn abandon(api: &Api, id: UploadId) -> Result<()> {
    api.office.apply(Command::AbandonUpload(id)).await?.map_err(|failure| Error::refused(failure, &api.office))
}

/// A request that has lost its upload need only be repeated.
pub fn as_passing(error: Error) -> Error {
    let stalled =
        || Error::new(Code::Busy, "this office stalled while the file came, and nothing was accepted: try again");
    if error.error == Code::UnknownUpload { stalled() } else { error }
}

/// Refuses at once what would not fit for any of `drafts`, if the length is known.
pub async fn begin(
    api: &Api,
    id: UploadId,
    len: Option<u32>,
    drafts: &[Draft],
    is_repeat: bool,
    life: Duration,
    label: Bytes,
) -> Result<()> {
    api.office.check_can_accept(drafts).await?;
    let command = Command::BeginUpload {
        id,
        len,
        to: drafts.iter().map(|draft| draft.to).collect(),
        priority: drafts.first().map(|draft| draft.content.envelope.priority).unwrap_or_default(),
        payer: crate::office::payer()?,
        over_spares: api.office.outbox_room.spares_give_way(),
        is_repeat,
        life: Time::from_secs(life.as_secs()),
        label: Content::of_bytes(label),
    };
    write(api, command, len.unwrap_or(0), ()).await
}

/// `piece` is all that has come of the piece in which the `stored` bytes end.
pub async fn stage(
    api: &Api,
    id: UploadId,
    stored: u32,
    piece: Content,
    memory: impl Send + Sync + 'static,
) -> Result<()> {
    let len = piece.own_len() as u32;
    write(api, Command::Stage { id, stored, piece }, len, memory).await
}

/// For a repeat, whose `label` has all that is kept of its bytes.
pub async fn pass_over(api: &Api, id: UploadId, bytes: std::ops::Range<u32>, label: Bytes) -> Result<()> {
    write(api, Command::PassOver { id, stored: bytes.start, end: bytes.end, label: Content::of_bytes(label) }, 0, ())
        .await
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
    salt: Option<Salt>,
}

impl Staging {
    pub async fn begin(api: &Arc<Api>, len: Option<u32>, drafts: &[Draft]) -> Result<Self> {
        let this = Self {
            api: api.clone(),
            id: Process::this(api).mark(random_id()?),
            stored: 0,
            salt: Some(salts::random()?),
        };
        begin(api, this.id, len, drafts, false, REQUESTS_LIFE, Bytes::new()).await.map(|()| this)
    }

    /// Only the last piece may be short.
    pub async fn append(&mut self, piece: Content, memory: OwnedSemaphorePermit) -> Result<()> {
        let len = piece.own_len() as u32;
        let piece = salts::salted_piece(piece, self.salt).await?;
        stage(&self.api, self.id, self.stored, piece, memory).await.map(|()| self.stored += len)
    }

    /// The same, while the client sends what comes `next`.
    pub async fn append_beside<T>(
        &mut self,
        piece: Content,
        memory: OwnedSemaphorePermit,
        next: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut next = pin!(next);
        match select(pin!(self.append(piece, memory)), &mut next).await {
            Either::Left((appended, _)) => appended?,
            Either::Right((next, appending)) => return appending.await.and(next),
        }
        self.wait_for(next).await
    }

    /// Keeps the upload from expiring while its client is slow.
    pub async fn wait_for<T>(&self, client: impl Future<Output = Result<T>>) -> Result<T> {
        let mut client = pin!(client);
        loop {
            match timeout(REQUESTS_LIFE / 6, &mut client).await {
                Ok(outcome) => return outcome,
                Err(_) => stage(&self.api, self.id, self.stored, Content::of_bytes(Bytes::new()), ()).await?,
            }
        }
    }

    pub fn staged(&self) -> Staged {
        Staged { upload: self.id, len: self.stored, salt: self.salt }
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        let (api, id) = (self.api.clone(), self.id);
        // After that it has expired.
        tokio::spawn(timeout(REQUESTS_LIFE, async move {
            while abandon(&api, id).await.is_err() {
                sleep(PAUSE).await;
            }
        }));
    }
}
