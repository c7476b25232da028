//! What a real node's link thread does: it starts a machine, feeds it, and carries out what it asks.

use super::agenda::{MICROSECOND, MILLISECOND, Nanos, nanos};
use super::network::{EndId, NodeIndex};
use super::pipe::{Packet, frames};
use super::world::{Event, Process, Sim, Weather};
use crate::check::Promise;
use crate::jammer::Jammer;
use crate::tap::Tap;
use crate::workload::Node;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Relay, StartError, Time};
use splitmesh_roster::OfficeId;

/// One turn of a real event loop.
const TURN: Nanos = 10 * MICROSECOND;
/// A machine that asks for this many turns in a row would burn a real core.
const MAX_SPINS: u32 = 20_000;

impl Sim {
    pub(super) fn start(&mut self, node: NodeIndex) {
        let absent = matches!(self.node_at(node), Node::Relay(relay) if !self.posts[relay].present);
        if absent || self.hosts[node].process.is_some() {
            return;
        }
        let process = match self.node_at(node) {
            Node::Office(office) => self.start_office(office),
            Node::Relay(relay) => self.start_relay(node, relay),
        };
        let host = &mut self.hosts[node];
        match process {
            Ok(process) => host.process = Some(process),
            // A real node exits too, once it knows that its key is out of the roster.
            Err(StartError::NotEnrolled(_)) => return,
            Err(error) => {
                return self.witness.breach(Promise::ExactlyOnce, format_args!("a node cannot start: {error}"));
            }
        }
        (host.started_at, host.starts) = (self.agenda.now(), host.starts + 1);
        self.network.listen(node);
        if node < self.desks.len() {
            self.serve_clients(node);
        }
        self.drive(node);
    }

    fn start_relay(&mut self, node: NodeIndex, relay: usize) -> Result<Process, StartError> {
        let host = &self.hosts[node];
        let machine = Relay::new(&host.identity, host.roster_file.clone(), self.random.u64(..), Time::ZERO)?;
        let mut jammer = Jammer::new(machine, self.random.u64(..));
        jammer.set(self.posts[relay].jamming);
        Ok(Process::Relay(Box::new(Tap::new(jammer, self.options.observe.into()))))
    }

    /// After a power cut its peers hear nothing. Either way, any prefix of its unsynced writes survives.
    pub(super) fn stop(&mut self, node: NodeIndex, power_cut: bool) {
        match self.node_at(node) {
            Node::Office(office) => self.keep_some_writes(office),
            Node::Relay(relay) => {
                self.read_tap(relay);
                self.posts[relay].jammed = self.jammed(relay);
            }
        }
        self.network.shut_down(&mut self.agenda, node, !power_cut);
        let host = &mut self.hosts[node];
        (host.process, host.paused, host.wake_at, host.spins) = (None, false, Nanos::MAX, 0);
        host.backlog.clear();
    }

    /// Counts one step of a node. False if it crashed instead of taking it.
    pub(super) fn survives_step(&mut self, node: NodeIndex) -> bool {
        let Some(fuse) = &mut self.hosts[node].fuse else { return true };
        if let Some(steps) = fuse.steps.checked_sub(1) {
            fuse.steps = steps;
            return true;
        }
        let fuse = *fuse;
        self.hosts[node].fuse = None;
        self.trace(format_args!("{:?} crashes", self.node_at(node)));
        self.witness.mark("crash between two steps");
        self.network.flush(&mut self.agenda);
        self.stop(node, fuse.power_cut);
        self.agenda.after(nanos(fuse.down_for), Event::Restart(node));
        false
    }

    pub(super) fn land(&mut self, end: EndId, packet: Packet) {
        let Some((node, _)) = self.network.owner(end) else { return };
        let key = |sim: &Self| sim.hosts[sim.network.peer_node(end)].identity.public();
        match packet {
            Packet::Syn => {}
            Packet::SynAck => self.network.transmit(&mut self.agenda, end, Packet::ClientHello),
            Packet::ClientHello => self.answer_hello(node, end),
            Packet::ServerHello => {
                self.network.transmit(&mut self.agenda, end, Packet::Finished);
                self.land(end, Packet::Finished);
            }
            Packet::Finished => {
                let key = key(self);
                self.tell(end, |machine, now, link| machine.on_connected(now, link, key));
            }
            Packet::Data(data) => self.read(node, end, &data),
            Packet::Close => {
                let link = self.network.owner(end).and_then(|(_, link)| link);
                self.network.forget(end);
                self.tell_of(node, link, |machine, now, link| machine.on_closed(now, link));
            }
        }
    }

