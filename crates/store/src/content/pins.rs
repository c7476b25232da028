//! Which freed blocks of the file of bodies a backup may still want.
//!
//! A backup names only what was written before its snapshot began. Later blocks are reused as usual, so however slowly it
//! is read, it holds back no more than the store had then.

use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeSet;
use splitmesh_placement::MemberId;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

#[derive(Clone, Default)]
pub struct Pins(Arc<Mutex<Table>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Taker {
    Own(u64),
    Member(MemberId),
}

struct Terms {
    has_snapshot: bool,
    lapses_at: Option<Instant>,
}

#[derive(Default)]
struct Table {
    taken: u64,
    pins: BTreeMap<Taker, Terms>,
    /// Written since every pin's snapshot began.
    later: RangeSet<u64>,
}

impl Table {
    fn set(&mut self, taker: Taker, terms: Terms) {
        if !terms.has_snapshot || !self.pins.contains_key(&taker) {
            self.later.clear();
        }
        self.pins.insert(taker, terms);
    }
}

impl Pins {
    fn table(&self) -> MutexGuard<'_, Table> {
        let mut table = self.0.lock();
        table.pins.retain(|_, terms| terms.lapses_at.is_none_or(|at| at > Instant::now()));
        table
    }

    /// Holds back all that is freed, until [`Pin::snapshot_has_begun`].
    pub(crate) fn take(&self) -> Pin {
        let mut table = self.table();
        table.taken += 1;
        let taker = Taker::Own(table.taken);
        table.set(taker, Terms { has_snapshot: false, lapses_at: None });
        Pin { pins: self.clone(), taker }
    }

    /// Takes or renews the pin of a member's backup.
    pub fn take_for(&self, member: MemberId, life: Duration, has_snapshot: bool) {
        self.table().set(Taker::Member(member), Terms { has_snapshot, lapses_at: Some(Instant::now() + life) });
    }

    pub fn is_locked(&self) -> bool {
        !self.table().pins.is_empty()
    }

    /// Call before any row can name the blocks.
    pub fn note_written(&self, blocks: Range<u64>) {
        let mut table = self.table();
        if !blocks.is_empty() && !table.pins.is_empty() && table.pins.values().all(|terms| terms.has_snapshot) {
            table.later.insert(blocks);
        }
    }

    /// The parts of these freed blocks that must stay as they are.
    pub fn held_of(&self, blocks: &Range<u64>) -> RangeSet<u64> {
        let table = self.table();
        if table.pins.is_empty() { RangeSet::new() } else { table.later.gaps(blocks).collect() }
    }
}

pub(crate) struct Pin {
    pins: Pins,
    taker: Taker,
}

impl Pin {
    pub fn snapshot_has_begun(&self) {
        self.pins.table().set(self.taker, Terms { has_snapshot: true, lapses_at: None });
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.pins.table().pins.remove(&self.taker);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_held_if_any_snapshot_began_after_its_write() {
        let pins = Pins::default();
        let held = || Vec::from_iter(pins.held_of(&(0..3)).into_iter().flatten());
        let first = pins.take();
        pins.note_written(0..1);
        first.snapshot_has_begun();
        pins.note_written(1..2);
        assert_eq!(held(), [0, 2]);
        pins.take_for(2, Duration::from_secs(3600), true);
        pins.note_written(2..3);
        drop(first);
        assert_eq!(held(), [0, 1]);
        pins.take_for(2, Duration::ZERO, true);
        assert!(held().is_empty());
    }
}
