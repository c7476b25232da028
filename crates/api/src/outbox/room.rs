//! Knows why sends are being refused, and has spares give way if the settings say so.
//!
//! A spare is the copy of a message that its recipient has, and has yet to collect.

use crate::Api;
use crate::error::{Error, Result};
use crate::office::Office;
use parking_lot::Mutex;
use splitmesh_node::runtime::Failure;
use splitmesh_protocol::store::{
    Account, Admission, Amount, Command, Draft, Header, OutboxUsage, Outgoing, Payer, Refusal, is_disk_short,
};
use splitmesh_protocol::{MessageId, Warning};
use splitmesh_sharing::MAX_BODY;
use splitmesh_store::{self as store, Reader};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// Spares give way for this fraction of a limit at a time, since each search reads all that have given way before.
const STEPS: u64 = 64;
const MOST_IN_A_COMMIT: usize = 10_000;
/// After a search that found nothing, so that refused sends cost little.
const SEARCH_PAUSE: Duration = Duration::from_secs(1);
const WATCH_EVERY: Duration = Duration::from_secs(10);
/// Only its sender's next try shows that a refusal still holds.
const REFUSAL_LIFE: Duration = Duration::from_secs(60);

pub struct OutboxRoom {
    own_limits: Amount,
    spares_give_way: Arc<AtomicBool>,
    /// When each search last found nothing. Held during a search.
    in_vain: tokio::sync::Mutex<BTreeMap<Search, Instant>>,
    /// The last of each account that has had nothing accepted since.
    refusals: Mutex<BTreeMap<Account, Refused>>,
    last_to_send: Mutex<Account>,
}

