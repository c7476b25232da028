//! The longest waits beyond the floor, which a percentile of the whole run hides.

use super::figures::number;
use crate::workload::Workload;
use serde::Serialize;
use std::collections::BTreeSet;

const SMALL_BYTES: usize = 64 << 10;

#[derive(Serialize)]
pub struct Stalls {
    pub of_any_pair: Option<Stall>,
    /// Of the pairs that send no message over 64 KiB.
    pub of_small_pairs: Option<Stall>,
}

#[derive(Serialize)]
pub struct Stall {
    pub beyond_floor_ms: f64,
    pub from: String,
    pub to: String,
    pub due_ms: f64,
    pub bytes: usize,
}

impl Stalls {
    /// Takes each traffic row's wait and floor.
    pub fn of(workload: &Workload, waits: &[f64], floors: &[f64]) -> Self {
        let (traffic, beyond) = (&workload.traffic, |row: usize| waits[row] - floors[row]);
        let pair = |row: usize| (traffic[row].from, traffic[row].to);
        let large: BTreeSet<_> = (0..traffic.len()).filter(|&row| traffic[row].bytes > SMALL_BYTES).map(pair).collect();
        let longest = |counts: &dyn Fn(&usize) -> bool| {
            let row = (0..traffic.len()).filter(counts).max_by(|&a, &b| beyond(a).total_cmp(&beyond(b)))?;
            let message = traffic[row];
            let [from, to] = [message.from, message.to].map(|office| workload.offices[office].name.clone());
            Some(Stall { beyond_floor_ms: beyond(row), from, to, due_ms: message.at_ms, bytes: message.bytes })
        };
        Self { of_any_pair: longest(&|_| true), of_small_pairs: longest(&|&row| !large.contains(&pair(row))) }
    }
}

impl Stall {
    pub fn words(&self) -> String {
        let Self { from, to, bytes, due_ms, .. } = self;
        format!("{} ms beyond the floor ({from} to {to}, {bytes} bytes, due at {due_ms})", number(self.beyond_floor_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::uniform_workload;
    use crate::workload::Message;

    #[test]
    fn a_note_behind_a_file_is_not_of_a_small_pair() {
        let message = |from, bytes| Message { from, to: 2, bytes, ..Message::default() };
        let traffic = vec![message(0, 1 << 20), message(0, 4096), message(1, 4096), message(1, 4096)];
        let workload = Workload { traffic, ..uniform_workload(1, 1, 3) };
        let stalls = Stalls::of(&workload, &[950.0, 900.0, 300.0, 400.0], &[800.0, 100.0, 50.0, 350.0]);
        let longest = [stalls.of_any_pair, stalls.of_small_pairs].map(|stall| stall.unwrap().beyond_floor_ms);
        assert_eq!(longest, [800.0, 250.0]);
    }
}
