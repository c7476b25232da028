//! Settled messages packed together, with nothing lost that the API shows.
//!
//! All but the lanes is in `heads`, so that finding and listing messages need not decode those.

use super::coder::{Decoder, Encoder, Odds};
use super::lanes::{self, Fleet, LaneModel};
use crate::store::rows::{LedgerRow, SentRow};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Exposure, Ledger, MAX_SHARES, OperatorId};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Priority, Shape};
use std::collections::BTreeMap;

/// What is kept of a settled message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settled {
    pub row: SentRow,
    pub ledger: Option<LedgerRow>,
}

impl Settled {
    /// Leaves out what only the outbox needed, and rounds the time of settling up to a second.
    pub fn new(row: SentRow, ledger: Option<LedgerRow>) -> Self {
        let changed = Time::from_secs(row.changed.as_secs() + u64::from(row.changed.subsec_nanos() > 0));
        Self { row: SentRow { changed, content: None, ..row }, ledger }
    }
}

/// Format 2 had the same blocks, with other types for `K` and `S`.
#[derive(Serialize, Deserialize)]
pub struct Block<K = Kind, S = Settled> {
    pub span: u64,
    fleet: Vec<(OperatorId, u16)>,
    kinds: Vec<K>,
    /// One for each coded message. They are random, so coding would gain nothing.
    sharings: Vec<Incarnation>,
    #[serde(with = "serde_bytes")]
    heads: Vec<u8>,
    #[serde(with = "serde_bytes")]
    lanes: Vec<u8>,
    /// Those that were never keyed, have lost their ledger, or saw another fleet.
    uncoded: Vec<S>,
}

impl<K, S> Block<K, S> {
    pub fn convert(self, kind: impl Fn(K) -> Kind, settled: impl Fn(S) -> Settled) -> Block {
        let Self { span, fleet, kinds, sharings, heads, lanes, uncoded } = self;
        let (kinds, uncoded) = (kinds.into_iter().map(kind).collect(), uncoded.into_iter().map(settled).collect());
        Block { span, fleet, kinds, sharings, heads, lanes, uncoded }
    }
}

/// What many messages of a block have in common.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Kind {
    pub from: OfficeId,
    pub incarnation: Incarnation,
    pub progress: Progress,
    pub codec: u8,
    pub channel: Option<String>,
    pub priority: Priority,
}

/// A coded message without its lanes.
struct Head {
    row: SentRow,
    shape: Shape,
    first_wave: u16,
    /// Lanes for each operator of the fleet.
    counts: Vec<u32>,
}

impl Block {
    /// `messages` are in order.
    pub fn pack(span: u64, messages: &[Settled]) -> Self {
        let ledgers = messages.iter().filter_map(|message| message.ledger.as_ref());
        let fleet: BTreeMap<_, _> = ledgers.flat_map(|stored| stored.ledger.slot_counts()).copied().collect();
        let fleet: Vec<_> = fleet.into_iter().collect();
        let (mut kinds, mut sharings, mut uncoded) = (Vec::new(), Vec::new(), Vec::new());
        let (mut heads, mut head_model) = (Encoder::default(), HeadModel::new());
        let (mut lanes, mut lane_model) = (Encoder::default(), LaneModel::new(&fleet));
        for message in messages {
            let Some((head, stored)) = Head::of(message, &fleet) else {
                uncoded.push(message.clone());
                continue;
            };
            let MessageId { from, incarnation, .. } = head.row.id;
            let SentRow { progress, priority, ref channel, .. } = head.row;
            let kind =
                Kind { from, incarnation, progress, codec: head.shape.codec, channel: channel.clone(), priority };
            let place = kinds.iter().position(|known| *known == kind).unwrap_or(kinds.len());
            kinds.extend((place == kinds.len()).then_some(kind));
            head_model.write(&mut heads, &head, place);
            lane_model.write(&mut lanes, stored.ledger.lanes(), head.counts);
            sharings.push(stored.sharing);
        }
        Self { span, fleet, kinds, sharings, heads: heads.finish(), lanes: lanes.finish(), uncoded }
    }

