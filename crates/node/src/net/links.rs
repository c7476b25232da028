//! The link loop: carries out a machine's actions, sleeps, and feeds it what arrives.

use super::Clock;
use super::dialler::Dialler;
use super::gathering::Gathering;
use super::link::{Link, LinkError, PRESSURE, Scratch};
use super::proxy::Proxy;
use super::session::Session;
use super::tls::{OtherVersion, Tls};
use super::transport::{Event, SocketId, Transport, Waker};
use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use splitmesh_protocol::{LinkAction, LinkId, Machine, Time};
use splitmesh_roster::Identity;
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

/// A turn stops reading after this much, so that output and timers keep up with a flood.
const READ_PER_TURN: usize = 256 << 10;
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// Carries a machine's links: on its own thread, or on [several others](super::LinkThreads).
pub trait Carrier {
    fn now(&self) -> Time;

    fn waker(&self) -> Waker;

    fn is_stopped(&self) -> bool;

    /// One turn: carries out the machine's link actions, sleeps until `due`, input or a wake, and feeds it
    /// the input. Advance the machine before each call.
    fn exchange(&mut self, machine: &mut impl Machine, due: Time) -> Result<()>;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkStats {
    pub sockets: usize,
    /// TLS records included, TCP/IP not.
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub tls_errors: u64,
}

pub struct Links<T> {
    transport: T,
    tls: Tls,
    clock: Clock,
    waker: Waker,
    dialler: Dialler,
    /// Indexed by socket.
    links: Vec<Option<Link>>,
    sockets: FxHashMap<LinkId, SocketId>,
    events: Vec<Event>,
    /// Links take turns, one read each.
    read_queue: VecDeque<SocketId>,
    write_queue: VecDeque<SocketId>,
    scratch: Scratch,
    /// The machine was told something while its actions were carried out, so it must advance before any sleep.
    machine_has_news: bool,
    gathering: Gathering,
    stats: LinkStats,
}

impl<T: Transport> Carrier for Links<T> {
    fn now(&self) -> Time {
        self.clock.now()
    }

    fn waker(&self) -> Waker {
        self.waker.clone()
    }

    fn is_stopped(&self) -> bool {
        self.waker.is_stopped()
    }

    fn exchange(&mut self, machine: &mut impl Machine, due: Time) -> Result<()> {
        while let Some(action) = machine.poll_link() {
            self.carry_out(action, machine);
        }
        let is_busy = self.flush(machine);
        let due = due.min(self.dialler.due());
        let sleep = if is_busy { Duration::ZERO } else { self.pause_for_burst(due).min(LONGEST_SLEEP) };
        self.sleep_and_feed(machine, sleep).map(drop)
    }
}

impl<T: Transport> Links<T> {
    pub fn new(identity: &Identity, transport: T, clock: Clock) -> Result<Self> {
        let waker = transport.waker();
        Ok(Self {
            transport,
            tls: Tls::new(identity).context("cannot use the node's key for TLS")?,
            clock,
            dialler: Dialler::new(waker.clone()),
            waker,
            links: Vec::new(),
            sockets: FxHashMap::default(),
            events: Vec::new(),
            read_queue: VecDeque::new(),
            write_queue: VecDeque::new(),
            scratch: Scratch::new(),
            machine_has_news: false,
            gathering: Gathering::default(),
            stats: LinkStats::default(),
        })
    }

    /// For an office, whose frames come in bursts: during one, turns start at least `period` apart.
    pub fn gather_bursts(&mut self, period: Duration) {
        self.gathering = Gathering::every(period);
    }

    pub fn use_proxy(&mut self, proxy: Proxy) {
        self.dialler.proxy = proxy;
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats { sockets: self.sockets.len(), ..self.stats }
    }

    /// Writes what actions have queued, and dials. Says whether there is more to do before any sleep.
    pub(super) fn flush(&mut self, machine: &mut impl Machine) -> bool {
        while let Some(socket) = self.write_queue.pop_front() {
            self.write(socket, machine);
        }
        self.advance_dials(machine);
        mem::take(&mut self.machine_has_news) || !self.read_queue.is_empty()
    }

