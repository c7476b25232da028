//! Promises 1, 2 and 4: what readers got, against what senders were told.

use super::history::History;
use super::{Promise, Verdict};
use crate::record::{Received, Record, Sent, Sha256, State};
use crate::workload::{Message, Stream, Workload};
use rustc_hash::FxHashMap;
use splitmesh_protocol::store::Recent;
use splitmesh_sharing::Piece;

/// Each traffic row with what its client recorded.
pub struct Rows<'a> {
    pub workload: &'a Workload,
    pub sent: Vec<&'a Sent>,
    pub by_id: FxHashMap<&'a str, usize>,
    by_sha256: FxHashMap<Sha256, Vec<usize>>,
}

impl<'a> Rows<'a> {
    /// `None` if `sent.csv` does not fit the workload.
    pub fn index(workload: &'a Workload, record: &'a Record, verdict: &mut Verdict) -> Option<Self> {
        let mut sent: Vec<_> = record.sent.iter().collect();
        sent.sort_by_key(|sent| sent.row);
        if !sent.iter().map(|sent| sent.row).eq(0..workload.traffic.len()) {
            let detail = format!("sent.csv must hold each of the {} traffic rows once", workload.traffic.len());
            verdict.breach(Promise::WholeRecord, detail);
            return None;
        }
        let mut rows = Self { workload, sent, by_id: FxHashMap::default(), by_sha256: FxHashMap::default() };
        for &sent in &rows.sent {
            rows.by_sha256.entry(sent.sha256).or_default().push(sent.row);
            if sent.id.is_empty() {
                if !matches!(sent.state, State::Refused | State::Unknown) {
                    verdict
                        .breach(Promise::WholeRecord, format!("row {} is {:?}, and has no id", sent.row, sent.state));
                }
            } else if let Some(other) = rows.by_id.insert(&sent.id, sent.row) {
                verdict.breach(Promise::ExactlyOnce, format!("rows {other} and {} share the id {}", sent.row, sent.id));
            }
        }
        Some(rows)
    }

    pub fn message(&self, row: usize) -> Message {
        self.workload.traffic[row]
    }

    pub fn label(&self, row: usize) -> String {
        let (message, offices) = (self.message(row), &self.workload.offices);
        format!("row {row} ({}, {} to {})", self.sent[row].id, offices[message.from].name, offices[message.to].name)
    }

    fn is_between(&self, row: usize, read: &Received) -> bool {
        let (message, offices) = (self.message(row), &self.workload.offices);
        offices[message.from].name == read.from && offices[message.to].name == read.office
    }

    /// Whether the office may have taken this row under an id that its client never learned: it never answered, or it
    /// lost its disk while the client was trying, and took the same bytes again.
    fn may_have_another_id(&self, row: usize, history: &History) -> bool {
        let (message, sent) = (self.message(row), self.sent[row]);
        (sent.id.is_empty() && sent.state == State::Unknown)
            || history.disks_lost_between(message.from, message.at_ms, sent.accepted_ms.unwrap_or(f64::INFINITY)) > 0
    }
}

pub fn check(rows: &Rows, received: &[Received], history: &History, verdict: &mut Verdict) {
    let mut reads = Reads {
        rows,
        history,
        verdict,
        repeats: FxHashMap::default(),
        latest: FxHashMap::default(),
        previous: FxHashMap::default(),
    };
    received.iter().for_each(|read| reads.check_read(read));
    (0..rows.sent.len()).for_each(|row| reads.check_outcome(row));
}

struct Reads<'a> {
    rows: &'a Rows<'a>,
    history: &'a History,
    verdict: &'a mut Verdict,
    repeats: FxHashMap<usize, usize>,
    /// The highest row that has been read of each stream.
    latest: FxHashMap<Stream, usize>,
    /// The row of each stream that was read last, and when.
    previous: FxHashMap<Stream, (usize, f64)>,
}