    fn answer_hello(&mut self, node: NodeIndex, end: EndId) {
        let now = self.clock(node);
        let link = match &mut self.hosts[node].process {
            Some(Process::Relay(relay)) => relay.on_incoming(now),
            _ => None,
        };
        let Some(link) = link else { return self.network.close(&mut self.agenda, end) };
        self.network.accept(end, link);
        self.network.transmit(&mut self.agenda, end, Packet::ServerHello);
        self.drive(node);
    }

    fn read(&mut self, node: NodeIndex, end: EndId, data: &[u8]) {
        let Some((_, Some(link))) = self.network.owner(end) else { return };
        self.network.consumed(&mut self.agenda, end, data.len());
        let (now, meddling) = (self.clock(node), self.sieve.is_some() || self.weather != Weather::default());
        for frame in frames(data) {
            self.network.place_mut(node).down.frames += 1;
            if (!meddling || self.lets_through(node, end, frame))
                && let Some(process) = &mut self.hosts[node].process
            {
                process.machine().on_frame(now, link, frame);
            }
        }
        self.drive(node);
    }

    fn lets_through(&mut self, node: NodeIndex, end: EndId, bytes: &[u8]) -> bool {
        let (Ok(frame), at) = (Frame::parse(bytes), self.node_at(node)) else { return true };
        if self.sieve.as_mut().is_some_and(|sieve| !sieve(at, &frame)) {
            return false;
        }
        if !matches!(frame, Frame::Forward { .. } | Frame::Pass { .. } | Frame::Deliver { .. }) {
            return true;
        }
        let Weather { lose, repeat, put_off, put_off_for, .. } = self.weather;
        let [lost, repeated, put_off] = [lose, repeat, put_off].map(|chance| self.random.f64() < chance);
        if repeated || put_off {
            self.agenda.after(self.random.u64(..=nanos(put_off_for)), Event::Stray { end, frame: bytes.to_vec() });
        }
        !(lost || put_off)
    }

    pub(super) fn tell(&mut self, end: EndId, input: impl FnOnce(&mut dyn Machine, Time, LinkId)) {
        if let Some((node, link)) = self.network.owner(end) {
            self.tell_of(node, link, input);
        }
    }

    fn tell_of(&mut self, node: NodeIndex, link: Option<LinkId>, input: impl FnOnce(&mut dyn Machine, Time, LinkId)) {
        let now = self.clock(node);
        if let (Some(process), Some(link)) = (&mut self.hosts[node].process, link) {
            input(process.machine(), now, link);
            self.drive(node);
        }
    }

    pub(super) fn wake(&mut self, node: NodeIndex) {
        let (host, now) = (&mut self.hosts[node], self.agenda.now());
        if host.wake_at > now {
            return;
        }
        host.wake_at = Nanos::MAX;
        if host.wanted_wake <= now { self.drive(node) } else { self.set_alarm(node) }
    }

    /// Lets a machine act on its inputs, and carries out all that it asks.
    pub(super) fn drive(&mut self, node: NodeIndex) {
        let now = self.clock(node);
        let Some(process) = &mut self.hosts[node].process else { return };
        let sleep = nanos(process.machine().advance(now).saturating_sub(now));
        let is_up = match self.node_at(node) {
            Node::Office(office) => self.take_tasks(office),
            Node::Relay(relay) => {
                self.read_tap(relay);
                true
            }
        };
        if !(is_up && self.take_link_actions(node) && self.take_notices(node)) {
            return;
        }
        self.network.flush(&mut self.agenda);

        let host = &mut self.hosts[node];
        host.spins = if sleep == 0 { host.spins + 1 } else { 0 };
        // A real poll sleeps for whole milliseconds.
        let sleep = if sleep == 0 && host.spins < MAX_SPINS {
            TURN
        } else {
            sleep.div_ceil(MILLISECOND).max(1).saturating_mul(MILLISECOND)
        };
        host.wanted_wake = self.agenda.now().saturating_add(sleep);
        if host.spins == MAX_SPINS {
            let name = self.workload.name_of(self.node_at(node));
            self.witness.breach(Promise::WholeRecord, format_args!("{name} spins, and never sleeps"));
        }
        self.set_alarm(node);
    }

