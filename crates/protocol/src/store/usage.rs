//! What the outbox's messages take of the disk, and whose they are. A start works it out from the rows.

use super::{Carriage, Outgoing, Upload, UploadId};
use crate::Time;
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Whose part of the outbox a message takes. Each scoped token has a number of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account(pub u64);

impl Account {
    /// The office's own token and its own parcels, which only the outbox's limits bind.
    pub const OFFICE: Self = Self(0);
    /// The parcels that this office holds as a mailbox.
    pub const MAILBOX: Self = Self(1);
    /// The low bits, which tell the tokens of one name apart.
    const TOKEN_BITS: u32 = 20;

    /// From hashes of a token's name and of the token. The top bit keeps it clear of the office's own accounts.
    pub fn of_token(name: u64, token: u64) -> Self {
        Self(1 << 63 | name >> Self::TOKEN_BITS << Self::TOKEN_BITS | token >> (u64::BITS - Self::TOKEN_BITS))
    }

    pub fn author(self) -> Author {
        Author(self.0 >> Self::TOKEN_BITS)
    }
}

/// Some accounts, and by chance a few more. It is small enough for every queue to have one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccountMask(u32);

impl AccountMask {
    const ALL: Self = Self(u32::MAX);

    pub(super) fn add(&mut self, account: Account) {
        self.0 |= 1 << if account <= Account::MAILBOX { account.0 } else { 2 + account.0 % 30 };
    }

    pub fn has_held_mail(self) -> bool {
        self.meets(Self(1 << Account::MAILBOX.0))
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// The bytes that grow after mail has been accepted, since keys and sealed copies come later.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub accounts: BTreeMap<Account, u64>,
    copies: BTreeMap<(OfficeId, Priority), u64>,
}

/// What has outgrown its limit. Refusing a key could stop accepted mail for good, so the office holds back instead.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Excess {
    /// Their spares give up their keys, and their mail is keyed only for a recipient that answers.
    pub accounts: AccountMask,
    /// No more mail is sealed for these until they have taken some of what waits.
    pub mailboxes: BTreeSet<(OfficeId, Priority)>,
}

impl Footprint {
    /// Where whole spares give way, that keeps the outbox itself within `limit`.
    pub fn excess(&self, limit: u64, spares_give_way: bool, limit_of: impl Fn(Account) -> u64) -> Excess {
        let mut accounts = if !spares_give_way && self.accounts.values().sum::<u64>() > limit {
            AccountMask::ALL
        } else {
            AccountMask::default()
        };
        let past_limit = self.accounts.iter().filter(|(account, bytes)| **bytes > limit_of(**account));
        past_limit.for_each(|(account, _)| accounts.add(*account));
        let mailboxes = self.copies.iter().filter(|(_, bytes)| **bytes > limit / 8).map(|(line, _)| *line).collect();
        Excess { accounts, mailboxes }
    }
}

/// The name of the token that a message was sent under. The default is the office's own, or one that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author(pub u64);

/// Who pays for a draft.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Payer {
    pub account: Account,
    /// The most that the account may take. `None` is half of the outbox.
    pub limit_bytes: Option<u64>,
    /// The draft has the same body as the one before it, and the two are stored as one.
    pub repeats_body: bool,
}

impl Payer {
    /// For the rest of a letter that had room as a whole, and whose start has been accepted. No limit refuses it.
    pub fn finishing(self) -> Self {
        Self { limit_bytes: Some(u64::MAX), ..self }
    }

    pub(super) fn is_finishing(self) -> bool {
        self.limit_bytes == Some(u64::MAX)
    }
}

/// What a message is counted for, besides its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charge {
    pub account: Account,
    /// If it shares its body: the order of the first message that had that body.
    pub shared_body: Option<u64>,
    pub key_len: u32,
    /// It was a spare and gave way, or it was called off unsent: its content and key are erased, and only its row is kept.
    pub is_released: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub messages: u64,
    pub bytes: u64,
}

