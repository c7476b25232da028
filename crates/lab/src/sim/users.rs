//! Bringing the network up, and what its users can do and see.

use super::context::Event;
use super::events::{MILLISECOND, Nanos, nanos};
use super::office::{Answer, OfficeEvent};
use super::pipe::Pipe;
use super::request::Request;
use super::world::Sim;
use crate::check::Breach;
use crate::check::Promise;
use crate::workload::{Message, Node, Priority};
use splitmesh_protocol::store::{Carriage, Header, Outgoing, Progress};
use splitmesh_protocol::{Activity, MessageId, OfficeConfig, OfficeStatus, Relay, RelayStats};
use splitmesh_roster::OfficeId;
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::TagKey;
use std::collections::BTreeMap;
use std::time::Duration;

const DEFAULT_DEADLINE: Duration = Duration::from_secs(7 * 24 * 3600);
const LONGEST_SETUP: Duration = Duration::from_secs(120);

/// What a client may say of a message, besides its recipient and bytes.
#[derive(Clone, Copy, Debug)]
pub struct Mail {
    pub deadline: Duration,
    pub channel: Option<usize>,
    pub priority: Priority,
}

impl Default for Mail {
    fn default() -> Self {
        Self { deadline: DEFAULT_DEADLINE, channel: None, priority: Priority::Normal }
    }
}

impl Sim {
    /// Gives every office the node's own store and upkeep, with a history of `retention`. Call before they first start.
    pub fn use_real_stores(&mut self, retention: Duration, volume: Option<u64>) -> anyhow::Result<()> {
        for office in 0..self.offices() {
            let store = Box::new(super::office::RealStore::new(retention, volume)?);
            self.at_office(office, |node, _| node.real_store = Some(store));
        }
        Ok(())
    }

    /// Call when no mail has moved for a while.
    pub(super) fn check_erasure(&mut self) -> anyhow::Result<()> {
        for office in 0..self.offices() {
            let unerased = self.office_node(office).real_store.as_ref().map(|real| real.unerased_blocks());
            if let Some(blocks @ 1..) = unerased.transpose()? {
                self.checker.breach(Promise::Secrecy, format_args!("office {office} has not erased {blocks} blocks"));
            }
        }
        Ok(())
    }

    /// Takes effect at the office's next start.
    pub fn configure(&mut self, office: usize, change: impl FnOnce(&mut OfficeConfig)) {
        self.at_office(office, |node, _| change(&mut node.config));
    }

    /// Takes effect at the office's next start. The delegate must have allowed it.
    pub fn set_mailbox(&mut self, office: usize, mailbox: Option<usize>) {
        self.checker.trace(format_args!("Office({office}) names the mailbox {mailbox:?}"));
        self.checker.names_mailbox(office);
        let name = mailbox.map(|mailbox| self.workload.offices[mailbox].name.clone());
        self.configure(office, |config| config.mailbox = name);
    }

    /// Whether its sender's disk says that its recipient's mailbox holds it.
    pub fn is_held(&self, row: usize) -> bool {
        let sent = self.id(row).and_then(|id| self.office_node(id.from.0 as usize).disk.tables.sent.get(&id));
        sent.is_some_and(|sent| (sent.message.progress, sent.message.carriage) == (Progress::Pending, Carriage::Held))
    }

    /// How many transfers the office's disk holds shares of.
    pub fn logged_transfers(&self, office: usize) -> usize {
        self.office_node(office).disk.share_log.names().len()
    }

    /// From now on the office takes this long over each frame, in or out.
    pub fn slow_down(&mut self, office: usize, per_frame: Duration) {
        self.at_host(Node::Office(office), |host, _| host.sockets.processor.per_frame = nanos(per_frame));
    }

    /// Puts the nodes on one processor, which takes this long over each of their frames, in or out.
    pub fn share_processor(&mut self, nodes: impl IntoIterator<Item = Node>, per_frame: Duration) {
        let hosts: Vec<_> = nodes.into_iter().map(|node| self.index_of(node)).collect();
        hosts.iter().for_each(|host| self.hosts[*host].sockets.processor.per_frame = nanos(per_frame));
        self.shared_processors.add(hosts);
    }

    /// Starts the relays and then the offices, not all in one instant.
    pub fn start_all(&mut self) {
        for (turn, node) in (0..).zip(self.workload.nodes()) {
            self.at_host(node, |host, _| host.context.events.after(turn * MILLISECOND, Event::Start));
        }
        self.run_for(Duration::from_millis(self.hosts.len() as u64));
    }