    /// Says whether any link had input.
    pub(super) fn sleep_and_feed(&mut self, machine: &mut impl Machine, sleep: Duration) -> Result<bool> {
        let mut events = mem::take(&mut self.events);
        self.transport.wait(sleep, &mut events).context("cannot wait for the network")?;

        let now = self.now();
        for event in events.drain(..) {
            self.on_event(event, machine, now);
        }
        self.events = events;
        let links_with_input = self.read_queue.len();
        self.read_in_turns(machine, now);
        self.gathering.on_turn(now, links_with_input, machine.turn_gap().max(machine.burst_gap()));
        self.machine_has_news = false;
        Ok(links_with_input > 0)
    }

    /// Returns the time that is then left until `due`.
    fn pause_for_burst(&self, due: Time) -> Duration {
        if let Some(until) = self.gathering.pause_until() {
            self.waker.pause(until.min(due).saturating_sub(self.now()));
        }
        due.saturating_sub(self.now())
    }

    pub(super) fn carry_out(&mut self, action: LinkAction, machine: &mut impl Machine) {
        match action {
            LinkAction::Send { link, frame } => self.send(link, frame, machine),
            LinkAction::Close { link } => self.close(link),
            LinkAction::ResendOften { link, is_on } => {
                self.sockets.get(&link).into_iter().for_each(|socket| self.transport.resend_often(*socket, is_on));
            }
            LinkAction::Dial { link, addresses } => self.dialler.start(self.clock.now(), link, &addresses),
        }
    }

    fn send(&mut self, id: LinkId, frame: Vec<u8>, machine: &mut impl Machine) {
        let Some(&socket) = self.sockets.get(&id) else { return self.send_when_connected(id, frame, machine) };
        let Some(link) = link_at(&mut self.links, socket) else { return };
        match link.queue(frame) {
            Err(error) => self.fail(socket, &error, machine),
            Ok(()) if link.unsent() > PRESSURE => self.write(socket, machine),
            Ok(()) => write_later(&mut self.write_queue, link, socket),
        }
    }

    fn send_when_connected(&mut self, id: LinkId, frame: Vec<u8>, machine: &mut impl Machine) {
        let Some(link) = self.dialler.link(id) else { return };
        if link.queue(frame).is_err() {
            self.close(id);
            self.report_closed(id, machine);
        } else {
            self.machine_has_news |= link.report_pressure(machine, &self.clock);
        }
    }

    fn write(&mut self, socket: SocketId, machine: &mut impl Machine) {
        let Some(link) = link_at(&mut self.links, socket) else { return };
        link.in_write_queue = false;
        match link.write(&mut self.transport, socket, &mut self.scratch) {
            Ok(written) => self.stats.bytes_written += written as u64,
            Err(error) => return self.fail(socket, &error, machine),
        }
        self.machine_has_news |= link.report_pressure(machine, &self.clock);
    }

    fn on_event(&mut self, event: Event, machine: &mut impl Machine, now: Time) {
        if let Some(link) = self.dialler.on_event(now, event, &mut self.transport) {
            self.insert(event.socket(), link);
            return self.on_event(Event::Writable(event.socket()), machine, now);
        }
        match event {
            Event::Accepted(socket) => match machine.on_incoming(now) {
                Some(id) => self.accept(id, socket, machine),
                None => self.transport.close(socket),
            },
            Event::Writable(socket) => {
                let Some(link) = link_at(&mut self.links, socket) else { return };
                match link.on_writable(&self.tls) {
                    Ok(()) if link.unsent() == 0 => {}
                    Ok(()) => write_later(&mut self.write_queue, link, socket),
                    Err(error) => self.fail(socket, &error, machine),
                }
            }
            Event::Readable(socket) | Event::HungUp(socket) => {
                let Some(link) = link_at(&mut self.links, socket) else { return };
                link.hung_up |= event == Event::HungUp(socket);
                if !mem::replace(&mut link.in_read_queue, true) {
                    self.read_queue.push_back(socket);
                }
            }
        }
    }

