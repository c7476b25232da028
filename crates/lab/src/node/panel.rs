//! A node's fault switches and counters, in a small file that both it and the lab have mapped.
//! Using one costs no system call, and both kinds outlive the node.

use crate::jammer::Jamming;
use crate::workload::is_among;
use memmap2::MmapRaw;
use splitmesh_roster::OfficeId;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64};
use std::time::Duration;

const REPLAY: u64 = 1;
const FORGE: u64 = 2;
const MISROUTE: u64 = 4;
const EARLY_PONG: u64 = 8;
const STALL: u64 = 16;
const PICK: u64 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub up_bytes: u64,
    pub down_bytes: u64,
    pub jammed: u64,
    pub syncs: u64,
}

/// All zeros is an honest node with no faults.
#[repr(C)]
struct Cells {
    up_bytes: AtomicU64,
    down_bytes: AtomicU64,
    jammed: AtomicU64,
    syncs: AtomicU64,
    cut: AtomicU64,
    isolated: AtomicU64,
    blocked_operators: AtomicU64,
    skew_ms: AtomicI64,
    /// Two `f32`s.
    drop_and_alter: AtomicU64,
    hold_ms: AtomicU64,
    /// An `f64`.
    drop_control: AtomicU64,
    picked: [AtomicU32; 2],
    behaviours: AtomicU64,
    /// Up and down, on the monotonic clock.
    link_free_at_ns: [AtomicU64; 2],
}

pub struct Panel(MmapRaw);

impl Panel {
    /// Creates the file if there is none.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(size_of::<Cells>() as u64)?;
        MmapRaw::map_raw(&file).map(Self)
    }

    #[allow(unsafe_code)]
    fn cells(&self) -> &Cells {
        // SAFETY: the map is page-aligned, as long as `Cells`, and lives as long as `self`. Any bits are valid
        // atomics, and every process uses the file only through them.
        unsafe { &*self.0.as_ptr().cast() }
    }

    pub fn set_cut(&self, cut: bool) {
        self.cells().cut.store(cut.into(), Relaxed);
    }

    pub fn is_cut(&self) -> bool {
        self.cells().cut.load(Relaxed) != 0
    }

    /// Whether a member is cut off from the other members.
    pub fn set_isolated(&self, isolated: bool) {
        self.cells().isolated.store(isolated.into(), Relaxed);
    }

    pub fn is_isolated(&self) -> bool {
        self.cells().isolated.load(Relaxed) != 0
    }

    /// One bit for each operator.
    pub fn set_blocked(&self, operators: u64) {
        self.cells().blocked_operators.store(operators, Relaxed);
    }

    pub fn blocks(&self, operator: u16) -> bool {
        is_among(self.cells().blocked_operators.load(Relaxed), operator.into())
    }

    /// How far the node's wall clock is from the machine's.
    pub fn set_skew_ms(&self, skew_ms: i64) {
        self.cells().skew_ms.store(skew_ms, Relaxed);
    }

    pub fn skew_ms(&self) -> i64 {
        self.cells().skew_ms.load(Relaxed)
    }

    pub fn set_jamming(&self, jamming: Jamming) {
        let cells = self.cells();
        let bits = |fraction: f64| u64::from((fraction as f32).to_bits());
        let flag = |on: bool, flag: u64| if on { flag } else { 0 };
        cells.drop_and_alter.store(bits(jamming.drop) << 32 | bits(jamming.alter), Relaxed);
        cells.hold_ms.store(jamming.hold.as_millis() as u64, Relaxed);
        cells.drop_control.store(jamming.drop_control.to_bits(), Relaxed);
        cells
            .picked
            .iter()
            .zip(jamming.pick.into_iter().flatten())
            .for_each(|(cell, office)| cell.store(office.0, Relaxed));
        let behaviours = flag(jamming.replay, REPLAY)
            | flag(jamming.forge, FORGE)
            | flag(jamming.misroute, MISROUTE)
            | flag(jamming.early_pong, EARLY_PONG)
            | flag(jamming.stall, STALL)
            | flag(jamming.pick.is_some(), PICK);
        cells.behaviours.store(behaviours, Relaxed);
    }

    pub fn jamming(&self) -> Jamming {
        let cells = self.cells();
        let (fractions, behaviours) = (cells.drop_and_alter.load(Relaxed), cells.behaviours.load(Relaxed));
        Jamming {
            drop: f32::from_bits((fractions >> 32) as u32).into(),
            alter: f32::from_bits(fractions as u32).into(),
            hold: Duration::from_millis(cells.hold_ms.load(Relaxed)),
            replay: behaviours & REPLAY != 0,
            forge: behaviours & FORGE != 0,
            misroute: behaviours & MISROUTE != 0,
            early_pong: behaviours & EARLY_PONG != 0,
            drop_control: f64::from_bits(cells.drop_control.load(Relaxed)),
            stall: behaviours & STALL != 0,
            pick: (behaviours & PICK != 0).then(|| cells.picked.each_ref().map(|cell| OfficeId(cell.load(Relaxed)))),
        }
    }

    pub(crate) fn link_free_at_ns(&self) -> &[AtomicU64; 2] {
        &self.cells().link_free_at_ns
    }

    /// The monotonic clock starts again with its machine.
    pub(crate) fn free_link(&self) {
        self.link_free_at_ns().iter().for_each(|free_at_ns| free_at_ns.store(0, Relaxed));
    }

    /// Totals over all the node's runs.
    pub fn counters(&self) -> Counters {
        let cells = self.cells();
        Counters {
            up_bytes: cells.up_bytes.load(Relaxed),
            down_bytes: cells.down_bytes.load(Relaxed),
            jammed: cells.jammed.load(Relaxed),
            syncs: cells.syncs.load(Relaxed),
        }
    }

    pub(crate) fn count_up(&self, bytes: u64) {
        self.cells().up_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn count_down(&self, bytes: u64) {
        self.cells().down_bytes.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn count_sync(&self) {
        self.cells().syncs.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_jammed(&self, frames: u64) {
        if frames > 0 {
            self.cells().jammed.fetch_add(frames, Relaxed);
        }
    }
}
