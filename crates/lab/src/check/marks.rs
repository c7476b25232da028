//! `redelivered` and `maybe_delivered` ask a person to look for a repeat, so a needless one is a wrong answer.

use super::delivery::Rows;
use super::history::{History, SLACK_MS, Start};
use super::{Promise, Verdict};
use crate::record::Received;
use crate::workload::Message;
use rustc_hash::FxHashMap;
use serde::Serialize;

/// How many marks there were, and how many of them were on a message that nobody had read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Marks {
    pub redelivered: usize,
    pub redelivered_unseen: usize,
    pub maybe_delivered: usize,
    pub maybe_delivered_unseen: usize,
}

pub fn check(rows: &Rows, received: &[Received], history: &History, verdict: &mut Verdict) {
    let doubt = Doubt::new(rows, history, &verdict.read_ms);
    for read in received.iter().filter(|read| read.redelivered) {
        verdict.marks.redelivered += 1;
        let Some(&row) = rows.by_id.get(read.id.as_str()) else { continue };
        if verdict.read_ms[row] != Some(read.at_ms) {
            continue;
        }
        verdict.marks.redelivered_unseen += 1;
        let message = rows.message(row);
        if !doubt.was_under_way_in_a_crash(&message, read.at_ms) && !doubt.may_have_outlived_a_run(&message, read.at_ms)
        {
            verdict.breach(Promise::ExactlyOnce, format!("{} is marked `redelivered` without cause", rows.label(row)));
        }
    }
    for sent in rows.sent.iter().filter(|sent| sent.maybe_delivered) {
        verdict.marks.maybe_delivered += 1;
        verdict.marks.maybe_delivered_unseen += usize::from(verdict.read_ms[sent.row].is_none());
        if !doubt.was_under_way_in_a_crash(&rows.message(sent.row), f64::INFINITY) {
            let detail = format!("{} is marked `maybe_delivered` without cause", rows.label(sent.row));
            verdict.breach(Promise::ExactlyOnce, detail);
        }
    }
}

struct Doubt<'a> {
    history: &'a History,
    /// For each pair, in send order: when a message was due, and the first time that it or a later one was read.
    reads: FxHashMap<(usize, usize), Vec<(f64, f64)>>,
}

impl<'a> Doubt<'a> {
    fn new(rows: &Rows, history: &'a History, read_ms: &[Option<f64>]) -> Self {
        let mut reads: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (message, read_ms) in rows.workload.traffic.iter().zip(read_ms) {
            if !history.starts(message.to).is_empty() {
                reads
                    .entry((message.from, message.to))
                    .or_default()
                    .push((message.at_ms, read_ms.unwrap_or(f64::INFINITY)));
            }
        }
        for pair in reads.values_mut() {
            (1..pair.len()).rev().for_each(|later| pair[later - 1].1 = pair[later - 1].1.min(pair[later].1));
        }
        Self { history, reads }
    }

    /// Whether, before `now_ms`, either office crashed while the message may have been on its way.
    fn was_under_way_in_a_crash(&self, message: &Message, now_ms: f64) -> bool {
        let crashes = |office| {
            self.history.starts(office).iter().filter(move |start| !start.clean && start.at_ms <= now_ms + SLACK_MS)
        };
        crashes(message.from).any(|start| message.at_ms <= start.down_ms + SLACK_MS)
            || crashes(message.to).any(|start| message.at_ms <= self.met_by_ms(message, start))
    }

    /// The sender has met a start of its recipient once that has delivered a message which was due after it.
    /// A crash of its own can make it forget that.
    fn met_by_ms(&self, message: &Message, start: &Start) -> f64 {
        let reads = &self.reads[&(message.from, message.to)];
        let crashes = self
            .history
            .starts(message.from)
            .iter()
            .filter(|own| !own.clean && own.down_ms <= message.at_ms + SLACK_MS);
        let since_ms = crashes.fold(start.down_ms, |since_ms, own| since_ms.max(own.down_ms));
        let first_later = reads.partition_point(|&(due_ms, _)| due_ms <= since_ms + SLACK_MS);
        reads.get(first_later).map_or(f64::INFINITY, |&(_, read_ms)| read_ms)
    }

    /// What is in the inbox at a start is marked, since the run before may have listed it.
    fn may_have_outlived_a_run(&self, message: &Message, now_ms: f64) -> bool {
        let spans = |start: &Start| message.at_ms <= start.down_ms + SLACK_MS && start.at_ms <= now_ms + SLACK_MS;
        self.history.starts(message.to).iter().any(spans)
    }
}
