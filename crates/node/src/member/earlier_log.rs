//! The log's entries as versions 0.4 and 0.5 wrote them, for the one member that applies what a kill or a power cut left.
//!
//! Nothing here may change. The types that it borrows may only gain variants at their ends.

mod headroom;

use super::proposal;
use crate::runtime::{self, Precondition};
use bytes::Bytes;
use headroom::Headroom;
use serde::Deserialize;
use splitmesh_flow::{Exposure, Ledger};
use splitmesh_placement::{Manifest, Report};
use splitmesh_protocol::store::{
    self, Content, Draft, EpochState, Era, Floor, KeyReturn, Keying, LeaseKey, Limits, Reason, Verdict, Watermark,
    outline,
};
use splitmesh_protocol::{Incarnation, MessageId, QueueId, Ranges, Readiness, Stream, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Key, Shape};
use splitmesh_store::group_log::Fullness;
use splitmesh_store::{DocumentEdit, Item, Slot};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// Puts each entry in turn into this version's form, from where the store with this `outbox` stands. It gives `None` for
/// one that is not theirs, or that they may have judged otherwise.
pub fn translator(outbox: Option<Fullness>) -> impl FnMut(&[u8]) -> Option<Bytes> {
    let mut headroom = Headroom::new(outbox);
    // Once the log has an entry that cannot be applied, neither version could go on.
    move |entry| translate(entry, &mut headroom).filter(|entry| proposal::Proposal::decode(entry).is_ok())
}

fn translate(entry: &[u8], headroom: &mut Headroom) -> Option<Bytes> {
    let (Manifest { blobs, .. }, rest) = postcard::take_from_bytes(entry).ok()?;
    let manifest = &entry[..entry.len() - rest.len()];
    if rest.is_empty() {
        return Some(Bytes::copy_from_slice(manifest));
    }
    let (Proposal { wall_clock, limits, action, slots }, []) = postcard::take_from_bytes(rest).ok()? else {
        return None;
    };
    headroom.surely_fits(&action, &blobs, limits).then_some(())?;
    let proposal = action.translate().map(|action| {
        proposal::Proposal { wall_clock, limits, action, slots, is_of_earlier_version: true, network_time: None }
            .encode()
    });
    Some([manifest, &proposal.unwrap_or_default()].concat().into())
}

#[derive(Deserialize)]
struct Proposal {
    wall_clock: Time,
    limits: Limits,
    action: Action,
    slots: Vec<Slot>,
}

#[derive(Deserialize)]
enum Action {
    CommandsAtOnce(u32, Vec<Command>),
    Client(Operation, Vec<Precondition>, bool),
    Readiness(Readiness),
    Report(Report),
    Adopt(Vec<Item>),
    CommandsWithoutRoom(u32, Vec<Command>),
    Commands(u32, Vec<Command>),
}

#[derive(Deserialize)]
enum Operation {
    Apply(Box<Command>),
    EditDocuments(Vec<(String, bool)>),
    Note(Vec<DocumentEdit>),
}

