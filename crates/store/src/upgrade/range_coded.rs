//! Reads format 2's blocks of settled messages. They depend on every number here, so none may change.

use super::released;
use crate::history::{self, Settled};
use crate::tables::rows::{LedgerRow, SentRow};
use constriction::stream::Decode;
use constriction::stream::model::{DecoderModel, EntropyModel};
use constriction::stream::queue::DefaultRangeDecoder;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use splitmesh_flow::{Exposure, Lane, Ledger, OperatorId, Slot};
use splitmesh_protocol::store::Progress;
use splitmesh_protocol::{Incarnation, MessageId, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Priority, Shape};
use std::num::NonZeroU32;

#[derive(Deserialize)]
pub struct Block {
    span: u64,
    /// Each operator's slots, by rising id.
    fleet: Vec<(OperatorId, u16)>,
    /// Sender, incarnation, progress and codec.
    kinds: Vec<(OfficeId, Incarnation, Progress, u8)>,
    /// One for each coded message.
    sharings: Vec<Incarnation>,
    #[serde(with = "serde_bytes")]
    heads: Vec<u8>,
    #[serde(with = "serde_bytes")]
    lanes: Vec<u8>,
    uncoded: Vec<(released::SentRow, Option<LedgerRow>)>,
}

impl Block {
    /// `None` if it makes no sense.
    pub fn repack(self) -> Option<history::Block> {
        let (mut heads, mut lanes) = (Heads::new(&self.heads), Lanes::new(&self.lanes, &self.fleet));
        let slots_of = |operator| self.fleet.iter().find(|listed| listed.0 == operator).map_or(0, |listed| listed.1);
        let mut messages = Vec::new();
        for &sharing in &self.sharings {
            let counts = heads.next(self.fleet.len())?;
            let (row, shape) = heads.row(&self, &counts)?;
            let first_wave = heads.last[Field::FirstWave as usize] as u16;
            let ledger = Ledger::propose(shape.z, shape.k, first_wave, lanes.next(shape.n, counts)?, slots_of);
            messages.push(Settled { ledgers: vec![LedgerRow { id: row.id, sharing, shape, ledger }], row });
        }
        messages.extend(
            self.uncoded
                .into_iter()
                .map(|(row, ledger)| Settled { row: row.settled(), ledgers: Vec::from_iter(ledger) }),
        );
        messages.sort_by_key(|message| message.row.order);
        Some(history::Block::pack(self.span, &messages))
    }
}

/// Each is its distance from a guess, with odds of its own.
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

/// The messages without their lanes.
struct Heads {
    from: Decoder,
    odds: Vec<Odds>,
    /// Each field's latest value.
    last: [u64; Field::ShareLen as usize + 1],
    last_seq: FxHashMap<u64, u64>,
}

impl Heads {
    fn new(bytes: &[u8]) -> Self {
        let last = [0; _];
        let odds = vec![Odds::even(NUMBER_SYMBOLS); last.len()];
        Self { from: Decoder::new(bytes), odds, last, last_seq: FxHashMap::default() }
    }

    /// Reads one message's fields, and gives how many of its lanes each operator is on.
    fn next(&mut self, operators: usize) -> Option<Vec<u32>> {
        let before = self.last;
        let last = |field: Field| before[field as usize];
        let mut next = |field: Field, guess: u64| {
            let folded = self.from.number(&mut self.odds[field as usize])?;
            self.last[field as usize] = guess.wrapping_add((folded >> 1) ^ (folded & 1).wrapping_neg());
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
        let z = next(Field::Z, most.wrapping_add(last(Field::Z)).wrapping_sub(last(Field::MostLanes)))?;
        next(Field::WorstCoalition, z)?;
        let first_wave = next(Field::FirstWave, n.saturating_sub(most))?;
        let slack = last(Field::FirstWave).wrapping_sub(last(Field::Z)).wrapping_sub(last(Field::K));
        let k = next(Field::K, first_wave.wrapping_sub(z).wrapping_sub(slack))?;
        let bytes = next(Field::Bytes, 0)?;
        next(Field::ShareLen, bytes / k.max(1))?;
        Some(counts)
    }

    /// The message that was read last.
    fn row(&self, block: &Block, counts: &[u32]) -> Option<(SentRow, Shape)> {
        let value = |field: Field| self.last[field as usize];
        let &(from, incarnation, progress, codec) = block.kinds.get(value(Field::Kind) as usize)?;
        let [n, z, k, worst_coalition] =
            [Field::N, Field::Z, Field::K, Field::WorstCoalition].map(|field| value(field) as u16);
        let seen = block.fleet.iter().zip(counts).map(|(&(operator, _), &count)| (operator, count as u16));
        let row = SentRow {
            is_held: false,
            author: Default::default(),
            piece: None,
            rejection: None,
            times: Default::default(),
            parcels: Vec::new(),
            bytes_arrived: None,
            id: MessageId { from, to: OfficeId(value(Field::Recipient) as u32), incarnation, seq: value(Field::Seq) },
            order: value(Field::Order),
            progress,
            exposure: Some(Exposure { z, k, worst_coalition, by_operator: seen.filter(|each| each.1 > 0).collect() }),
            accepted_at: value(Field::AcceptedAt),
            channel: None,
            priority: Priority::default(),
            bytes: value(Field::Bytes) as u32,
            changed: Time::from_secs(value(Field::SettledAt)),
            content: None,
        };
        Some((row, Shape { codec, n, z, k, share_len: value(Field::ShareLen) as u32 }))
    }
}

const ONE_RELAY: usize = 0;
const TWO_OPERATORS: usize = 2;

struct Lanes<'a> {
    from: Decoder,
    fleet: &'a [(OperatorId, u16)],
    forms: Odds,
    slots: Vec<Odds>,
    /// The slots of the current ledger, which cannot come twice, with the weights that they had.
    taken: Vec<(usize, usize, u32)>,
}

