//! The floor, as `workloads/floor.py` computes it: the waits of unprotected copies sent directly over the same links.

use crate::workload::{Action, Message, Node, Target, Workload};

/// From when to when each office is killed, stopped, paused or cut off.
pub struct Outages(Vec<Vec<(f64, f64)>>);

impl Outages {
    pub fn of(workload: &Workload) -> Self {
        use Action::{Cut, Heal, Kill, Pause, Resume, Start, Stop};
        let (mut since, mut spans) = (vec![None; workload.offices.len()], vec![Vec::new(); workload.offices.len()]);
        for fault in &workload.faults {
            let (target, goes_down) = match fault.action {
                Kill(target) | Stop(target) | Pause(target) | Cut(target) => (target, true),
                Start(target) | Resume(target) | Heal(target) => (target, false),
                _ => continue,
            };
            let Target::Node(Node::Office(office)) = target else { continue };
            if goes_down {
                since[office].get_or_insert(fault.at_ms);
            } else {
                spans[office].extend(since[office].take().map(|since_ms| (since_ms, fault.at_ms)));
            }
        }
        Self(spans)
    }

    /// Whether either office is down at some time within `wait_ms` of when the message is due.
    pub fn touch(&self, message: &Message, wait_ms: f64) -> bool {
        self.of_both(message).iter().any(|&(begin, end)| message.at_ms < end && begin <= message.at_ms + wait_ms)
    }

    fn of_both(&self, message: &Message) -> Vec<(f64, f64)> {
        let mut spans = [&self.0[message.from][..], &self.0[message.to]].concat();
        spans.sort_by(|a, b| a.0.total_cmp(&b.0));
        spans
    }
}

/// When `work_ms`, begun at `start_ms`, are done, if nothing moves during the sorted spans in `down`.
fn finish(mut start_ms: f64, mut work_ms: f64, down: &[(f64, f64)]) -> f64 {
    for &(begin, end) in down {
        if start_ms < end && begin <= start_ms + work_ms {
            (start_ms, work_ms) = (end, work_ms - (begin - start_ms).max(0.0));
        }
    }
    start_ms + work_ms
}

/// Each traffic row's wait in milliseconds. It joins its sender's queue once both offices are up.
pub fn waits(workload: &Workload, outages: &Outages) -> Vec<f64> {
    let (offices, traffic) = (&workload.offices, &workload.traffic);
    let kbits = |row: usize| traffic[row].bytes as f64 * 8e-3;
    let mut ready: Vec<_> = traffic.iter().map(|it| finish(it.at_ms, 0.0, &outages.of_both(it))).zip(0..).collect();
    ready.sort_by(|a, b| a.0.total_cmp(&b.0));

    let mut up_free = vec![0.0_f64; offices.len()];
    let mut flights = Vec::with_capacity(traffic.len());
    for (ready_ms, row) in ready {
        let Message { from, to, .. } = traffic[row];
        let (sender, recipient) = (&offices[from], &offices[to]);
        let start = ready_ms.max(up_free[from]);
        up_free[from] = finish(start, kbits(row) / sender.up_mbit_s, &outages.0[from]);
        let delay = sender.delay_ms + workload.delays_ms[sender.region][recipient.region] + recipient.delay_ms;
        flights.push((start + delay, up_free[from] + delay, row));
    }
    flights.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.cmp(&b.2)));

    let mut down_free = vec![0.0_f64; offices.len()];
    let mut waits = vec![0.0; traffic.len()];
    for (first_byte, last_byte, row) in flights {
        let to = traffic[row].to;
        down_free[to] = first_byte.max(down_free[to]) + kbits(row) / offices[to].down_mbit_s;
        waits[row] = last_byte.max(down_free[to]) - traffic[row].at_ms;
    }
    waits
}
