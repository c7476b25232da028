//! Settled messages packed together, with nothing lost that the API shows.

use crate::Times;
use crate::cipher::encode;
use crate::tables::rows::{LedgerRow, SentRow};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_flow::{Lane, Ledger, OperatorId, Slot};
use splitmesh_protocol::store::Author;
use splitmesh_protocol::{Incarnation, Time};
use splitmesh_sharing::{Piece, Shape};

/// What is kept of a settled message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settled {
    pub row: SentRow,
    /// The first, and then each rescue's.
    pub ledgers: Vec<LedgerRow>,
}

impl Settled {
    /// Leaves out what only the outbox needed, and rounds the time of settling up to a second.
    pub fn new(row: SentRow, ledgers: Vec<LedgerRow>) -> Self {
        let changed = Time::from_secs(row.changed.as_secs() + u64::from(row.changed.subsec_nanos() > 0));
        Self { row: SentRow { changed, content: None, ..row }, ledgers }
    }
}

/// Each column is compressed alone, so that finding and listing messages need only the first.
#[derive(Serialize, Deserialize)]
pub struct Block {
    pub span: u64,
    rows: Compressed,
    keyings: Compressed,
    ledgers: Ledgers,
}

/// A message's author, the piece that it was, the words of its rejection, and its times. Older blocks lack them.
type Extra = (Author, Option<Piece>, Option<String>, Times);

#[derive(Serialize, Deserialize)]
struct Keying {
    sharing: Incarnation,
    shape: Shape,
    /// Otherwise it has the ledger of the keying before it.
    has_next_ledger: bool,
}

/// Its message's place in the block.
type Rescue = (usize, Keying);

impl Block {
    /// `messages` are in order.
    pub fn pack(span: u64, messages: &[Settled]) -> Self {
        let rows: Vec<_> = messages.iter().map(|message| &message.row).collect();
        let mut ledgers = Vec::new();
        let mut keying_of = |at: usize, rescue: usize| {
            let LedgerRow { sharing, shape, ledger, .. } = messages[at].ledgers.get(rescue)?;
            let has_next_ledger = ledgers.last() != Some(&ledger);
            ledgers.extend(has_next_ledger.then_some(ledger));
            Some(Keying { sharing: *sharing, shape: *shape, has_next_ledger })
        };
        let firsts: Vec<_> = (0..messages.len()).map(|at| keying_of(at, 0)).collect();
        let most = messages.iter().map(|message| message.ledgers.len()).max().unwrap_or(0);
        let places = (1..most).flat_map(|rescue| (0..messages.len()).map(move |at| (at, rescue)));
        let rescues: Vec<Rescue> = places.filter_map(|(at, rescue)| Some((at, keying_of(at, rescue)?))).collect();
        let keyings = if rescues.is_empty() { Compressed::new(&firsts) } else { Compressed::of(&(firsts, rescues)) };
        let extra = |row: &&SentRow| (row.author, row.piece, row.rejection.clone(), row.times);
        let extra: Vec<Extra> = rows.iter().map(extra).collect();
        let has_extra = extra.iter().any(|extra| *extra != Extra::default());
        let parcels: Vec<_> = rows.iter().map(|row| &row.parcels).collect();
        let rows = match () {
            _ if parcels.iter().any(|parcels| !parcels.is_empty()) => Compressed::of(&(rows, extra, parcels)),
            _ if has_extra => Compressed::of(&(rows, extra)),
            _ => Compressed::new(&rows),
        };
        Self { span, rows, keyings, ledgers: Ledgers::new(&ledgers) }
    }

    /// In order.
    pub fn rows(&self) -> Option<Vec<SentRow>> {
        let columns = &mut &self.rows.bytes()?[..];
        let mut rows: Vec<SentRow> = next_column(columns)?;
        for (row, extra) in rows.iter_mut().zip(next_column::<Extra>(columns)?) {
            (row.author, row.piece, row.rejection, row.times) = extra;
        }
        rows.iter_mut().zip(next_column(columns)?).for_each(|(row, parcels)| row.parcels = parcels);
        Some(rows)
    }