    /// An alarm that is already set for earlier stays, and sets the next when it rings.
    fn set_alarm(&mut self, node: NodeIndex) {
        let host = &mut self.hosts[node];
        if host.wanted_wake < host.wake_at {
            host.wake_at = host.wanted_wake;
            self.agenda.at(host.wake_at, Event::Wake(node));
        }
    }

    fn take_link_actions(&mut self, node: NodeIndex) -> bool {
        while let Some(action) = self.hosts[node].process.as_mut().and_then(|process| process.machine().poll_link()) {
            if !self.survives_step(node) {
                return false;
            }
            match action {
                LinkAction::Dial { link, address } => self.dial(node, link, &address),
                LinkAction::Close { link } => self.network.close_link(&mut self.agenda, node, link),
                LinkAction::Send { link, frame } => {
                    if let (true, Some(Process::Office(process))) = (self.options.thorough, &self.hosts[node].process) {
                        self.witness.sent(OfficeId(node as u32), &frame, process.office.roster().rules());
                    }
                    if self.options.trace && node < self.desks.len() {
                        self.trace_frame(node, link, &frame);
                    }
                    self.network.write(node, link, &frame);
                }
            }
        }
        true
    }

    fn trace_frame(&self, office: usize, link: LinkId, frame: &[u8]) {
        let Ok(Frame::Forward { to, via, body }) = Frame::parse(frame) else { return };
        let end = self.network.links(office).into_iter().find(|(own, _)| *own == link);
        let first = end.map(|(_, end)| self.posts[self.network.peer_node(end) - self.desks.len()].slot);
        let lane: Vec<String> = first.into_iter().chain(via).map(|slot| slot.to_string()).collect();
        let what = match Body::parse(body) {
            Ok(Body::Share(header, _)) => format!("share {} of {:016x}-{}", header.index, header.run.0, header.seq),
            Ok(Body::Talk(talk)) => format!("{talk:x?}"),
            Err(error) => error.to_string(),
        };
        self.trace(format_args!("office {office} sends to {} by {}: {what}", to.0, lane.join(" ")));
    }

    /// An address leads to a relay that is present if it can, and otherwise to a closed port.
    fn dial(&mut self, node: NodeIndex, link: LinkId, address: &str) {
        let Some(listed) = self.addresses.get(address) else {
            return self
                .witness
                .breach(Promise::WholeRecord, format_args!("a node dialled {address}, which nobody has"));
        };
        let first = self.random.usize(..listed.len());
        let mut in_turn = listed[first..].iter().chain(&listed[..first]).copied();
        let to = in_turn.find(|&to| self.posts[to - self.desks.len()].present).unwrap_or(listed[first]);
        self.network.dial(&mut self.agenda, node, link, to);
    }

    fn take_notices(&mut self, node: NodeIndex) -> bool {
        while let Some(notice) = self.hosts[node].process.as_mut().and_then(|process| process.machine().poll_notice()) {
            if !self.survives_step(node) {
                return false;
            }
            let host = &mut self.hosts[node];
            match (notice, &host.process) {
                (Notice::RosterUpdated(_), Some(process)) => host.roster_file = process.roster().clone(),
                (Notice::Warning(warning), _) => {
                    self.witness.mark(warning.kind());
                    self.trace(format_args!("{:?} warns: {warning}", self.node_at(node)));
                }
                _ => {}
            }
        }
        true
    }

    fn read_tap(&mut self, relay: usize) {
        let (post, node) = (&self.posts[relay], self.index_of(Node::Relay(relay)));
        if let Some(Process::Relay(tap)) = &mut self.hosts[node].process {
            while let Some(observation) = tap.poll_observation() {
                self.witness.sighted(post.in_record, post.slot, &observation);
            }
        }
    }

    /// On how many frames a relay has misbehaved.
    pub(super) fn jammed(&self, relay: usize) -> u64 {
        let running = match &self.hosts[self.index_of(Node::Relay(relay))].process {
            Some(Process::Relay(tap)) => tap.inner().jammed(),
            _ => 0,
        };
        self.posts[relay].jammed + running
    }
}
