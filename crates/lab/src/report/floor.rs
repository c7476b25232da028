//! The floor, as `workloads/floor.py` computes it: the waits of unprotected copies sent directly over the same links.

use crate::workload::Workload;

/// Each traffic row's wait in milliseconds.
pub fn waits(workload: &Workload) -> Vec<f64> {
    let (offices, traffic) = (&workload.offices, &workload.traffic);
    let kbits = |row: usize| traffic[row].bytes as f64 * 8e-3;

    let mut up_free = vec![0.0_f64; offices.len()];
    let mut flights = Vec::with_capacity(traffic.len());
    for (row, message) in traffic.iter().enumerate() {
        let (sender, recipient) = (&offices[message.from], &offices[message.to]);
        let start = message.at_ms.max(up_free[message.from]);
        up_free[message.from] = start + kbits(row) / sender.up_mbit_s;
        let delay = sender.delay_ms + workload.delays_ms[sender.region][recipient.region] + recipient.delay_ms;
        flights.push((start + delay, up_free[message.from] + delay, row));
    }
    flights.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)));

    let mut down_free = vec![0.0_f64; offices.len()];
    let mut waits = vec![0.0; traffic.len()];
    for (first_byte, last_byte, row) in flights {
        let to = traffic[row].to;
        down_free[to] = first_byte.max(down_free[to]) + kbits(row) / offices[to].down_mbit_s;
        waits[row] = last_byte.max(down_free[to]) - traffic[row].at_ms;
    }
    waits
}