impl Reads<'_> {
    fn breach(&mut self, promise: Promise, row: usize, what: &str) {
        self.verdict.breach(promise, format!("{} {what}", self.rows.label(row)));
    }

    fn check_read(&mut self, read: &Received) {
        let Some(row) = self.identify(read) else { return };
        if read.sha256 != self.rows.sent[row].sha256 {
            self.breach(Promise::SameBytes, row, "was read with other bytes than were sent");
        }
        if !self.rows.is_between(row, read) {
            return self.breach(Promise::SameBytes, row, &format!("was read at {} as from {}", read.office, read.from));
        }
        let message = self.rows.message(row);
        let previous = self.previous.insert(message.stream(), (row, read.at_ms));
        match self.verdict.read_ms[row] {
            Some(first_ms) => self.check_repeat(row, first_ms, read, previous),
            None => {
                self.verdict.read_ms[row] = Some(read.at_ms);
                self.check_order(row);
            }
        }
    }

    fn identify(&mut self, read: &Received) -> Option<usize> {
        if let Some(&row) = self.rows.by_id.get(read.id.as_str()) {
            return Some(row);
        }
        let same_bytes = self.rows.by_sha256.get(&read.sha256).into_iter().flatten().copied();
        let twins: Vec<_> = same_bytes.filter(|&row| self.rows.is_between(row, read)).collect();
        let excused = twins.iter().copied().filter(|&row| self.rows.may_have_another_id(row, self.history));
        let row = excused.min_by_key(|&row| self.verdict.read_ms[row].is_some());
        match (row, twins.first()) {
            (Some(_), _) => {}
            (None, Some(&twin)) => {
                self.breach(Promise::ExactlyOnce, twin, &format!("was read as {}, which was never accepted", read.id));
            }
            (None, None) => {
                self.verdict.breach(Promise::SameBytes, format!("{} read {}, which nobody sent", read.office, read.id));
            }
        }
        row
    }

    fn check_repeat(&mut self, row: usize, first_ms: f64, again: &Received, previous: Option<(usize, f64)>) {
        let (message, again_ms) = (self.rows.message(row), again.at_ms);
        let accepted_ms = self.rows.sent[row].accepted_ms.unwrap_or(again_ms);
        let other_ids = self.history.disks_lost_between(message.from, message.at_ms, accepted_ms);
        let allowed = self.history.disks_lost_between(message.to, first_ms, again_ms) + other_ids;
        let repeats = self.repeats.entry(row).or_default();
        *repeats += 1;
        if *repeats > allowed {
            let what = format!("was read at {first_ms:.0} ms and at {again_ms:.0} ms");
            return self.breach(Promise::ExactlyOnce, row, &what);
        }
        self.verdict.excused.repeated += 1;
        // Only the sender can tell a recipient that has forgotten a message that it may have shown it.
        if !again.redelivered && self.history.disks_lost_between(message.from, message.at_ms, again_ms) == 0 {
            self.breach(Promise::ExactlyOnce, row, "was read again, and not marked `redelivered`");
        }
        // One disk of the recipient keeps send order, for repeats too. Under another id a row is a new message.
        if let Some((later, later_ms)) = previous.filter(|(later, _)| *later > row && other_ids == 0)
            && self.history.disks_lost_between(message.to, later_ms, again_ms) == 0
        {
            self.breach(Promise::Order, row, &format!("was read again after row {later}, from the same disk"));
        }
    }

    fn check_order(&mut self, row: usize) {
        let message = self.rows.message(row);
        let latest = self.latest.entry(message.stream()).or_insert(row);
        if *latest > row {
            let what = format!("was read after row {latest}");
            self.breach(Promise::Order, row, &what);
        } else {
            *latest = row;
        }
    }

    /// Whether a message that was read may fail. Its recipient must have lost the record of delivering it, and its
    /// sender must admit the doubt, unless it has itself forgotten what it did with the message. A sender may also doubt
    /// a message that a restore has brought back from before it was read, if enough mail followed to push out its digest.
    fn nobody_could_know(&self, row: usize, read_ms: f64) -> bool {
        let message = self.rows.message(row);
        let forgot = |office| self.history.may_have_forgotten(office, message.at_ms, read_ms);
        let admits_doubt = self.rows.sent[row].maybe_delivered;
        let is_brought_back = forgot(message.from) && self.history.times_restored_with(message.from, message.at_ms) > 0;
        forgot(message.to) && (admits_doubt || forgot(message.from))
            || admits_doubt && is_brought_back && self.is_buried(row)
    }

    /// Mail of any channel counts, since it can make the recipient forget a cursor.
    fn is_buried(&self, row: usize) -> bool {
        let Message { from, to, .. } = self.rows.message(row);
        let later = self.rows.workload.traffic[row + 1..].iter().filter(|it| (it.from, it.to) == (from, to));
        later.map(|it| it.bytes.div_ceil(Piece::LEN as usize).max(1) as u64).sum::<u64>() >= Recent::POSITIONS
    }

    /// A message that is still on its way when the run ends is late, which breaks no promise.
    fn check_outcome(&mut self, row: usize) {
        let (message, sent, history) = (self.rows.message(row), self.rows.sent[row], self.history);
        let forgot_since_due = |office| history.may_have_forgotten(office, message.at_ms, f64::INFINITY);
        match (sent.state, self.verdict.read_ms[row]) {
            (State::Failed, Some(read_ms)) if self.nobody_could_know(row, read_ms) => {
                self.verdict.excused.failed_yet_read += 1;
            }
            (State::Failed | State::Refused, Some(_)) => {
                self.breach(Promise::ExactlyOnce, row, &format!("was reported {:?}, and was read", sent.state));
            }
            (State::Collected, None) => {
                self.breach(Promise::ExactlyOnce, row, "was reported collected, and never read")
            }
            (State::Delivered, None) if history.ends_down(message.to) => {}
            (State::Delivered, None) if forgot_since_due(message.to) => self.verdict.excused.lost += 1,
            (State::Delivered, None) => {
                self.breach(Promise::ExactlyOnce, row, "was reported delivered, and never read")
            }
            (State::Unknown, None) if !sent.id.is_empty() => {
                if history.may_have_forgotten(message.from, message.at_ms, sent.accepted_ms.unwrap_or(message.at_ms)) {
                    self.verdict.excused.lost += 1;
                } else {
                    self.breach(Promise::ExactlyOnce, row, "was accepted, and then lost");
                }
            }
            (State::Waiting | State::Sending, None) if !history.ends_down(message.from) => {
                if let Some(later) = self.latest.get(&message.stream()).filter(|&&latest| latest > row) {
                    self.breach(Promise::Order, row, &format!("is still on its way, and row {later} has been read"));
                }
            }
            _ => {}
        }
    }
}