    /// In order.
    pub fn rows(&self) -> Option<Vec<SentRow>> {
        let mut rows: Vec<_> = self.heads()?.into_iter().map(|head| head.row).collect();
        rows.extend(self.uncoded.iter().map(|message| message.row.clone()));
        rows.sort_by_key(|row| row.order);
        Some(rows)
    }

    /// In order.
    pub fn unpack(&self) -> Option<Vec<Settled>> {
        let (mut from, mut model) = (Decoder::new(&self.lanes), LaneModel::new(&self.fleet));
        let slots_of = |operator| lanes::place(&self.fleet, operator).map_or(0, |place| self.fleet[place].1);
        let mut messages = self.uncoded.clone();
        for (Head { row, shape, first_wave, counts }, &sharing) in self.heads()?.into_iter().zip(&self.sharings) {
            let lanes = model.read(&mut from, shape.n, counts)?;
            let ledger = Ledger::propose(shape.z, shape.k, first_wave, lanes, slots_of);
            messages.push(Settled { ledger: Some(LedgerRow { id: row.id, sharing, shape, ledger }), row });
        }
        messages.sort_by_key(|message| message.row.order);
        Some(messages)
    }

    fn heads(&self) -> Option<Vec<Head>> {
        let (mut from, mut model) = (Decoder::new(&self.heads), HeadModel::new());
        self.sharings.iter().map(|_| model.read(&mut from, self)).collect()
    }
}

impl Head {
    /// `None` unless all that the coding leaves out follows from the rest.
    fn of<'a>(message: &'a Settled, fleet: &Fleet) -> Option<(Self, &'a LedgerRow)> {
        let (stored, exposure) = (message.ledger.as_ref()?, message.row.exposure.as_ref()?);
        let LedgerRow { id, shape, ledger, .. } = stored;
        let counts = lanes::count(fleet, ledger.lanes())?;
        let used = fleet.iter().zip(&counts).filter(|&(_, &count)| count > 0).map(|(operator, _)| operator);
        let follows = *id == message.row.id
            && ledger.lanes().len() <= MAX_SHARES
            && (shape.n, shape.z, shape.k) == (ledger.n(), ledger.z(), ledger.k())
            && *exposure == exposure_of(*shape, exposure.worst_coalition, fleet, &counts)
            && ledger.slot_counts().iter().eq(used);
        follows.then(|| {
            (Self { row: message.row.clone(), shape: *shape, first_wave: ledger.first_wave(), counts }, stored)
        })
    }
}

fn exposure_of(shape: Shape, worst_coalition: u16, fleet: &Fleet, counts: &[u32]) -> Exposure {
    let by_operator = fleet.iter().zip(counts).map(|(&(operator, _), &count)| (operator, count as u16));
    Exposure { z: shape.z, k: shape.k, worst_coalition, by_operator: by_operator.filter(|each| each.1 > 0).collect() }
}

/// Each field is written as its distance from a guess, with odds of its own.
#[derive(Clone, Copy)]
enum Field {
    Kind,
    Order,
    Recipient,
    Seq,
    Bytes,
    AcceptedAt,
    SettledAt,
    MostLanes,
    Lanes,
    N,
    Z,
    FirstWave,
    K,
    WorstCoalition,
    ShareLen,
}

struct HeadModel {
    odds: Vec<Odds>,
    /// Each field's latest value.
    last: [u64; Field::ShareLen as usize + 1],
    last_seq: FxHashMap<u64, u64>,
}

impl HeadModel {
    fn new() -> Self {
        let last = [0; _];
        Self { odds: vec![Odds::of_numbers(); last.len()], last, last_seq: FxHashMap::default() }
    }

