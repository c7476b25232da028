//! A workload's actions, and the faults that only a simulator can cause.

use super::agenda::nanos;
use super::desk::{Ailments, OfficeEvent};
use super::disk::Disk;
use super::network::NodeIndex;
use super::world::{Fuse, Process, Sieve, Sim, Weather, address};
use crate::jammer::Jamming;
use crate::workload::{Action, Fault, Jam, Node, Relay, Target};
use anyhow::Result;
use splitmesh_flow::OperatorId;
use splitmesh_protocol::MessageId;
use splitmesh_roster::{OfficeId, Update};
use std::time::Duration;

impl Sim {
    pub fn act(&mut self, action: Action) -> Result<()> {
        self.note(action);
        match action {
            Action::Jam { relay, jam } => self.jam(relay, with_jam(self.posts[relay].jamming, jam)),
            Action::Honest { relay } => self.jam(relay, Jamming::default()),
            Action::Leave { relay } => {
                self.posts[relay].present = false;
                self.stop(self.index_of(Node::Relay(relay)), false);
            }
            Action::Join { relay } => self.join(relay)?,
            Action::Kill(target) => self.each(target, |sim, node| sim.stop(node, false)),
            Action::Start(target) => self.each(target, Self::start),
            Action::Pause(target) => {
                self.each(target, |sim, node| sim.hosts[node].paused = sim.hosts[node].process.is_some())
            }
            Action::Resume(target) => self.each(target, |sim, node| {
                sim.hosts[node].paused = false;
                sim.catch_up(node);
            }),
            Action::Cut(target) => {
                self.each(target, |sim, node| sim.network.set_cut(&mut sim.agenda, node, true, true))
            }
            Action::Heal(target) => {
                self.each(target, |sim, node| sim.network.set_cut(&mut sim.agenda, node, false, false))
            }
            Action::Snapshot { office } => self.desks[office].snapshot = Some(self.desks[office].disk.clone()),
            Action::Restore { office } => {
                self.roll_back(office, self.desks[office].snapshot.clone().unwrap_or_default())
            }
            Action::Wipe { office } => self.roll_back(office, Disk::default()),
            // The machines are never given a wall clock, so there is nothing to shift.
            Action::Skew { .. } => {}
        }
        Ok(())
    }

    fn note(&mut self, action: Action) {
        self.trace(format_args!("{action:?}"));
        self.workload.faults.push(Fault { at_ms: self.ms(self.agenda.now()), action });
    }

    fn each(&mut self, target: Target, mut action: impl FnMut(&mut Self, NodeIndex)) {
        for node in self.workload.nodes_of(target) {
            action(self, self.index_of(node));
        }
    }

    fn catch_up(&mut self, node: NodeIndex) {
        for event in std::mem::take(&mut self.hosts[node].backlog) {
            self.handle(event);
        }
    }

    pub(super) fn jam(&mut self, relay: usize, jamming: Jamming) {
        let node = self.index_of(Node::Relay(relay));
        self.posts[relay].jamming = jamming;
        if let Some(Process::Relay(tap)) = &mut self.hosts[node].process {
            tap.inner_mut().set(jamming);
        }
        if !self.hosts[node].paused {
            self.drive(node);
        }
    }

    fn join(&mut self, relay: usize) -> Result<()> {
        let node = self.index_of(Node::Relay(relay));
        self.hosts[node].identity = self.deployment.enrol(&self.workload, relay, address(relay))?;
        self.hosts[node].roster_file = self.deployment.network.roster.clone();
        self.posts[relay].present = true;
        self.publish_address(relay);
        self.start(node);
        Ok(())
    }

    /// A new relay joins in the slot of `relay`, which must have left. Returns its place in the workload.
    pub fn replace(&mut self, relay: usize) -> Result<usize> {
        let new = self.workload.relays.len();
        let successor =
            Relay { name: format!("successor-{new}"), joins_later: true, ..self.workload.relays[relay].clone() };
        self.workload.relays.push(successor);
        self.add_relay(new)?;
        self.act(Action::Join { relay: new })?;
        Ok(new)
    }

    fn roll_back(&mut self, office: usize, disk: Disk) {
        self.stop(office, false);
        self.witness.rolled_back(office, &disk);
        self.desks[office].disk = disk;
        self.start(office);
    }

    /// Stops a node with no word to its peers.
    pub fn cut_power(&mut self, node: Node) {
        self.note(Action::Kill(Target::Node(node)));
        self.stop(self.index_of(node), true);
    }

    /// The node crashes a few steps from now, or into its next start, and then starts again by itself.
    pub fn light_fuse(&mut self, node: Node, fuse: Option<Fuse>) {
        let node = self.index_of(node);
        self.hosts[node].fuse = fuse;
    }

    /// Silences only what the node sends, or only what it is sent. `Heal` ends it.
    pub fn cut_one_way(&mut self, node: Node, outward: bool) {
        let node = self.index_of(node);
        self.network.set_cut(&mut self.agenda, node, outward, !outward);
    }

