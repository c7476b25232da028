//! Bringing the network up, and what its users can do and see.

use super::agenda::MILLISECOND;
use super::desk::{Answer, OfficeEvent, Request};
use super::pipe::Pipe;
use super::world::{Event, Process, Sim};
use crate::check::Breach;
use crate::workload::{Message, Node};
use splitmesh_protocol::{Activity, MessageId, Office, OfficeConfig, OfficeStatus, Outgoing, Progress, RelayStats};
use splitmesh_roster::founding::Founded;
use std::collections::BTreeMap;
use std::time::Duration;

const DEFAULT_DEADLINE: Duration = Duration::from_secs(7 * 24 * 3600);
const LONGEST_SETUP: Duration = Duration::from_secs(120);

impl Sim {
    /// Takes effect at the office's next start.
    pub fn configure(&mut self, office: usize, change: impl FnOnce(&mut OfficeConfig)) {
        change(&mut self.desks[office].config);
    }

    /// Starts the relays and then the offices, not all in one instant.
    pub fn start_all(&mut self) {
        let (offices, nodes) = (self.desks.len(), self.hosts.len());
        for (turn, node) in (offices..nodes).chain(0..offices).enumerate() {
            self.agenda.after(turn as u64 * MILLISECOND, Event::Restart(node));
        }
        self.run_for(Duration::from_millis(nodes as u64));
    }

    /// Starts every node and waits until each office has made the links that it can. Then it is time 0.
    pub fn bring_up(&mut self) {
        self.start_all();
        let mut ready = 0;
        self.run_until(LONGEST_SETUP, |sim| {
            while sim.status(ready).is_some_and(|status| status.links_settled) {
                ready += 1;
            }
            ready == sim.desks.len()
        });
        self.origin = self.agenda.now();
        for node in 0..self.hosts.len() {
            let place = self.network.place_mut(node);
            for pipe in [&mut place.up, &mut place.down] {
                (pipe.bytes, pipe.frames) = (0, 0);
            }
        }
    }

    /// A client hands a message to an office, and keeps trying while that is down. Returns its row.
    pub fn send(&mut self, from: usize, to: usize, bytes: usize) -> usize {
        self.send_within(from, to, bytes, DEFAULT_DEADLINE)
    }

    pub fn send_within(&mut self, from: usize, to: usize, bytes: usize, deadline: Duration) -> usize {
        let row = self.requests.len();
        self.workload.traffic.push(Message { at_ms: self.ms(self.agenda.now()), from, to, bytes });
        self.requests.push(Request { deadline, answer: Answer::Awaited });
        self.desks[from].unanswered.insert(row);
        self.later(from, 0, OfficeEvent::Serve);
        row
    }

    pub fn cancel(&mut self, row: usize) {
        if let Some(id) = self.id(row) {
            self.trace(format_args!("cancel {id}"));
            self.later(id.from.0 as usize, 0, OfficeEvent::Cancel(id));
        }
    }

    pub fn answer_to(&self, row: usize) -> Answer {
        self.requests[row].answer
    }

    /// `None` unless it has been accepted.
    pub fn id(&self, row: usize) -> Option<MessageId> {
        match self.answer_to(row) {
            Answer::Accepted(id, _) => Some(id),
            Answer::Awaited | Answer::Refused => None,
        }
    }

    /// What its sender's disk says.
    pub fn progress(&self, row: usize) -> Option<Progress> {
        self.id(row).and_then(|id| self.desks[id.from.0 as usize].disk.progress(id))
    }

    pub fn activity(&self, row: usize) -> Option<Activity> {
        let id = self.id(row)?;
        Some(self.office(id.from.0 as usize)?.activity(id))
    }

    /// Each row that was read and when, in the order of reading.
    pub fn readings(&self) -> impl ExactSizeIterator<Item = (usize, Duration)> {
        self.witness.readings.iter().map(|reading| (reading.row, Duration::from_nanos(reading.at - self.origin)))
    }

    pub fn unsettled(&self, office: usize) -> impl Iterator<Item = Outgoing> {
        self.desks[office].disk.unsettled()
    }

    /// Whether its clients have all their answers, and its outbox is empty.
    pub fn is_settled(&self, office: usize) -> bool {
        self.desks[office].unanswered.is_empty() && self.unsettled(office).next().is_none()
    }

    /// Runs until every office is settled, or for `limit`. Returns whether they are.
    pub fn settle(&mut self, limit: Duration) -> bool {
        self.run_until(limit, |sim| (0..sim.desks.len()).all(|office| sim.is_settled(office)))
    }

    pub(super) fn office(&self, office: usize) -> Option<&Office> {
        match &self.hosts.get(office)?.process {
            Some(Process::Office(process)) => Some(&process.office),
            _ => None,
        }
    }

    pub fn status(&self, office: usize) -> Option<OfficeStatus> {
        Some(self.office(office)?.status(self.clock(office)))
    }

    pub fn relay_stats(&self, relay: usize) -> Option<RelayStats> {
        match &self.hosts[self.index_of(Node::Relay(relay))].process {
            Some(Process::Relay(tap)) => Some(tap.inner().relay().stats()),
            _ => None,
        }
    }

    /// A node's uplink and downlink, with their counts from time 0.
    pub fn pipes(&self, node: Node) -> (Pipe, Pipe) {
        let place = self.network.place(self.index_of(node));
        (place.up, place.down)
    }

    /// The newest roster, and the keys that the network was founded with.
    pub fn founded(&self) -> &Founded {
        &self.deployment.network
    }

    /// How often each outcome, warning and rare case has come up.
    pub fn marks(&self) -> &BTreeMap<&'static str, u64> {
        &self.witness.marks
    }

    /// The breaches so far.
    pub fn breaches(&mut self) -> &[Breach] {
        self.witness.check_coalitions(&self.workload);
        &self.witness.breaches
    }
}

impl Sim {
    /// Whether its sender's disk still holds its bytes.
    pub fn holds_body(&self, row: usize) -> bool {
        self.id(row).is_some_and(|id| self.desks[id.from.0 as usize].disk.sent[&id].content.is_some())
    }
}
