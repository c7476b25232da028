//! What members ask each other about copies, at both ends.

use super::custodian::Nudge;
use super::holding::{PIN_LIFE, Stored};
use super::limits;
use super::shared::Shared;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all, ready};
use serde::{Deserialize, Serialize};
use splitmesh_group::{Group, MemberId, Transfer};
use splitmesh_placement::{Address, Location, Put, Refusal};
use splitmesh_protocol::store::PARITY_BYTES;
use splitmesh_store::{self as store, Item, Peers, Reader, wait_for};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::watch;

/// Reads have a connection of their own, so that none waits behind a window of puts.
const READS: Range<u8> = 0..1;
/// A full link is shared by the connection, and shares have hundreds.
const PUTS: Range<u8> = 1..9;
/// After a read from a holder has failed.
const ASKED_LAST_FOR: Duration = Duration::from_secs(30);
/// A holder's disk may hang while its process answers. A read is given up once no bytes have come for this long,
const READ_PATIENCE: Duration = Duration::from_secs(8);
/// or for this long if the holder does not serve.
const SHORT_READ_PATIENCE: Duration = Duration::from_secs(2);
/// A holder then answers with the ranges that it has read, so that a slow disk is not taken for a hung one.
const READ_FOR: Duration = Duration::from_millis(500);

/// It is sent by position, so new variants go at the end.
#[derive(Serialize, Deserialize)]
enum Request {
    /// With whether each blob comes without its parity.
    Put(Put, Vec<bool>),
    Read(Vec<Range<u64>>),
    Suspect(Address),
    /// For this long, erase nothing that a backup's snapshot may name.
    Pin {
        life: Duration,
        has_snapshot: bool,
    },
    /// Is its own copy of this damaged? It is answered with content for a yes.
    Lacks(Item),
    HasSoundHistory(u64),
    OutboxSettings,
    History(Range<u64>),
    HasAllHistory,
    CheckedFor,
}

fn head(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("it is plain data").into()
}

fn joined(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
}

fn strip(blob: Bytes) -> (Bytes, bool) {
    store::strip_parity(&blob).map(|sealed| (blob.slice_ref(sealed), true)).unwrap_or((blob, false))
}

/// `None` if the content is not as long as the put says.
fn blobs_of(put: &Put, stripped: &[bool], mut content: Bytes) -> Option<Vec<Bytes>> {
    let take = |(nth, (_, len)): (usize, &(_, u64))| {
        let is_stripped = *stripped.get(nth)?;
        let sent = len.checked_sub(if is_stripped { PARITY_BYTES } else { 0 })? as usize;
        let blob = (sent <= content.len()).then(|| content.split_to(sent))?;
        Some(if is_stripped { store::unstrip_parity(&blob).into() } else { blob })
    };
    let blobs: Option<_> = put.blobs.iter().enumerate().map(take).collect();
    blobs.filter(|_| content.is_empty())
}

fn len(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize
}

/// The asking end.
#[derive(Clone)]
pub struct Transfers {
    pub group: Group,
    pub shared: Arc<Shared>,
    pub runtime: Handle,
}