#[derive(Deserialize)]
#[allow(dead_code, reason = "what has no use any more must still be read past")]
enum Command {
    AcceptOverSpares(Vec<Draft>),
    CancelAtOnce(MessageId),
    Collect(Vec<MessageId>),
    MarkDamaged(MessageId),
    Start(u64),
    Stop,
    SetEpochState(EpochState),
    SetClock(Time, Option<Time>),
    Expire(Vec<OfficeId>),
    Key(Option<Train>, Exposure),
    WithdrawAtOnce(QueueId, Ranges, Reason),
    SettleAtOnce(QueueId, Ranges, Verdict),
    SetContact(OfficeId, store::earlier::Contact),
    Deliver(MessageId, #[serde(with = "outline::content")] Content, bool, u64, Era),
    Heal(MessageId, #[serde(with = "outline::content")] Content),
    Skip(QueueId, u64),
    ForgetCursor(QueueId),
    Deposit(OfficeId, Vec<(Draft, Option<(QueueId, u64)>)>),
    Recall(QueueId, Ranges),
    TakeParcel(Parcel, u64, Era, Handling),
    Lease(Vec<(LeaseKey, Option<u64>, Option<Lease>)>),
    Release(Vec<MessageId>, bool),
    SetWatermark(OfficeId, Option<Floor>, BTreeMap<Incarnation, u64>),
    PassParcel(OfficeId, Parcel, #[serde(with = "outline::content")] Content),
    TellCarrier(OfficeId, OfficeId, ParcelWord),
    StepClock(Time, u64),
    Accept(Vec<Draft>),
    MarkSound(MessageId),
    WriteOff(QueueId, Range<u64>),
    AcceptPieces(Vec<Draft>, (u64, u64)),
    HandOnReceipt(OfficeId, OwedReceipt),
    Cancel(MessageId),
    SetUnsignedUntil(Time),
    SetKeyReturn(KeyReturn),
    Withdraw(QueueId, Ranges, Reason),
    Settle(QueueId, Ranges, Verdict),
}

type Train = (Ledger, Vec<(MessageId, Incarnation, Shape)>);
type Lease = (u64, Incarnation, Option<Time>, Option<String>, u16, u64, u64, Vec<(u64, u32)>);
type OwedReceipt = (OfficeId, Vec<((Stream, Incarnation), u64)>, Vec<(Stream, u32)>, Option<Incarnation>);

#[derive(Clone, Copy, Deserialize)]
struct Parcel {
    id: MessageId,
    order: u64,
    stream: Stream,
    position: u64,
    body_len: u32,
    received_at_ms: Option<u64>,
    stored_by: Incarnation,
    sender_key: u64,
    in_doubt: bool,
    damaged: bool,
}

#[derive(Deserialize)]
#[allow(dead_code, reason = "it is only read past")]
enum ParcelWord {
    Opened(Parcel),
    Waits(Stream),
    HasRoom,
}

#[derive(Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it lasts only until it is translated")]
enum Handling {
    Opened,
    HandOver(OfficeId, #[serde(with = "outline::content")] Content),
    Refuse,
    Forward(Box<Draft>, u64),
}

impl Action {
    fn translate(self) -> Option<proposal::Action> {
        use proposal::Action as New;
        let all = |commands: Vec<Command>| {
            commands.into_iter().flat_map(Command::split).filter_map(Command::translate).collect()
        };
        Some(match self {
            Self::CommandsAtOnce(map_version, commands) | Self::Commands(map_version, commands) => {
                New::Commands { map_version, commands: all(commands) }
            }
            Self::CommandsWithoutRoom(map_version, commands) => {
                New::CommandsWithoutRoom { map_version, commands: all(commands) }
            }
            Self::Client(operation, provided, has_room) => {
                let operation = match operation {
                    Operation::Apply(command) => runtime::Operation::Apply(command.translate()?.into()),
                    Operation::EditDocuments(names) => runtime::Operation::EditDocuments(
                        names.into_iter().map(|(name, is_put)| (name, is_put.then(Vec::new))).collect(),
                    ),
                    Operation::Note(edits) => runtime::Operation::Note(edits),
                };
                New::Client { operation, provided, has_room }
            }
            Self::Readiness(readiness) => New::Readiness(readiness),
            Self::Report(report) => New::Report(report),
            Self::Adopt(items) => New::Adopt(items),
        })
    }
}

impl Command {
    /// One command of 0.4 did the work of two.
    fn split(self) -> Vec<Self> {
        let Self::TakeParcel(parcel, rank, era, Handling::HandOver(from, content)) = self else { return vec![self] };
        vec![Self::PassParcel(from, parcel, content), Self::TakeParcel(parcel, rank, era, Handling::Opened)]
    }

    /// `None` if it would have ended with its incarnation, or only spoke to a running office. None of those has content.
    fn translate(self) -> Option<store::Command> {
        use store::Command as New;
        Some(match self {
            Self::Accept(drafts) | Self::AcceptPieces(drafts, _) => New::Accept(drafts),
            Self::AcceptOverSpares(drafts) => New::AcceptOverSpares(drafts),
            Self::Cancel(id) | Self::CancelAtOnce(id) => New::Cancel(id),
            Self::Collect(ids) => New::Collect(ids),
            Self::MarkDamaged(id) => New::MarkDamaged(id),
            Self::MarkSound(id) => New::MarkSound(id),
            Self::SetEpochState(state) => New::SetEpochState(state),
            Self::Expire(revoked) => New::Expire { revoked, stamp: None },
            Self::Key(train, exposure) => New::Key { keyings: train.map(keyings).unwrap_or_default(), exposure },
            Self::Withdraw(queue, positions, reason) | Self::WithdrawAtOnce(queue, positions, reason) => {
                New::Withdraw { queue, positions, reason }
            }
            Self::Settle(queue, positions, verdict) | Self::SettleAtOnce(queue, positions, verdict) => {
                New::Settle { queue, positions, verdict }
            }
            Self::SetContact(peer, contact) => New::SetContact(peer, contact.into()),
            Self::Deliver(id, content, in_doubt, rank, era) => {
                New::Deliver { id, content, in_doubt, is_direct: false, rank, era }
            }
            Self::Heal(id, content) => New::Heal { id, content },
            Self::Skip(queue, position) => New::Skip(queue, position),
            Self::WriteOff(queue, positions) => New::WriteOff(queue, positions),
            Self::ForgetCursor(queue) => New::ForgetCursor(queue),
            Self::SetWatermark(peer, floor, above) => {
                New::SetWatermark(peer, Watermark { floor, above, ..Watermark::default() })
            }
            Self::Deposit(peer, parcels) => New::Deposit(peer, parcels),
            Self::Recall(queue, positions) => New::Recall(queue, positions),
            Self::PassParcel(from, parcel, content) => New::PassParcel { from, parcel: parcel.into(), content },
            Self::TakeParcel(parcel, rank, era, handling) => {
                let handling = match handling {
                    Handling::Opened | Handling::HandOver(..) => store::Handling::Opened,
                    Handling::Refuse => store::Handling::Refuse,
                    Handling::Forward(draft, quota) => store::Handling::ForwardUnlabelled(draft, quota),
                };
                New::TakeParcel { parcel: parcel.into(), rank, era, handling }
            }
            Self::Release(ids, forgets) => New::Release { ids, forgets },
            Self::SetKeyReturn(key_return) => New::SetKeyReturn(key_return),
            Self::Start(_) | Self::Stop | Self::SetClock(..) | Self::StepClock(..) | Self::Lease(_) => return None,
            Self::TellCarrier(..) | Self::HandOnReceipt(..) | Self::SetUnsignedUntil(_) => return None,
        })
    }
}

fn keyings((ledger, each): Train) -> Vec<(MessageId, Keying)> {
    let (ledger, key) = (Arc::new(ledger), Key::from_bytes(Vec::new()));
    let keying = |sharing, shape| Keying {
        sharing,
        rescue: 0,
        patch_key: None,
        shape,
        ledger: ledger.clone(),
        key: key.clone(),
    };
    each.into_iter().map(|(id, sharing, shape)| (id, keying(sharing, shape))).collect()
}

impl From<Parcel> for store::Incoming {
    fn from(parcel: Parcel) -> Self {
        let Parcel { id, order, stream, position, body_len, received_at_ms, stored_by, sender_key, in_doubt, damaged } =
            parcel;
        Self {
            id,
            order,
            stream,
            position,
            body_len,
            received_at_ms,
            stored_by,
            sender_key,
            in_doubt,
            damaged,
            piece: None,
            expanded_len: None,
        }
    }
}