    /// Resets one of the node's connections, as a middlebox might.
    pub fn reset_a_link(&mut self, node: Node) {
        if let Some((_, end)) = self.random.choice(self.network.links(self.index_of(node))) {
            self.agenda.after(0, super::world::Event::Land { end, packet: super::pipe::Packet::Close });
        }
    }

    pub fn set_deaf(&mut self, node: Node, deaf: bool) {
        let node = self.index_of(node);
        self.hosts[node].deaf = deaf;
        self.catch_up(node);
    }

    pub fn set_uplink(&mut self, node: Node, mbit_s: f64) {
        let node = self.index_of(node);
        self.network.place_mut(node).up.mbit_s = mbit_s;
    }

    pub fn set_weather(&mut self, weather: Weather) {
        self.trace(format_args!("{weather:?}"));
        (self.weather, self.network.jitter) = (weather, nanos(weather.jitter));
    }

    pub fn set_sieve(&mut self, sieve: Option<Sieve>) {
        self.sieve = sieve;
    }

    pub fn ail(&mut self, office: usize, change: impl FnOnce(&mut Ailments)) {
        change(&mut self.desks[office].ailments);
        self.trace(format_args!("office {office}: {:?}", self.desks[office].ailments));
        self.later(office, 0, OfficeEvent::Serve);
    }

    /// Flips a bit in a stored message, so that its checksum fails from now on.
    pub fn damage(&mut self, id: MessageId) {
        if let Some(sent) = self.desks[id.from.0 as usize].disk.sent.get_mut(&id) {
            sent.damaged = true;
            self.witness.damaged(id);
        }
    }

    /// Signs the change. No node knows of it until [`Self::hand_over`].
    pub fn revoke(&mut self, office: usize) -> Result<Update> {
        self.trace(format_args!("office {office} is revoked"));
        self.witness.revoked(office);
        Ok(self.deployment.network.revoke(OfficeId(office as u32))?)
    }

    /// Starts the office under a new key, with its old data or with none. The news spreads from its own roster.
    pub fn succeed(&mut self, office: usize, keep_data: bool) -> Result<()> {
        self.trace(format_args!("office {office} gets a new key"));
        self.stop(office, false);
        self.witness.revoked(office);
        self.hosts[office].identity = self.deployment.network.succeed(OfficeId(office as u32))?.0;
        self.hosts[office].roster_file = self.deployment.network.roster.clone();
        self.act(if keep_data { Action::Start(Target::Node(Node::Office(office))) } else { Action::Wipe { office } })
    }

    /// Signs the change. No node knows of it until [`Self::hand_over`].
    pub fn merge_owners(&mut self, first: usize, second: usize) -> Result<Update> {
        self.trace(format_args!("operators {first} and {second} have one owner"));
        self.witness.rules_tightened = true;
        Ok(self.deployment.network.merge_owners(OperatorId(first as u16), OperatorId(second as u16))?)
    }

    /// Gives a node a roster update. False if it is not running, or refuses it.
    pub fn hand_over(&mut self, node: Node, update: &Update) -> bool {
        let index = self.index_of(node);
        let (now, host) = (self.clock(index), &mut self.hosts[index]);
        let applied = match host.process.as_mut().filter(|_| !host.paused) {
            Some(Process::Office(process)) => process.office.submit_update(now, update),
            Some(Process::Relay(tap)) => tap.inner_mut().relay_mut().submit_update(now, update),
            None => return false,
        };
        self.trace(format_args!("{node:?} is handed a roster update: {applied:?}"));
        self.drive(index);
        applied.is_ok()
    }

    /// A thief sends `frame` on the `nth` link of an office that otherwise runs as usual.
    pub fn speak_as(&mut self, office: usize, nth: usize, frame: &[u8]) {
        self.witness.stolen(office);
        let links = self.network.links(office);
        if let Some(&(link, _)) = links.get(nth % links.len().max(1)) {
            self.network.write(office, link, frame);
            self.network.flush(&mut self.agenda);
        }
    }

    /// From now on only the policy's jammers are at work, so no message may be given up as stranded.
    pub fn declare_calm(&mut self) {
        self.trace(format_args!("calm"));
        self.witness.calm_since = Some(self.agenda.now());
    }
}

fn with_jam(jamming: Jamming, jam: Jam) -> Jamming {
    match jam {
        Jam::Drop { fraction } => Jamming { drop: fraction, ..jamming },
        Jam::Alter { fraction } => Jamming { alter: fraction, ..jamming },
        Jam::Hold { ms } => Jamming { hold: Duration::from_millis(ms), ..jamming },
        Jam::Replay => Jamming { replay: true, ..jamming },
        Jam::Forge => Jamming { forge: true, ..jamming },
        Jam::Misroute => Jamming { misroute: true, ..jamming },
    }
}
