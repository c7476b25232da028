//! Key shares that are sent ahead of their messages.
//!
//! No frame is believed about the stock that it spends. The seed is rebuilt from the frames that left, the mask is made
//! afresh, and the result is compared with the shares of the key that was stored.

use super::Checker;
use super::secrecy::SharingId;
use crate::check::Promise;
use crate::record::RelayRef;
use crate::sim::events::{Nanos, SECOND};
use rustc_hash::{FxHashMap, FxHashSet};
use splitmesh_flow::{Ledger, OperatorId, Rules, Slot};
use splitmesh_protocol::store::{Content, Keying};
use splitmesh_protocol::wire::{Spend, StockHeader};
use splitmesh_protocol::{Incarnation, MessageId, Ranges};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Seed, SeedShare};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const LIFE: Nanos = 3_600 * SECOND;
/// So many random bytes do not repeat by chance.
const UNIQUE_BYTES: usize = 8;

/// One frame of stock.
struct Row {
    bytes: Vec<u8>,
    seed_share: SeedShare,
    lane: Vec<Slot>,
    seen_by: Vec<RelayRef>,
}

struct Batch {
    header: StockHeader,
    rows: BTreeMap<u16, Row>,
    spent: Ranges,
    begun_at: Nanos,
    recipient_starts: u32,
}

impl Batch {
    /// The most shares of its seed that one owner and the spies and jammers can pool.
    fn worst_coalition(&self, rules: &Rules) -> usize {
        let (mut by_owner, mut by_slot) = (BTreeMap::<OperatorId, usize>::new(), BTreeMap::<Slot, usize>::new());
        for Row { lane, .. } in self.rows.values() {
            let owners: BTreeSet<_> = lane.iter().map(|slot| rules.operators[&slot.operator].owner).collect();
            owners.into_iter().for_each(|owner| *by_owner.entry(owner).or_default() += 1);
            lane.iter().for_each(|slot| *by_slot.entry(*slot).or_default() += 1);
        }
        let by_relays = by_slot.into_values().max().unwrap_or(0) * rules.policy.coalition_relays();
        (by_owner.into_values().max().unwrap_or(0) + by_relays).min(self.rows.len())
    }

    /// A few bytes of one row from `column` on, as they left and under the mask.
    fn sample(&self, row: u16, column: u64, spend: &Spend) -> Option<[Vec<u8>; 2]> {
        let shares = self.rows.iter().map(|(index, row)| (*index, row.seed_share));
        let seed = Seed::join(&shares.take(usize::from(self.header.z) + 1).collect::<Vec<_>>()).ok()?;
        let rest = self.rows.get(&row)?.bytes.get((column - self.header.start) as usize..)?;
        let bare = &rest[..rest.len().min(UNIQUE_BYTES).min(spend.columns.into())];
        let bytes = bare.repeat(usize::from(row) + 1);
        let batch = splitmesh_sharing::Batch { start: column, width: bare.len(), bytes, seed };
        let stock = splitmesh_sharing::Stock::cut([&batch], column..batch.end(), vec![row])?;
        Some([bare.to_vec(), stock.masked(&spend.nonce).pop()?])
    }
}

/// A sharing at its keying, until a frame says which stock it spent.
struct Keyed {
    ledger: Arc<Ledger>,
    /// How its first `z` shares begin.
    heads: Vec<[u8; UNIQUE_BYTES]>,
    at: Nanos,
    recipient_starts_met: u32,
}

/// All that one office has ever sent.
#[derive(Default)]
pub struct Stock {
    /// By recipient, the sender's incarnation and first column.
    batches: BTreeMap<(OfficeId, Incarnation, u64), Batch>,
    /// Every run of `UNIQUE_BYTES` in any row.
    runs: FxHashSet<[u8; UNIQUE_BYTES]>,
    keyed: FxHashMap<SharingId, Keyed>,
    /// What the first frame of each sharing named.
    named: FxHashMap<SharingId, Spend>,
}

impl Checker {
    pub(super) fn stock_sent(
        &mut self,
        [from, to]: [OfficeId; 2],
        header: StockHeader,
        (lane, rules): (&[Slot], &Rules),
        bytes: Vec<u8>,
    ) {
        self.count(if bytes.is_empty() { "share of a seed sent alone" } else { "row of stock sent" });
        let seen_by = lane.iter().filter_map(|slot| self.relays_in_slots.get(slot).copied()).collect();
        let (begun_at, recipient_starts) = (self.now, self.offices[to.0 as usize].starts);
        let stock = self.stock.entry(from).or_default();
        let new = || Batch { header, rows: BTreeMap::new(), spent: Ranges::default(), begun_at, recipient_starts };
        let batch = stock.batches.entry((to, header.incarnation, header.start)).or_insert_with(new);
        let has_new_bytes = bytes.array_windows().all(|run| stock.runs.insert(*run));
        let row = Row { bytes, seed_share: header.seed_share, lane: lane.to_vec(), seen_by };
        let is_new = batch.rows.insert(header.row, row).is_none() && has_new_bytes;
        if batch.worst_coalition(rules) > header.z.into() {
            self.breach(Promise::Secrecy, format_args!("a coalition can rebuild a seed of office {}", from.0));
        }
        if !is_new {
            self.breach(Promise::Secrecy, format_args!("office {} sent the same stock twice", from.0));
        }
    }