struct Refused {
    at: Instant,
    refusal: Refusal,
    cause: String,
    /// In the outbox then.
    messages: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Search {
    /// Its spares go first.
    account: Account,
    takes_from_others: bool,
    lack: Lack,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lack {
    Bytes,
    Messages,
    /// Only then is a spare forgotten with its row.
    Rows,
}

impl OutboxRoom {
    pub fn new(own_limits: Amount, spares_give_way: Arc<AtomicBool>) -> Self {
        Self {
            own_limits,
            spares_give_way,
            in_vain: Default::default(),
            refusals: Mutex::default(),
            last_to_send: Mutex::default(),
        }
    }

    pub fn limits(&self, office: &Office) -> Amount {
        let of_members = office.peers.as_ref().map(|peers| *peers.limits.lock());
        of_members.map_or(self.own_limits, |limits| Amount { messages: limits.messages, bytes: limits.bytes })
    }

    pub fn accept(&self, drafts: Vec<Draft>) -> Command {
        if self.spares_give_way() { Command::AcceptOverSpares(drafts) } else { Command::Accept(drafts) }
    }

    pub fn spares_give_way(&self) -> bool {
        self.spares_give_way.load(Relaxed)
    }

    /// Whether any spare has given way, so that the refused command is worth another try.
    pub async fn make_room_for(
        &self,
        office: &Office,
        payer: Payer,
        wanted: Amount,
        refusal: &Refusal,
    ) -> Result<bool> {
        let (header, limits, Amount { messages, bytes }) =
            (office.reader().totals()?.header, self.limits(office), wanted);
        let most_rows = OutboxUsage::most_rows(limits.messages);
        let (takes_from_others, lack, limit) = match *refusal {
            Refusal::OutboxFull if header.outbox_messages + messages > most_rows => (true, Lack::Rows, most_rows),
            Refusal::OutboxFull if header.outbox_bytes + bytes > limits.bytes => (true, Lack::Bytes, limits.bytes),
            Refusal::OutboxFull => (true, Lack::Messages, limits.messages),
            Refusal::NoRoom(_) => (true, Lack::Bytes, header.outbox_bytes),
            Refusal::AccountFull { by_bytes: true } => {
                (false, Lack::Bytes, payer.limit_bytes.unwrap_or(limits.bytes / 2))
            }
            Refusal::AccountFull { by_bytes: false } => (false, Lack::Messages, limits.messages.div_ceil(2)),
            _ => return Ok(false),
        };
        let search = Search { account: payer.account, takes_from_others, lack };
        let needed = if lack == Lack::Bytes { bytes } else { messages };
        // No spare is given up for what could never fit.
        Ok(self.spares_give_way.load(Relaxed)
            && needed <= limit
            && self.release(office, search, needed.max(limit / STEPS)).await?)
    }

    async fn release(&self, office: &Office, search: Search, wanted: u64) -> Result<bool> {
        let ids = self.find(office, search, wanted).await?;
        let (count, command) = (ids.len(), Command::Release { ids, forgets: search.lack == Lack::Rows });
        // If even this cannot be stored, the refusal that asked for it says why.
        let is_done = count > 0 && office.apply(command).await?.is_ok();
        if is_done {
            office.warn(Warning::SparesReleased(count)).await;
        }
        Ok(is_done)
    }

    async fn find(&self, office: &Office, search: Search, wanted: u64) -> Result<Vec<MessageId>> {
        let mut in_vain = self.in_vain.lock().await;
        in_vain.retain(|_, at| at.elapsed() < SEARCH_PAUSE);
        if in_vain.contains_key(&search) {
            return Ok(Vec::new());
        }
        let (reader, began) = (office.reader().another()?, Instant::now());
        let ids = tokio::task::spawn_blocking(move || choose(&reader, search, wanted)).await??;
        // A quick search can be made again at once, and then misses no spare that has just come.
        if ids.is_empty() && began.elapsed() > SEARCH_PAUSE / 100 {
            in_vain.insert(search, Instant::now());
        }
        Ok(ids)
    }

    pub async fn note_outcome(
        &self,
        office: &Office,
        account: Account,
        outcome: &std::result::Result<Vec<Admission>, Failure>,
    ) {
        match outcome {
            Ok(admissions) if admissions.iter().any(|admission| matches!(admission, Admission::New(..))) => {
                self.refusals.lock().remove(&account);
                *self.last_to_send.lock() = account;
            }
            Err(Failure::Refused(
                refusal @ (Refusal::OutboxFull
                | Refusal::AccountFull { .. }
                | Refusal::RecipientFull(..)
                | Refusal::TooManyChannels(..)),
            )) => {
                let cause = Error::refused(Failure::Refused(refusal.clone()), office).message;
                let messages = office.reader().totals().map_or(0, |totals| counted_messages(office, &totals.header));
                let refused = Refused { at: Instant::now(), refusal: refusal.clone(), cause: cause.clone(), messages };
                let earlier = self.refusals.lock().insert(account, refused);
                if earlier.is_none_or(|earlier| earlier.at.elapsed() >= REFUSAL_LIFE) {
                    office.warn(Warning::SendRefused(cause)).await;
                }
            }
            _ => {}
        }
    }

    fn latest_refusal(&self, counts: impl Fn(Account, &Refusal) -> bool) -> Option<String> {
        let mut refusals = self.refusals.lock();
        refusals.retain(|_, refused| refused.at.elapsed() < REFUSAL_LIFE);
        let counted = refusals.iter().filter(|(account, refused)| counts(**account, &refused.refusal));
        counted.max_by_key(|(_, refused)| refused.at).map(|(_, refused)| refused.cause.clone())
    }

    /// Why any send was refused in the last minute, unless its token has had one accepted since.
    pub fn refusal(&self) -> Option<String> {
        self.latest_refusal(|_, _| true)
    }

    /// The same, for one that was refused because this account is full.
    pub fn refusal_of(&self, wanted: Account) -> Option<String> {
        self.latest_refusal(|account, refusal| account == wanted && matches!(refusal, Refusal::AccountFull { .. }))
    }

    /// Whether the outbox as a whole refuses mail, and has no spares left to give way.
    pub async fn is_full(&self, office: &Office) -> Result<bool> {
        let (header, limits) = (office.reader().totals()?.header, self.limits(office));
        let messages = counted_messages(office, &header);
        // Half of the mail has gone since. At a member, the send that would show the room may go to another.
        self.refusals.lock().retain(|_, it| it.refusal != Refusal::OutboxFull || messages * 2 >= it.messages);
        if self.latest_refusal(|_, refusal| *refusal == Refusal::OutboxFull).is_some() {
            return Ok(true);
        }
        let short_of_bytes = self.shortage(&header, limits, (MAX_BODY as u64).min(limits.bytes / STEPS));
        let short_of_messages = (messages >= limits.messages).then(|| self.search_all(Lack::Messages));
        let Some(search) = short_of_bytes.map(|(search, _)| search).or(short_of_messages) else { return Ok(false) };
        Ok(!self.spares_give_way.load(Relaxed) || self.find(office, search, 1).await?.is_empty())
    }

    /// How to look for spares, and how much to ask of them, if the outbox has no room for a row or for `headroom` bytes.
    fn shortage(&self, header: &Header, limits: Amount, headroom: u64) -> Option<(Search, u64)> {
        let Amount { messages, bytes } = limits;
        let most_rows = OutboxUsage::most_rows(messages);
        if header.outbox_messages >= most_rows {
            return Some((self.search_all(Lack::Rows), most_rows / STEPS));
        }
        (header.outbox_bytes + headroom > bytes).then(|| (self.search_all(Lack::Bytes), bytes / STEPS))
    }

    fn search_all(&self, lack: Lack) -> Search {
        Search { account: *self.last_to_send.lock(), takes_from_others: true, lack }
    }
}

fn counted_messages(office: &Office, header: &Header) -> u64 {
    header.outbox_messages.saturating_sub(office.signals.released_rows.load(Relaxed))
}

/// A cancel is too late for what has been delivered, but it frees the spares that a revoked office cannot collect.
pub async fn release_if_revoked(office: &Office, cancelled: &[MessageId]) -> Result<()> {
    let is_revoked = |id: &MessageId| office.roster().office(id.to).is_none_or(|to| to.revoked);
    let ids: Vec<_> = cancelled.iter().copied().filter(is_revoked).collect();
    if ids.is_empty() {
        return Ok(());
    }
    office.apply(Command::Release { ids, forgets: false }).await?.map_err(|failure| Error::refused(failure, office))
}

/// What drafts ask of the outbox.
pub fn amount_of(drafts: &[Draft]) -> Amount {
    let own_bodies = drafts.iter().filter(|draft| !draft.payer.repeats_body);
    Amount { messages: drafts.len() as u64, bytes: own_bodies.map(|draft| draft.content.body.len() as u64).sum() }
}

/// Frees the room that no client asks for: that of expired uploads, and what keys, deliveries and a mailbox's parcels need.
pub async fn watch(api: Arc<Api>) {
    let office = &api.office;
    loop {
        let _ = timeout(WATCH_EVERY, until_mail_waits_for_spares(office)).await;
        if office.keeper_term().is_some() && office.reader().totals().is_ok_and(|it| it.header.uploads > 0) {
            // The next round tries again.
            let _ = office.apply(Command::ExpireUploads).await;
        }
        while office.outbox_room.spares_give_way() && relieve(office).await.unwrap_or(false) {}
    }
}

/// Each spare that gives way may let only one more message go, so a queue must not wait a whole round for each.
async fn until_mail_waits_for_spares(office: &Office) {
    let mut stalls = office.signals.stall.subscribe();
    loop {
        let _ = stalls.wait_for(|stall| stall.as_ref().is_some_and(|stall| stall.is_lack_of_room)).await;
        sleep(SEARCH_PAUSE).await;
        let lacks_room = stalls.borrow().as_ref().is_some_and(|stall| stall.is_lack_of_room);
        if lacks_room && office.outbox_room.spares_give_way() {
            return;
        }
    }
}

async fn relieve(office: &Office) -> Result<bool> {
    let (room, header) = (&office.outbox_room, office.reader().totals()?.header);
    let can_free_disk = header.outbox_bytes > 0 && is_disk_short(office.reader().disk()?.inbox_room());
    let for_the_disk = can_free_disk.then(|| (room.search_all(Lack::Bytes), header.outbox_bytes / STEPS));
    // Room for the largest parcel, unless the outbox is tiny.
    let limits = room.limits(office);
    let headroom = (2 * MAX_BODY as u64).min(limits.bytes / 4);
    let for_the_limits = room.shortage(&header, limits, headroom);
    let Some((search, wanted)) = for_the_limits.or(for_the_disk) else { return Ok(false) };
    room.release(office, search, wanted).await
}

/// The oldest spares of the account that free `wanted`, or else the oldest of the others.
fn choose(reader: &Reader, search: Search, wanted: u64) -> store::Result<Vec<MessageId>> {
    let (mut own, mut others) = (Choice::default(), Choice::default());
    reader.visit_spares(|spare| match spare.charge.account == search.account {
        _ if search.lack != Lack::Rows && !spare.has_content() => ControlFlow::Continue(()),
        true => own.offer(spare, search.lack == Lack::Bytes, wanted),
        false => {
            let _ = search.takes_from_others.then(|| others.offer(spare, search.lack == Lack::Bytes, wanted));
            ControlFlow::Continue(())
        }
    })?;
    Ok(if own.ids.is_empty() { others.ids } else { own.ids })
}

#[derive(Default)]
struct Choice {
    ids: Vec<MessageId>,
    freed: u64,
    last_shared_body: Option<u64>,
}

impl Choice {
    /// A shared body is freed only with its last sharer, so they all go together.
    fn offer(&mut self, spare: &Outgoing, by_bytes: bool, wanted: u64) -> ControlFlow<()> {
        let shares_last_body = by_bytes && spare.charge.shared_body.is_some_and(|it| Some(it) == self.last_shared_body);
        if self.ids.len() == MOST_IN_A_COMMIT || self.freed >= wanted.max(1) && !shares_last_body {
            return ControlFlow::Break(());
        }
        let body_len = if shares_last_body { 0 } else { spare.piece.map_or(spare.body_len, |last| last.file_len) };
        self.freed += if by_bytes { u64::from(body_len) + u64::from(spare.charge.key_len) } else { 1 };
        self.last_shared_body = spare.charge.shared_body;
        self.ids.push(spare.id);
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_forgotten_after_its_minute() {
        let room = OutboxRoom::new(Amount::default(), Arc::new(false.into()));
        let shown = [Duration::ZERO, REFUSAL_LIFE].map(|age| {
            let refused =
                Refused { at: Instant::now() - age, refusal: Refusal::OutboxFull, cause: String::new(), messages: 0 };
            room.refusals.lock().insert(Account::OFFICE, refused);
            room.refusal().is_some()
        });
        assert!(shown == [true, false] && room.refusals.lock().is_empty());
    }
}