    fn write(&mut self, out: &mut Encoder, head: &Head, kind: usize) {
        let Head { row, shape, counts, .. } = head;
        let mut counts = counts.iter();
        let mut value_of = |field| match field {
            Field::Kind => kind as u64,
            Field::Order => row.order,
            Field::Recipient => row.id.to.0.into(),
            Field::Seq => row.id.seq,
            Field::Bytes => row.bytes().into(),
            Field::AcceptedAt => row.accepted_at,
            Field::SettledAt => row.changed.as_secs(),
            Field::MostLanes => head.counts.iter().max().map_or(0, |&most| most.into()),
            Field::Lanes => counts.next().map_or(0, |&count| count.into()),
            Field::N => shape.n.into(),
            Field::Z => shape.z.into(),
            Field::FirstWave => head.first_wave.into(),
            Field::K => shape.k.into(),
            Field::WorstCoalition => row.exposure.as_ref().map_or(0, |exposure| exposure.worst_coalition.into()),
            Field::ShareLen => shape.share_len.into(),
        };
        self.walk(head.counts.len(), |field, odds, guess| {
            let value = value_of(field);
            let distance = value.wrapping_sub(guess) as i64;
            out.number(odds, ((distance << 1) ^ (distance >> 63)) as u64);
            Some(value)
        });
    }

    fn read(&mut self, from: &mut Decoder, block: &Block) -> Option<Head> {
        let counts = self.walk(block.fleet.len(), |_, odds, guess| {
            let folded = from.number(odds)?;
            Some(guess.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg()))
        })?;
        let value = |field: Field| self.last[field as usize];
        let Kind { from, incarnation, progress, codec, channel, priority } =
            block.kinds.get(value(Field::Kind) as usize)?.clone();
        let [n, z, k, first_wave, worst] =
            [Field::N, Field::Z, Field::K, Field::FirstWave, Field::WorstCoalition].map(|field| value(field) as u16);
        let shape = Shape { codec, n, z, k, share_len: value(Field::ShareLen) as u32 };
        let row = SentRow {
            id: MessageId { from, to: OfficeId(value(Field::Recipient) as u32), incarnation, seq: value(Field::Seq) },
            order: value(Field::Order),
            progress,
            exposure: Some(exposure_of(shape, worst, &block.fleet, &counts)),
            accepted_at: value(Field::AcceptedAt),
            channel,
            priority,
            bytes: value(Field::Bytes) as u32,
            changed: Time::from_secs(value(Field::SettledAt)),
            content: None,
        };
        Some(Head { row, shape, first_wave, counts })
    }

    /// Goes through one head's fields, and gives its counts of lanes. `code` writes or reads each, and gives its value.
    fn walk(
        &mut self,
        operators: usize,
        mut code: impl FnMut(Field, &mut Odds, u64) -> Option<u64>,
    ) -> Option<Vec<u32>> {
        let before = self.last;
        let last = |field: Field| before[field as usize];
        let mut next = |field: Field, guess| {
            self.last[field as usize] = code(field, &mut self.odds[field as usize], guess)?;
            Some(self.last[field as usize])
        };
        for field in [Field::Kind, Field::Order, Field::AcceptedAt, Field::SettledAt] {
            next(field, last(field))?;
        }
        let last_seq = self.last_seq.entry(next(Field::Recipient, last(Field::Recipient))?).or_default();
        *last_seq = next(Field::Seq, *last_seq)?;
        let most = next(Field::MostLanes, last(Field::MostLanes))?;
        let counts = (0..operators).map(|_| Some(next(Field::Lanes, most)? as u32)).collect::<Option<Vec<_>>>()?;
        let n = next(Field::N, counts.iter().map(|&count| u64::from(count)).sum())?;
        // The policy and the slack seldom change, so these keep the distances that they last had.
        let z = next(Field::Z, most.wrapping_add(last(Field::Z)).wrapping_sub(last(Field::MostLanes)))?;
        next(Field::WorstCoalition, z)?;
        let first_wave = next(Field::FirstWave, n.saturating_sub(most))?;
        let slack = last(Field::FirstWave).wrapping_sub(last(Field::Z)).wrapping_sub(last(Field::K));
        let k = next(Field::K, first_wave.wrapping_sub(z).wrapping_sub(slack))?;
        let bytes = next(Field::Bytes, 0)?;
        next(Field::ShareLen, bytes / k.max(1))?;
        Some(counts)
    }
}