impl std::iter::Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self { messages: a.messages + b.messages, bytes: a.bytes + b.bytes })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OutboxUsage {
    accounts: BTreeMap<Account, Amount>,
    /// Each upload's account, the bytes that it is charged, and when it expires.
    uploads: Arc<BTreeMap<UploadId, (Account, u64, Time)>>,
    /// Those bytes, added up.
    staged: BTreeMap<Account, u64>,
    /// How many messages have each shared body. Each commit clones the usage, and few change this.
    sharers: Arc<BTreeMap<u64, u32>>,
    /// The same, for those that have yet to be keyed.
    unkeyed_sharers: Arc<BTreeMap<u64, u32>>,
    unkeyed_copies: u64,
    to_key: u64,
    /// The sealed copies of this office's mail, by mailbox.
    copies: BTreeMap<(OfficeId, Priority), u64>,
    bulletin_keys: u64,
}

impl OutboxUsage {
    /// The rows that the outbox may have, with a limit of so many `messages`. The extra are for those whose content has
    /// been released, so that their fates can still be reported.
    pub fn most_rows(messages: u64) -> u64 {
        messages.saturating_add(1_000_000)
    }

    pub fn of(&self, account: Account) -> Amount {
        let amount = self.accounts.get(&account).copied().unwrap_or_default();
        Amount { bytes: amount.bytes + self.staged.get(&account).unwrap_or(&0), ..amount }
    }

    pub fn bytes(&self) -> u64 {
        self.accounts.values().map(|amount| &amount.bytes).chain(self.staged.values()).sum()
    }

    pub fn footprint(&self) -> Footprint {
        let accounts = self.accounts.keys().chain(self.staged.keys()).map(|it| (*it, self.of(*it).bytes)).collect();
        Footprint { accounts, copies: self.copies.clone() }
    }

    /// The keys of the bulletins that are under way, of which one body can have thousands.
    pub(super) fn bulletin_keys(&self) -> u64 {
        self.bulletin_keys
    }

    fn book_transit(&mut self, message: &Outgoing, change: fn(u64, u64) -> u64) {
        if message.charge.shared_body.is_some() && !message.is_spare() {
            self.bulletin_keys = change(self.bulletin_keys, message.charge.key_len.into());
        }
        if matches!(message.carriage, Carriage::CopyOf(..)) {
            let line = (message.id.to, message.stream.priority());
            let bytes = change(self.copies.remove(&line).unwrap_or(0), message.body_len.into());
            self.copies.extend((bytes > 0).then_some((line, bytes)));
        }
    }

    /// `None` for one that has gone.
    pub fn set_upload(&mut self, id: UploadId, upload: Option<&Upload>) {
        let uploads = Arc::make_mut(&mut self.uploads);
        if let Some((account, bytes, _)) = uploads.remove(&id) {
            self.staged.entry(account).and_modify(|staged| *staged -= bytes);
        }
        if let Some(upload) = upload {
            uploads.insert(id, (upload.payer.account, upload.charge(), upload.expires_at));
            *self.staged.entry(upload.payer.account).or_default() += upload.charge();
        }
        self.staged.retain(|_, bytes| *bytes > 0);
    }

    pub(super) fn uploads(&self) -> u64 {
        self.uploads.len() as u64
    }

    pub(super) fn open_uploads_of(&self, account: Account) -> usize {
        self.uploads.values().filter(|(of, bytes, _)| *of == account && *bytes > 0).count()
    }

    pub(super) fn uploads_expired_by(&self, now: Time) -> Vec<UploadId> {
        self.uploads.iter().filter(|(_, (.., expires_at))| *expires_at <= now).map(|(id, _)| *id).collect()
    }

    pub fn messages(&self) -> u64 {
        self.accounts.values().map(|amount| amount.messages).sum()
    }

    /// The bytes of this office's own parcels that have yet to be keyed.
    pub fn unkeyed_copies(&self) -> u64 {
        self.unkeyed_copies
    }

    /// The bytes of accepted mail that has no key yet. Disk is set aside for those, so that it can leave while all spares stay.
    pub fn to_key(&self) -> u64 {
        self.to_key
    }