    /// In order.
    pub fn unpack(&self) -> Option<Vec<Settled>> {
        let (mut ledgers, mut last) = (self.ledgers.open()?.into_iter(), None);
        let columns = &mut &self.keyings.bytes()?[..];
        let (firsts, rescues) = (next_column::<Option<Keying>>(columns)?, next_column::<Rescue>(columns)?);
        let mut messages: Vec<_> = self.rows()?.into_iter().map(|row| Settled { row, ledgers: Vec::new() }).collect();
        let firsts = firsts.into_iter().enumerate().filter_map(|(at, keying)| Some((at, keying?)));
        for (at, Keying { sharing, shape, has_next_ledger }) in firsts.chain(rescues) {
            if has_next_ledger {
                last = ledgers.next();
            }
            let message = messages.get_mut(at)?;
            message.ledgers.push(LedgerRow { id: message.row.id, sharing, shape, ledger: last.clone()? });
        }
        Some(messages)
    }
}

/// One for each train. Their lanes are most of a block, so each part of a lane has a column.
#[derive(Serialize, Deserialize)]
struct Ledgers {
    heads: Compressed,
    operators: Compressed,
    indexes: Compressed,
    second_slots: Compressed,
}

/// `n`, `z`, `k` and the first wave, and each operator's slots.
type Head = ([u16; 4], Vec<(OperatorId, u16)>);

impl Ledgers {
    fn new(ledgers: &[&Ledger]) -> Self {
        let head = |of: &&Ledger| ([of.n(), of.z(), of.k(), of.first_wave()], of.slot_counts().to_vec());
        let lanes = ledgers.iter().flat_map(|ledger| ledger.lanes());
        let (operators, indexes, second_slots): (Vec<_>, Vec<_>, Vec<_>) =
            lanes.map(|lane| (lane.first.operator, lane.first.index, lane.second)).collect();
        Self {
            heads: Compressed::new::<Head>(&ledgers.iter().map(head).collect::<Vec<_>>()),
            operators: Compressed::new(&operators),
            indexes: Compressed::new(&indexes),
            second_slots: Compressed::new(&second_slots),
        }
    }

    fn open(&self) -> Option<Vec<Ledger>> {
        let firsts = self.operators.open()?.into_iter().zip(self.indexes.open()?);
        let mut lanes = firsts
            .zip(self.second_slots.open()?)
            .map(|((operator, index), second)| Lane { first: Slot { operator, index }, second });
        let ledger = |([n, z, k, first_wave], slot_counts): Head| {
            let slots_of = |operator| slot_counts.iter().find(|each| each.0 == operator).map_or(0, |each| each.1);
            Ledger::propose(z, k, first_wave, lanes.by_ref().take(n.into()).collect(), slots_of)
        };
        Some(self.heads.open()?.into_iter().map(ledger).collect())
    }
}

#[derive(Serialize, Deserialize)]
struct Compressed(#[serde(with = "serde_bytes")] Vec<u8>);

impl Compressed {
    fn new<T: Serialize>(column: &[T]) -> Self {
        Self::of(&column)
    }

    fn of(value: &impl Serialize) -> Self {
        Self(zstd::bulk::compress(&encode(value), 1).expect("any bytes can be compressed"))
    }

    fn bytes(&self) -> Option<Vec<u8>> {
        zstd::decode_all(&self.0[..]).ok()
    }

    fn open<T: DeserializeOwned>(&self) -> Option<Vec<T>> {
        postcard::from_bytes(&self.bytes()?).ok()
    }
}

/// Takes one off the front. A block leaves out its last columns if they would say nothing.
fn next_column<T: DeserializeOwned>(columns: &mut &[u8]) -> Option<Vec<T>> {
    if columns.is_empty() {
        return Some(Vec::new());
    }
    let column;
    (column, *columns) = postcard::take_from_bytes(columns).ok()?;
    Some(column)
}