impl Transfers {
    /// Begins at once.
    pub fn put(&self, put: Put, blobs: Vec<Bytes>) -> BoxFuture<'static, Stored> {
        let holder = put.holder.member;
        if holder == self.shared.member {
            return self.shared.copies.holding.put(put, blobs).boxed();
        }
        let (blobs, stripped) = blobs.into_iter().map(strip).unzip();
        let request = Transfer { head: head(&Request::Put(put, stripped)), content: joined(blobs) };
        let answer = self.group.transfer(holder, PUTS, request);
        let stored = |answer: Transfer| postcard::from_bytes(&answer.head).ok();
        answer.map(move |answer| answer.ok().and_then(stored).unwrap_or(Err(Refusal::Unable))).boxed()
    }

    pub fn since_put_moved(&self, holder: MemberId) -> Option<Duration> {
        self.group.since_transfer_moved(holder, PUTS)
    }

    /// Asks for the rest of `ranges` after each answer that has only the first few.
    async fn read_on(
        &self,
        holder: MemberId,
        mut ranges: Vec<Range<u64>>,
        mut read: BoxFuture<'static, Option<Bytes>>,
    ) -> Option<Bytes> {
        let mut parts = Vec::new();
        loop {
            let part = self.while_moving(holder, read).await?;
            if part.is_empty() {
                return Some(joined(parts));
            }
            let mut end = 0;
            ranges.retain(|range| {
                end += len(range);
                end > part.len()
            });
            parts.push(part);
            if ranges.is_empty() {
                return Some(joined(parts));
            }
            read = self.ask(holder, &Request::Read(ranges.clone()));
        }
    }

    async fn while_moving(&self, holder: MemberId, mut read: BoxFuture<'static, Option<Bytes>>) -> Option<Bytes> {
        let began = Instant::now();
        loop {
            if let Ok(bytes) = tokio::time::timeout(SHORT_READ_PATIENCE, &mut read).await {
                return bytes;
            }
            let serves = self.shared.copies.placement.lock().members.session_of(holder).is_some();
            let still_for =
                self.group.since_transfer_moved(holder, READS).unwrap_or(Duration::MAX).min(began.elapsed());
            if still_for >= if serves { READ_PATIENCE } else { SHORT_READ_PATIENCE } {
                return None;
            }
        }
    }

    /// Begins at once. `None` if the member does not answer.
    fn ask(&self, member: MemberId, request: &Request) -> BoxFuture<'static, Option<Bytes>> {
        let request = Transfer { head: head(request), content: Bytes::new() };
        if member == self.shared.member {
            let _runtime = self.runtime.enter();
            return answer(&self.shared, member, request).map(|answer| Some(answer.content)).boxed();
        }
        self.group.transfer(member, READS, request).map(|answer| Some(answer.ok()?.content)).boxed()
    }

    /// Whether every member says that its own copy of this unadopted content is damaged. It blocks.
    pub fn do_all_lack(&self, item: &Item) -> bool {
        let (members, request) = (self.group.status().borrow().members.clone(), Request::Lacks(item.clone()));
        let lacks = |member| wait_for(self.ask(member, &request)).is_some_and(|answer| !answer.is_empty());
        !members.is_empty() && members.iter().all(|it| it.is_serving) && members.iter().all(|it| lacks(it.id))
    }

    /// `None` if nobody says so, and a member that is about to erase its own has not answered.
    pub async fn is_history_sound_elsewhere(&self, span: u64) -> Option<bool> {
        let members = self.shared.copies.placement.lock().members.clone();
        let has_it = async |member| {
            let answer = self.ask(member, &Request::HasSoundHistory(span)).await.unwrap_or_default();
            postcard::from_bytes(&answer).ok().or((!members.is_leaving(member)).then_some(false))
        };
        let answers = join_all(members.ids().filter(|id| *id != self.shared.member).map(has_it)).await;
        let is_sound = answers.contains(&Some(true));
        (is_sound || !answers.contains(&None)).then_some(is_sound)
    }

    pub async fn history_of(&self, member: MemberId, spans: Range<u64>) -> Option<store::Offer> {
        postcard::from_bytes(&self.ask(member, &Request::History(spans)).await?).ok()
    }

    pub async fn has_all_history(&self, member: MemberId) -> bool {
        self.ask(member, &Request::HasAllHistory).await.is_some_and(|answer| !answer.is_empty())
    }

    /// The leaving members for which that one has found its database sound.
    pub async fn checked_for(&self, member: MemberId) -> Option<Vec<MemberId>> {
        postcard::from_bytes(&self.ask(member, &Request::CheckedFor).await?).ok()
    }

    pub async fn settings_of(&self, member: MemberId) -> Option<limits::Answer> {
        postcard::from_bytes(&self.ask(member, &Request::OutboxSettings).await?).ok()
    }

    async fn pin_all(&self, life: Duration, has_snapshot: bool) {
        let members: Vec<_> = self.shared.copies.placement.lock().members.ids().collect();
        join_all(members.into_iter().map(|member| self.ask(member, &Request::Pin { life, has_snapshot }))).await;
    }
}

impl Peers for Transfers {
    fn sort_sources(&self, copies: &mut Vec<Location>) {
        self.shared.copies.placement.lock().members.sort_sources(copies, self.shared.member);
        // A holder may serve and yet be cut off from this member, and each read would then wait for it in vain.
        let failed = self.shared.copies.failed_reads.lock();
        let has_failed = |member| failed.get(&member).is_some_and(|at| at.elapsed() < ASKED_LAST_FOR);
        let is_doubtful = |member| has_failed(member) || !self.group.hears(member);
        copies.sort_by_key(|copy| copy.member != self.shared.member && is_doubtful(copy.member));
    }