    /// Starts every node and waits until each office has made the links that it can. Then it is time 0.
    pub fn bring_up(&mut self) {
        self.start_all();
        // The founding is over once the anchor is on duty, and every office that can has heard so from a quorum.
        let is_ready = |sim: &Self, office: usize| {
            let lists = |office| sim.roster_of(Node::Office(office));
            let is_level =
                lists(0).zip(lists(office)).is_some_and(|(anchors, own)| own.has_same_lists(anchors.digest()));
            is_level
                && sim.status(office).is_some_and(|status| {
                    let awaits_quorum = !status.roster_published && status.margin.operators_without_anchor.is_some();
                    status.links_settled && !awaits_quorum && (office > 0 || !status.margin.awaits_anchor())
                })
        };
        let mut ready = 0;
        self.run_until(LONGEST_SETUP, |sim| {
            while ready < sim.offices() && is_ready(sim, ready) {
                ready += 1;
            }
            ready == sim.offices()
        });
        (self.checker.origin, self.bytes_at_origin) = (self.now, self.bytes_by_purpose());
        for pipe in self.hosts.iter_mut().flat_map(|host| [&mut host.sockets.up, &mut host.sockets.down]) {
            (pipe.bytes, pipe.frames) = (0, 0);
        }
    }

    /// A client hands a message to an office, and keeps trying while that is down. Returns its row.
    pub fn send(&mut self, from: usize, to: usize, bytes: usize) -> usize {
        self.send_as(from, to, bytes, Mail::default())
    }

    pub fn send_within(&mut self, from: usize, to: usize, bytes: usize, deadline: Duration) -> usize {
        self.send_as(from, to, bytes, Mail { deadline, ..Mail::default() })
    }

    pub fn send_as(&mut self, from: usize, to: usize, bytes: usize, mail: Mail) -> usize {
        self.send_at(self.now, from, to, bytes, mail)
    }

    /// Rows must be given in the order that they are due.
    pub(super) fn send_at(&mut self, due: Nanos, from: usize, to: usize, bytes: usize, mail: Mail) -> usize {
        let (row, Mail { deadline, channel, priority }) = (self.workload.traffic.len(), mail);
        let unnamed = self.workload.channels.len()..channel.map_or(0, |channel| channel + 1);
        self.workload.channels.extend(unnamed.map(|channel| format!("channel-{channel}")));
        self.workload.traffic.push(Message { at_ms: self.checker.ms(due), from, to, bytes, channel, priority });
        let priority = splitmesh_sharing::Priority::ALL[priority as usize];
        let request =
            Request { due, to: OfficeId(to as u32), bytes, seed: self.random.u64(..), deadline, channel, priority };
        self.checker.requests.push(request);
        self.at_office(from, |node, context| {
            node.requests.insert(row, request);
            context.events.at(due, Event::Serve);
        });
        row
    }

    pub fn cancel(&mut self, row: usize) {
        let Some(id) = self.id(row) else { return };
        self.checker.trace(format_args!("{id} is cancelled"));
        self.at_office(id.from.0 as usize, |_, context| {
            context.events.after(0, Event::Office(context.starts, OfficeEvent::Cancel(id)))
        });
    }

    /// The recipient's application gives up on a message that it cannot read.
    pub fn discard(&mut self, id: MessageId) {
        self.at_office(id.to.0 as usize, |node, context| {
            node.discard(id);
            context.events.after(0, Event::Serve);
        });
    }

    /// The recipient's application removes a message without taking it.
    pub fn reject(&mut self, row: usize, words: &str) {
        let Some(id) = self.id(row) else { return };
        self.at_office(id.to.0 as usize, |node, context| {
            node.reject(id, words);
            context.events.after(0, Event::Serve);
        });
    }

    /// The words that its sender's disk has.
    pub fn rejection(&self, row: usize) -> Option<&str> {
        let id = self.id(row)?;
        self.office_node(id.from.0 as usize).disk.tables.sent.get(&id)?.rejection.as_deref()
    }

    /// `None` unless it is in its recipient's inbox.
    pub fn is_date_in_doubt(&self, row: usize) -> Option<bool> {
        let id = self.id(row)?;
        let received = self.office_node(id.to.0 as usize).disk.tables.inbox.values().find(|it| it.message.id == id)?;
        Some(received.content.as_ref()?.envelope.undated_at_ms.is_some())
    }

    /// `None` unless it is in its recipient's inbox.
    pub fn received_at(&self, row: usize) -> Option<Duration> {
        let id = self.id(row)?;
        let received = self.office_node(id.to.0 as usize).disk.tables.inbox.values().find(|it| it.message.id == id)?;
        received.message.received_at_ms.map(Duration::from_millis)
    }

    /// What an office's disk says of itself.
    pub fn header(&self, office: usize) -> Header {
        self.office_node(office).disk.tables.header
    }