    /// A row whose content has been released counts for nothing.
    pub fn add(&mut self, message: &Outgoing) {
        if message.charge.is_released {
            return;
        }
        self.book_transit(message, u64::saturating_add);
        self.unkeyed_copies += unkeyed_copy_len(message);
        self.to_key += self.count_to_key(message, |sharers| *sharers += 1);
        let bytes = self.bytes_of(message, |sharers| *sharers += 1);
        let amount = self.accounts.entry(account_of(message)).or_default();
        *amount = Amount { messages: amount.messages + 1, bytes: amount.bytes + bytes };
    }

    /// `message` is as it was when it was added.
    pub(super) fn remove(&mut self, message: &Outgoing) {
        if message.charge.is_released {
            return;
        }
        self.book_transit(message, u64::saturating_sub);
        self.unkeyed_copies -= unkeyed_copy_len(message);
        self.to_key -= self.count_to_key(message, |sharers| *sharers -= 1);
        let (account, bytes) = (account_of(message), self.bytes_of(message, |sharers| *sharers -= 1));
        let before = self.accounts.remove(&account).unwrap_or_default();
        if before.messages > 1 {
            self.accounts.insert(account, Amount { messages: before.messages - 1, bytes: before.bytes - bytes });
        }
    }

    /// The disk that comes or goes with `message`. A shared body comes with its first sharer and goes with its last.
    fn bytes_of(&mut self, message: &Outgoing, count: impl FnOnce(&mut u32)) -> u64 {
        let Charge { shared_body, key_len, .. } = message.charge;
        let brings_body = shared_body.is_none_or(|body| is_first_or_last(&mut self.sharers, body, count));
        u64::from(key_len) + if brings_body { message.body_len.into() } else { 0 }
    }

    /// A parcel's key goes as soon as the parcel has arrived. A bulletin keeps room for one key, and its others take what is
    /// free, as earlier ones are collected. No piece of a file is collected before all have keys.
    fn count_to_key(&mut self, message: &Outgoing, count: impl FnOnce(&mut u32)) -> u64 {
        let awaits_key = !message.keyed && !message.is_spare() && !message.stream.is_of_parcels();
        let one_key_for = message.charge.shared_body.filter(|_| message.piece.is_none());
        let counts =
            awaits_key && one_key_for.is_none_or(|body| is_first_or_last(&mut self.unkeyed_sharers, body, count));
        if counts { to_key(message.body_len as usize) } else { 0 }
    }
}

/// Counts one of a body's sharers in or out.
fn is_first_or_last(sharers: &mut Arc<BTreeMap<u64, u32>>, body: u64, count: impl FnOnce(&mut u32)) -> bool {
    let all = Arc::make_mut(sharers);
    let before = all.remove(&body).unwrap_or(0);
    let mut after = before;
    count(&mut after);
    all.extend((after > 0).then_some((body, after)));
    before.min(after) == 0
}

/// What a message adds to [`OutboxUsage::to_key`]. However short it is, its key takes a block. A key's parity does not
/// shrink with the key, so it counts twice.
pub fn to_key(body_len: usize) -> u64 {
    body_len.max(8192) as u64 + 2 * super::PARITY_BYTES
}

/// What is known of how large keys will be.
#[derive(Clone, Copy, Debug, Default)]
pub struct KeySize {
    /// In the roster.
    pub relays: usize,
    /// Against its message, in a plan on the links that are up. Zero if they allow none.
    pub percent_now: u64,
}

impl KeySize {
    /// The disk that is set aside for the keys of so many bytes.
    pub fn room_for(self, bytes: u64) -> u64 {
        bytes * self.percent_now.max(if self.relays >= 120 { 60 } else { 280 }) / 100
    }
}

fn unkeyed_copy_len(message: &Outgoing) -> u64 {
    let is_own_parcel = message.stream.is_of_parcels() && account_of(message) != Account::MAILBOX;
    if is_own_parcel && !message.keyed { message.body_len.into() } else { 0 }
}

pub(super) fn account_of(message: &Outgoing) -> Account {
    if message.carriage.held_for().is_some() { Account::MAILBOX } else { message.charge.account }
}