impl<'a> Lanes<'a> {
    fn new(bytes: &[u8], fleet: &'a [(OperatorId, u16)]) -> Self {
        let slots = fleet.iter().map(|&(_, slots)| Odds::even(slots.into())).collect();
        Self { from: Decoder::new(bytes), fleet, forms: Odds::even(3), slots, taken: Vec::new() }
    }

    fn next(&mut self, n: u16, counts: Vec<u32>) -> Option<Vec<Lane>> {
        let mut left = Odds::new(counts);
        let lanes = (0..n).map(|_| self.lane(&mut left)).collect();
        for (operator, index, weight) in self.taken.drain(..) {
            self.slots[operator].set(index, weight + 2);
        }
        lanes
    }

    fn lane(&mut self, left: &mut Odds) -> Option<Lane> {
        let mut read_operator = |from: &mut Decoder| {
            let operator = from.symbol(left)?;
            left.set(operator, left.weights[operator] - 1);
            Some(operator)
        };
        let form = self.from.learn(&mut self.forms)?;
        let mut operator = read_operator(&mut self.from)?;
        let first = self.slot(operator)?;
        if form == TWO_OPERATORS {
            operator = read_operator(&mut self.from)?;
        }
        let second = if form == ONE_RELAY { None } else { Some(self.slot(operator)?) };
        Some(Lane { first, second })
    }

    fn slot(&mut self, operator: usize) -> Option<Slot> {
        let index = self.from.symbol(&self.slots[operator])?;
        self.taken.push((operator, index, self.slots[operator].weights[index]));
        self.slots[operator].set(index, 0);
        Some(Slot { operator: self.fleet[operator].0, index: index as u16 })
    }
}

const PRECISION: usize = 24;
/// Numbers below this are a symbol each. Larger ones are a symbol for their length, and then their bits.
const SMALL: u32 = 8;
const NUMBER_SYMBOLS: usize = (SMALL + u64::BITS - SMALL.ilog2()) as usize;
const BITS_AT_ONCE: u32 = 16;

struct Decoder(DefaultRangeDecoder);

impl Decoder {
    fn new(bytes: &[u8]) -> Self {
        let words: Vec<u32> = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        let Ok(decoder) = DefaultRangeDecoder::from_compressed(words);
        Self(decoder)
    }

    fn symbol(&mut self, odds: &Odds) -> Option<usize> {
        if odds.total == 0 { None } else { self.0.decode_symbol(odds).ok() }
    }

    /// Reads a symbol, and makes it likelier.
    fn learn(&mut self, odds: &mut Odds) -> Option<usize> {
        self.symbol(odds).inspect(|&symbol| odds.set(symbol, odds.weights[symbol] + 16))
    }

    fn number(&mut self, odds: &mut Odds) -> Option<u64> {
        let symbol = self.learn(odds)? as u32;
        let Some(doublings) = symbol.checked_sub(SMALL) else { return Some(symbol.into()) };
        let highest = doublings + SMALL.ilog2();
        (0..highest).step_by(BITS_AT_ONCE as usize).try_fold(1 << highest, |number: u64, start| {
            let bits = self.0.decode_symbol(Bits(BITS_AT_ONCE.min(highest - start))).ok()?;
            Some(number | u64::from(bits) << start)
        })
    }
}

/// Each symbol is as likely as its weight.
#[derive(Clone)]
struct Odds {
    weights: Vec<u32>,
    total: u32,
}

impl Odds {
    fn new(weights: Vec<u32>) -> Self {
        Self { total: weights.iter().sum(), weights }
    }

    fn even(symbols: usize) -> Self {
        Self::new(vec![1; symbols])
    }

    fn set(&mut self, symbol: usize, weight: u32) {
        self.total = self.total - self.weights[symbol] + weight;
        self.weights[symbol] = weight;
    }

    fn interval(&self, symbol: usize, below: u32) -> Option<(u32, NonZeroU32)> {
        let scaled = |sum: u32| (u64::from(sum) << PRECISION).checked_div(self.total.into()).map(|at| at as u32);
        let start = scaled(below)?;
        Some((start, NonZeroU32::new(scaled(below + self.weights[symbol])? - start)?))
    }
}

impl EntropyModel<PRECISION> for Odds {
    type Symbol = usize;
    type Probability = u32;
}

impl DecoderModel<PRECISION> for Odds {
    fn quantile_function(&self, quantile: u32) -> (usize, u32, NonZeroU32) {
        let wanted = (((u64::from(quantile) + 1) * u64::from(self.total) - 1) >> PRECISION) as u32;
        let (mut symbol, mut below) = (0, 0);
        while below + self.weights[symbol] <= wanted {
            below += self.weights[symbol];
            symbol += 1;
        }
        let (start, len) = self.interval(symbol, below).expect("the symbol found has a weight");
        (symbol, start, len)
    }
}

/// This many bits, all values alike.
struct Bits(u32);

impl EntropyModel<PRECISION> for Bits {
    type Symbol = u32;
    type Probability = u32;
}

impl DecoderModel<PRECISION> for Bits {
    fn quantile_function(&self, quantile: u32) -> (u32, u32, NonZeroU32) {
        let shift = PRECISION as u32 - self.0;
        (quantile >> shift, quantile >> shift << shift, NonZeroU32::new(1 << shift).expect("a power of two"))
    }
}