    pub(super) fn note_first_shares(&mut self, id: MessageId, keying: &Keying, content: &Content) {
        let (at, recipient_starts_met) = (self.now, self.last_start_met(id));
        let Some(stock) = self.stock.get_mut(&id.from) else { return };
        if let Ok(shares) = splitmesh_sharing::split(&keying.shape, &keying.key, &content.envelope, &content.body) {
            let heads = (0..keying.shape.z).filter_map(|index| shares.get(index).first_chunk().copied()).collect();
            let keyed = Keyed { ledger: keying.ledger.clone(), heads, at, recipient_starts_met };
            stock.keyed.insert(SharingId::of(id, keying), keyed);
            // Whether or not a frame ever says so.
            let is_bare = |share: &[u8]| share.array_windows().take(UNIQUE_BYTES).any(|run| stock.runs.contains(run));
            if let Some(index) = (0..keying.shape.n).find(|index| is_bare(shares.get(*index))) {
                self.breach(Promise::Secrecy, format_args!("share {index} of {id} begins with stock without a mask"));
            }
        }
    }

    /// `spend` is one message's part of its train's.
    pub(super) fn stock_spent(&mut self, id: SharingId, spend: Spend) {
        let Some(stock) = self.stock.get_mut(&id.message.from).filter(|_| spend.columns > 0) else { return };
        if stock.named.insert(id, spend).is_some_and(|first| first != spend) {
            return self.breach(Promise::Secrecy, format_args!("the frames of {id} name different stock"));
        }
        let Some(keyed) = stock.keyed.remove(&id) else { return };
        let (mut faults, mut sightings, mut column) = (BTreeSet::new(), Vec::new(), spend.start);
        while column < spend.range().end {
            let [first, last] = [0, column].map(|column| (id.message.to, id.keyed_by, column));
            let end_of = |batch: &Batch| spend.range().end.min(batch.header.start + u64::from(batch.header.columns));
            let Some((_, batch)) = stock.batches.range_mut(first..=last).next_back().filter(|it| end_of(it.1) > column)
            else {
                faults.insert("that was never sent to its recipient by its incarnation");
                break;
            };
            let columns = column..end_of(batch);
            faults.extend(batch.spent.within(columns.clone()).next().map(|_| "that has served before"));
            faults.extend(
                (batch.recipient_starts < keyed.recipient_starts_met).then_some("from before its recipient restarted"),
            );
            faults.extend((keyed.at > batch.begun_at + LIFE).then_some("that is over an hour old"));
            for (index, row) in (0..).zip(spend.rows()) {
                faults.extend(fault_in_row(batch, (index, row), &keyed, Some(&spend).filter(|it| it.start == column)));
                sightings.extend(batch.rows.get(&row).into_iter().flat_map(|it| &it.seen_by).map(|it| (*it, index)));
            }
            column = columns.end;
            batch.spent.insert(columns);
        }
        self.count("message keyed with stock");
        sightings.into_iter().for_each(|(relay, index)| self.record_sighting(id, relay, index));
        faults.into_iter().for_each(|fault| self.breach(Promise::Secrecy, format_args!("{id} spends stock {fault}")));
    }
}

/// `begins` is given for the batch that the share begins in.
fn fault_in_row(
    batch: &Batch,
    (index, row): (u16, u16),
    keyed: &Keyed,
    begins: Option<&Spend>,
) -> Option<&'static str> {
    let Some(Row { lane, .. }) = batch.rows.get(&row) else { return Some("that never left") };
    if lane.iter().any(|slot| keyed.ledger.share_at(*slot) != Some(index)) {
        return Some("that went to a slot off its ledger");
    }
    let spend = begins?;
    match (batch.sample(row, spend.start, spend), keyed.heads.get(usize::from(index))) {
        (Some([bare, _]), Some(head)) if bare == head => Some("without a mask"),
        (Some([_, masked]), Some(head)) if head.starts_with(&masked) => None,
        _ => Some("that its stored key does not begin with"),
    }
}