    fn read(&self, member: MemberId, ranges: Vec<Range<u64>>) -> BoxFuture<'static, Option<Bytes>> {
        let (transfers, read) = (self.clone(), self.ask(member, &Request::Read(ranges.clone())));
        // The caller may have no timers.
        let watched = self.runtime.spawn(async move {
            let bytes = transfers.read_on(member, ranges, read).await;
            transfers.shared.copies.failed_reads.lock().extend(bytes.is_none().then(|| (member, Instant::now())));
            bytes
        });
        watched.map(|bytes| bytes.ok().flatten()).boxed()
    }

    fn suspect(&self, member: MemberId, address: Address) {
        drop(self.ask(member, &Request::Suspect(address)));
    }

    fn pin(&self) -> store::Result<Box<dyn Fn() + Send>> {
        wait_for(self.pin_all(PIN_LIFE, false));
        let ((guard, mut news), transfers) = (watch::channel(false), self.clone());
        self.runtime.spawn(async move {
            while !matches!(tokio::time::timeout(PIN_LIFE / 4, news.changed()).await, Ok(Err(_dropped))) {
                let has_snapshot = *news.borrow();
                transfers.pin_all(PIN_LIFE, has_snapshot).await;
            }
            transfers.pin_all(Duration::ZERO, true).await;
        });
        // A holder may have erased what was collected just before, and this replica must not list that.
        wait_for(self.group.barrier()).map_err(|_| store::Error::Unavailable("the office's mail".into()))?;
        Ok(Box::new(move || _ = guard.send_replace(true)))
    }
}

/// The answering end. What must keep its order takes its place before this returns.
pub fn answer(shared: &Arc<Shared>, from: MemberId, request: Transfer) -> BoxFuture<'static, Transfer> {
    match postcard::from_bytes(&request.head) {
        Ok(Request::Put(put, stripped)) => {
            if let Some(blobs) = blobs_of(&put, &stripped, request.content) {
                shared.copies.incoming_puts.note(&put);
                let stored = shared.copies.holding.put(put, blobs);
                return stored.map(|stored| Transfer { head: head(&stored), content: Bytes::new() }).boxed();
            }
        }
        Ok(Request::Read(ranges)) => {
            let file = shared.files.bodies.lock().clone();
            let reading = tokio::task::spawn_blocking(move || read(&file, &ranges));
            return reading.map(|read| Transfer { head: Bytes::new(), content: read.unwrap_or_default() }).boxed();
        }
        Ok(Request::Lacks(item)) => return yes_if(shared, move |reader| reader.lacks(&item)),
        Ok(Request::HasSoundHistory(span)) => {
            return from_store(shared, move |reader| reader.is_history_sound(span).map(|is_sound| head(&is_sound)));
        }
        Ok(Request::History(spans)) => {
            return from_store(shared, move |reader| reader.offer_history(spans).map(|offer| head(&offer)));
        }
        Ok(Request::HasAllHistory) => return yes_if(shared, |reader| Ok(!reader.lacks_history()?)),
        Ok(Request::OutboxSettings) => {
            let answer: limits::Answer = (shared.outbox.own_settings, shared.outbox.members_limits.lock().clone());
            return ready(Transfer { head: Bytes::new(), content: head(&answer) }).boxed();
        }
        Ok(Request::CheckedFor) => {
            return ready(Transfer { head: Bytes::new(), content: head(&super::parting::checked_for(shared)) }).boxed();
        }
        Ok(Request::Suspect(address)) => drop(shared.copies.nudges.try_send(Nudge::Suspect(address))),
        Ok(Request::Pin { life, has_snapshot }) => shared.copies.holding.pin_for(from, life, has_snapshot),
        Err(_) => {}
    }
    ready(Transfer::default()).boxed()
}

fn yes_if(
    shared: &Arc<Shared>,
    question: impl FnOnce(&Reader) -> store::Result<bool> + Send + 'static,
) -> BoxFuture<'static, Transfer> {
    from_store(shared, |reader| Ok(Bytes::from_static(if question(reader)? { &[1] } else { &[] })))
}

/// A store that cannot be read, or is being replaced, gives no content.
fn from_store(
    shared: &Arc<Shared>,
    question: impl FnOnce(&Reader) -> store::Result<Bytes> + Send + 'static,
) -> BoxFuture<'static, Transfer> {
    let shared = shared.clone();
    let content = tokio::task::spawn_blocking(move || {
        let (session, backups) = (shared.own_session(), shared.files.backups.lock().clone());
        let content = backups.reader(0).and_then(|reader| question(&reader)).ok();
        content.filter(|_| session.is_some() && shared.own_session() == session).unwrap_or_default()
    });
    content.map(|content| Transfer { head: Bytes::new(), content: content.unwrap_or_default() }).boxed()
}

/// What cannot be read stays zeros, which the asker finds to be damage.
fn read(file: &std::fs::File, ranges: &[Range<u64>]) -> Bytes {
    let began = Instant::now();
    let (mut bytes, mut at) = (vec![0; ranges.iter().map(len).sum()], 0);
    for range in ranges {
        let part = &mut bytes[at..at + len(range)];
        if file.read_exact_at(part, range.start).is_err() {
            store::read_blocks(file, part, range.start);
        }
        at += len(range);
        if at > 0 && began.elapsed() >= READ_FOR {
            break;
        }
    }
    bytes.truncate(at);
    bytes.into()
}