    /// Of all the parcels that ever passed the mailbox, how many messages of `from` the key and disk of `to` now open.
    pub fn opened_by_seizure(&self, mailbox: usize, from: usize, to: usize) -> usize {
        use splitmesh_protocol::wire::{Item, Keyring, Opened, PairSecret};
        let (identity, theirs) =
            (&self.host(Node::Office(to)).identity, self.host(Node::Office(from)).identity.public());
        let secret = identity.agree(theirs).expect("both keys are sound");
        let pair = PairSecret { secret, network: self.deployment.network.roster.network(), theirs };
        let keys = Keyring::new(identity, self.office_node(to).disk.tables.sealing_keys.clone());
        let opened = self.office_node(mailbox).hoarded().filter_map(|parcel| pair.open(identity, &keys, parcel));
        opened.filter(|it| matches!(it, Opened::Mail(header, _) if matches!(header.item, Item::Message { .. }))).count()
    }

    pub fn answer_to(&self, row: usize) -> Answer {
        self.office_node(self.workload.traffic[row].from).answers.get(&row).copied().unwrap_or(Answer::Awaited)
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
        self.id(row).and_then(|id| self.office_node(id.from.0 as usize).disk.progress(id))
    }

    pub fn activity(&self, row: usize) -> Option<Activity> {
        let id = self.id(row)?;
        let priority = splitmesh_sharing::Priority::ALL[self.workload.traffic[row].priority as usize];
        Some(self.office_node(id.from.0 as usize).office()?.activity(id, priority))
    }

    /// Each row that was read and when, in the order that each office read them.
    pub fn readings(&self) -> impl ExactSizeIterator<Item = (usize, Duration)> {
        let since_origin = |time| Duration::from_nanos(time - self.checker.origin);
        self.checker.readings.iter().map(move |reading| (reading.row, since_origin(reading.at)))
    }

    /// From when a row was due until it was first read.
    pub fn wait_of(&self, row: usize) -> Option<Duration> {
        let reading = self.checker.readings.iter().find(|reading| reading.row == row)?;
        Some(Duration::from_nanos(reading.at - self.checker.requests[row].due))
    }

    pub fn unsettled(&self, office: usize) -> impl Iterator<Item = Outgoing> {
        self.office_node(office).disk.unsettled()
    }

    /// Runs until all clients have their answers and all outboxes are empty, or for `limit`. Returns whether they are.
    pub fn settle(&mut self, limit: Duration) -> bool {
        let is_settled =
            |sim: &Self, office| sim.office_node(office).requests.is_empty() && sim.unsettled(office).next().is_none();
        self.run_until(limit, |sim| (0..sim.offices()).all(|office| is_settled(sim, office)))
    }

    pub fn status(&self, office: usize) -> Option<OfficeStatus> {
        Some(self.office_node(office).office()?.status(self.host(Node::Office(office)).context.clock_at(self.now)))
    }

    pub fn network_time(&self, office: usize) -> Option<Duration> {
        self.office_node(office).office()?.report_clock(self.host(Node::Office(office)).context.clock_at(self.now))
    }

    /// What `fleet --relays` shows at a plain office.
    pub fn verdicts(
        &self,
        observer: usize,
    ) -> Option<BTreeMap<splitmesh_flow::Slot, splitmesh_protocol::RelayVerdict>> {
        let (office, now) =
            (self.office_node(observer).office()?, self.host(Node::Office(observer)).context.clock_at(self.now));
        Some(splitmesh_protocol::verdicts(office.roster(), office.id(), office.relay_findings(now)))
    }

    /// `None` while the node is down.
    pub fn roster_of(&self, node: Node) -> Option<&splitmesh_roster::Roster> {
        self.host(node).role.roster()
    }

    pub fn relay_stats(&self, relay: usize) -> Option<RelayStats> {
        self.relay_node(relay).relay().map(Relay::stats)
    }

    /// A node's uplink and downlink, with their counts from time 0.
    pub fn pipes(&self, node: Node) -> (Pipe, Pipe) {
        let sockets = &self.host(node).sockets;
        (sockets.up, sockets.down)
    }

    /// Through all its restarts.
    pub fn dials(&self, node: Node) -> u64 {
        self.host(node).sockets.dialled.into()
    }

    /// The newest roster, and the keys that the network was founded with.
    pub fn founded(&self) -> &Founded {
        &self.deployment.network
    }

    /// The key of what one office sends another.
    pub fn key_between(&self, from: usize, to: usize) -> Option<TagKey> {
        let identity = &self.host(Node::Office(from)).identity;
        super::keys::between(identity, &self.deployment.network.roster, OfficeId(to as u32))
    }

    /// How often each outcome, warning and rare case has come up.
    pub fn counts(&self) -> &BTreeMap<&'static str, u64> {
        &self.checker.counts
    }

    /// The breaches so far.
    pub fn breaches(&mut self) -> &[Breach] {
        self.checker.check_coalitions(&self.workload);
        &self.checker.breaches
    }
}
