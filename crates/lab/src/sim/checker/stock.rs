//! Key shares that are sent ahead of their messages.
//!
//! Which message spends which is found from the bytes alone, so nothing that a manifest says is believed.

use super::Checker;
use super::secrecy::SharingId;
use crate::check::Promise;
use crate::record::RelayRef;
use crate::sim::events::{Nanos, SECOND};
use rustc_hash::FxHashMap;
use splitmesh_flow::Slot;
use splitmesh_protocol::store::{Content, Keying};
use splitmesh_protocol::{Incarnation, MessageId, Ranges};
use splitmesh_roster::OfficeId;

const LIFE: Nanos = 3_600 * SECOND;
/// So many random bytes do not repeat by chance.
const UNIQUE_BYTES: usize = 8;

/// The bytes of one stock frame.
struct Row {
    bytes: Vec<u8>,
    spent: Ranges,
    /// Its recipient, and the sender's incarnation.
    owner: (OfficeId, Incarnation),
    seen_by: Vec<(Slot, RelayRef)>,
    sent_at: Nanos,
    recipient_starts: u32,
}

/// All that one office has ever sent.
#[derive(Default)]
pub struct Stock {
    rows: Vec<Row>,
    /// The row and offset of every run of `UNIQUE_BYTES`.
    places: FxHashMap<[u8; UNIQUE_BYTES], (u32, u16)>,
}

impl Checker {
    pub(super) fn stock_sent(&mut self, from: OfficeId, owner: (OfficeId, Incarnation), lane: &[Slot], bytes: Vec<u8>) {
        self.count("row of stock sent");
        let seen_by = lane.iter().filter_map(|slot| Some((*slot, *self.relays_in_slots.get(slot)?))).collect();
        let (sent_at, recipient_starts) = (self.now, self.offices[owner.0.0 as usize].starts);
        let stock = self.stock.entry(from).or_default();
        let mut is_new = true;
        for (offset, run) in (0..).zip(bytes.array_windows()) {
            is_new &= stock.places.insert(*run, (stock.rows.len() as u32, offset)).is_none();
        }
        stock.rows.push(Row { bytes, spent: Ranges::default(), owner, seen_by, sent_at, recipient_starts });
        if !is_new {
            self.breach(Promise::Secrecy, format_args!("office {} sent the same stock twice", from.0));
        }
    }

    /// Returns how many of the message's shares begin with stock.
    pub(super) fn find_stock(&mut self, id: MessageId, keying: &Keying, content: &Content) -> usize {
        let Some(mut stock) = self.stock.remove(&id.from) else { return 0 };
        let mut stocked = 0;
        if let Ok(shares) = splitmesh_sharing::split(&keying.shape, &keying.key, &content.envelope, &content.body) {
            for index in 0..keying.shape.n {
                let share = shares.get(index);
                // Fewer than `UNIQUE_BYTES` of one row cannot be found, but the next row after them can.
                let is_stock = |rest: &&[u8]| rest.first_chunk().is_some_and(|run| stock.places.contains_key(run));
                let mut rest = (0..UNIQUE_BYTES).filter_map(|skip| share.get(skip..)).find(is_stock).unwrap_or(&[]);
                stocked += usize::from(!rest.is_empty());
                while let Some(&(row, offset)) = rest.first_chunk().and_then(|run| stock.places.get(run)) {
                    let row = &mut stock.rows[row as usize];
                    let len = rest.iter().zip(&row.bytes[offset.into()..]).take_while(|(a, b)| a == b).count();
                    // The byte after it can be the same by chance.
                    let columns = u64::from(offset)..u64::from(offset) + (len - UNIQUE_BYTES / 2) as u64;
                    if let Some(fault) = self.fault_in_spending(id, keying, index, row) {
                        self.breach(Promise::Secrecy, format_args!("share {index} of {id} begins with stock {fault}"));
                    }
                    if row.spent.within(columns.clone()).next().is_some() {
                        self.breach(Promise::Secrecy, format_args!("{id} spends stock that has served before"));
                    }
                    row.spent.insert(columns);
                    row.seen_by
                        .iter()
                        .for_each(|(_, relay)| self.record_sighting(SharingId::of(id, keying), *relay, index));
                    rest = &rest[len..];
                }
            }
        }
        self.stock.insert(id.from, stock);
        if stocked > 0 {
            self.count("message keyed with stock");
        }
        stocked
    }

    fn fault_in_spending(&self, id: MessageId, keying: &Keying, index: u16, row: &Row) -> Option<&'static str> {
        if row.seen_by.iter().any(|(slot, _)| keying.ledger.share_at(*slot) != Some(index)) {
            Some("that went to a slot off its ledger")
        } else if row.owner != (id.to, keying.sharing) {
            Some("of another recipient or incarnation")
        } else if row.recipient_starts < self.last_start_met(id) {
            Some("from before its recipient restarted")
        } else {
            (self.now > row.sent_at + LIFE).then_some("that is over an hour old")
        }
    }
}