    fn read_in_turns(&mut self, machine: &mut impl Machine, now: Time) {
        let mut total = 0;
        while total < READ_PER_TURN
            && let Some(socket) = self.read_queue.pop_front()
        {
            let Some(link) = link_at(&mut self.links, socket).filter(|link| link.in_read_queue) else { continue };
            match link.read(&mut self.transport, socket, &mut self.scratch, machine, now) {
                Ok(read) => {
                    total += read;
                    link.in_read_queue = link.has_more_after(read);
                    self.read_queue.extend(link.in_read_queue.then_some(socket));
                    if link.unsent() > 0 {
                        write_later(&mut self.write_queue, link, socket);
                    }
                }
                Err(error) => self.fail(socket, &error, machine),
            }
        }
        self.stats.bytes_read += total as u64;
    }

    fn accept(&mut self, id: LinkId, socket: SocketId, machine: &mut impl Machine) {
        match Session::server(&self.tls) {
            Ok(session) => self.insert(socket, Link::new(id, Some(session))),
            Err(error) => {
                tracing::error!(%error, "cannot start a TLS session");
                self.transport.close(socket);
                self.report_closed(id, machine);
            }
        }
    }

    fn advance_dials(&mut self, machine: &mut impl Machine) {
        for id in self.dialler.advance(self.clock.now(), &mut self.transport) {
            self.report_closed(id, machine);
        }
        if self.dialler.upkeep_due() < Time::MAX {
            self.relieve_a_gateway(machine);
        }
    }

    /// The machine dials the link again when it sees fit, and that goes to the emptiest gateway.
    fn relieve_a_gateway(&mut self, machine: &mut impl Machine) {
        let find = |gateway| self.links.iter().flatten().find(|link| link.idles_at(gateway)).map(|link| link.id);
        let Some(id) = self.dialler.proxy.standings().take_move(self.clock.now(), find) else { return };
        self.close(id);
        self.report_closed(id, machine);
    }

    fn close(&mut self, id: LinkId) {
        self.dialler.take(id, &mut self.transport);
        let Some(&socket) = self.sockets.get(&id) else { return };
        if let Some(link) = link_at(&mut self.links, socket) {
            // A failure changes nothing: the link is ending anyway.
            self.stats.bytes_written += link.write(&mut self.transport, socket, &mut self.scratch).unwrap_or(0) as u64;
        }
        self.remove(socket);
    }

    fn fail(&mut self, socket: SocketId, error: &LinkError, machine: &mut impl Machine) {
        let Some(link) = self.remove(socket) else { return };
        tracing::debug!(link = link.id.0, %error, "link lost");
        if let LinkError::Tls(error) = error {
            self.stats.tls_errors += 1;
            OtherVersion::behind(error).into_iter().for_each(|old| machine.on_other_version(self.now(), old.0));
        }
        self.report_closed(link.id, machine);
    }

    fn report_closed(&mut self, id: LinkId, machine: &mut impl Machine) {
        machine.on_closed(self.now(), id);
        self.machine_has_news = true;
    }

    fn insert(&mut self, socket: SocketId, link: Link) {
        if self.links.len() <= socket.0 {
            self.links.resize_with(socket.0 + 1, || None);
        }
        self.sockets.insert(link.id, socket);
        self.links[socket.0] = Some(link);
    }

    fn remove(&mut self, socket: SocketId) -> Option<Link> {
        let link = self.links.get_mut(socket.0)?.take()?;
        self.sockets.remove(&link.id);
        self.transport.close(socket);
        Some(link)
    }
}

fn link_at(links: &mut [Option<Link>], socket: SocketId) -> Option<&mut Link> {
    links.get_mut(socket.0)?.as_mut()
}

fn write_later(queue: &mut VecDeque<SocketId>, link: &mut Link, socket: SocketId) {
    if !mem::replace(&mut link.in_write_queue, true) {
        queue.push_back(socket);
    }
}
