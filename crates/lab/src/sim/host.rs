//! One machine through all its restarts. Like a real node's link thread, it feeds its office or relay and carries
//! out what that asks. It shares nothing with other hosts but packets.

use super::agenda::{MICROSECOND, MILLISECOND, Nanos, nanos};
use super::desk::Desk;
use super::local::{Event, Local, Step};
use super::pipe::{Packet, frames};
use super::post::Post;
use super::station::{Connection, Parcel, Station};
use super::surroundings::{Surroundings, Weather};
use crate::check::Promise;
use crate::workload::Node;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Time};
use splitmesh_roster::{Identity, Roster};

/// One turn of a real event loop.
const TURN: Nanos = 10 * MICROSECOND;
/// A machine that asks for this many turns in a row would burn a real core.
const MAX_SPINS: u32 = 20_000;

pub enum Role {
    Office(Box<Desk>),
    Relay(Box<Post>),
}

impl Role {
    /// `None` while it is down.
    pub fn machine(&mut self) -> Option<&mut dyn Machine> {
        match self {
            Self::Office(desk) => Some(desk.office_mut()?),
            Self::Relay(post) => Some(post.process.as_mut()?),
        }
    }

    pub fn roster(&self) -> Option<&Roster> {
        match self {
            Self::Office(desk) => Some(desk.office()?.roster()),
            Self::Relay(post) => Some(post.relay()?.roster()),
        }
    }
}

pub struct Host {
    node: Node,
    pub role: Role,
    pub local: Local,
    pub station: Station,
    pub identity: Identity,
    pub roster_file: Roster,
    pub paused: bool,
    /// It runs, and never reads from a link that is up.
    pub deaf: bool,
    /// What came while it was paused or deaf.
    backlog: Vec<Event>,
    alarm: Nanos,
    wake_at: Nanos,
    /// How often in a row its machine has asked to be called again at once.
    spins: u32,
}

impl Host {
    pub fn new(
        node: Node,
        role: Role,
        local: Local,
        station: Station,
        identity: Identity,
        roster_file: Roster,
    ) -> Self {
        let (paused, deaf, backlog, spins) = Default::default();
        let (alarm, wake_at) = (Nanos::MAX, Nanos::MAX);
        Self { node, role, local, station, identity, roster_file, paused, deaf, backlog, alarm, wake_at, spins }
    }

    pub fn run_to(&mut self, world: &Surroundings, time: Nanos) {
        while let Some(event) = self.local.agenda.next_until(time) {
            self.handle(world, event);
        }
    }

    fn handle(&mut self, world: &Surroundings, event: Event) {
        let is_held_up = match &event {
            Event::Arrive(_) | Event::Resend(_) | Event::UplinkTurns | Event::Start => false,
            Event::Land(Parcel { packet: Packet::Data(_) | Packet::Close, .. }) => self.paused || self.deaf,
            _ => self.paused,
        };
        match event {
            _ if is_held_up => self.backlog.push(event),
            Event::Arrive(parcel) => self.station.arrive(&mut self.local, world, parcel),
            Event::Resend(on) => self.station.resend(&mut self.local, world, on),
            Event::UplinkTurns => self.station.give_turns(&mut self.local, world),
            Event::Land(parcel) => self.land(world, parcel),
            Event::Pressure(on, blocked) => {
                self.tell(world, self.station.link(on), |machine, now, link| machine.on_pressure(now, link, blocked));
            }
            Event::Stray(on, frame) => {
                self.tell(world, self.station.link(on), |machine, now, link| machine.on_frame(now, link, &frame));
            }
            Event::Wake => self.wake(world),
            Event::Start => self.start(world),
            Event::Serve => self.at_desk(world, Desk::serve_clients),
            Event::Office(start, event) if start == self.local.starts => {
                self.at_desk(world, |desk, local| desk.handle(local, event));
            }
            Event::Office(..) => {}
        }
    }

    fn at_desk(&mut self, world: &Surroundings, work: impl FnOnce(&mut Desk, &mut Local) -> Step) {
        if let Role::Office(desk) = &mut self.role {
            let step = work(desk, &mut self.local).and_then(|()| self.try_drive(world));
            self.crash_unless(world, step);
        }
    }

    /// Takes what came while it was paused or deaf, unless it still is.
    pub fn catch_up(&mut self, world: &Surroundings) {
        std::mem::take(&mut self.backlog).into_iter().for_each(|event| self.handle(world, event));
    }

    pub fn start(&mut self, world: &Surroundings) {
        if self.role.machine().is_some() {
            return;
        }
        let (identity, roster, local) = (&self.identity, self.roster_file.clone(), &mut self.local);
        let started = match &mut self.role {
            Role::Office(desk) => desk.start(local, identity, roster),
            Role::Relay(post) if post.present => post.start(local, identity, roster),
            Role::Relay(_) => return,
        };
        if let Err(error) = started {
            return local
                .report(move |witness| witness.breach(Promise::ExactlyOnce, format_args!("no start: {error}")));
        }
        (local.started_at, local.starts) = (local.now(), local.starts + 1);
        local.agenda.after(0, Event::Serve);
        self.station.listening = true;
        self.drive(world);
    }

    /// After a power cut its peers hear nothing. Either way, any prefix of its unsynced writes survives.
    pub fn stop(&mut self, world: &Surroundings, power_cut: bool) {
        match &mut self.role {
            Role::Office(desk) => desk.stop(&mut self.local),
            Role::Relay(post) => post.stop(&mut self.local),
        }
        self.station.shut_down(&mut self.local, world, !power_cut);
        if power_cut {
            self.local.reboot();
        }
        (self.paused, self.alarm, self.wake_at, self.spins) = (false, Nanos::MAX, Nanos::MAX, 0);
        self.backlog.clear();
    }

    fn crash_unless(&mut self, world: &Surroundings, step: Step) {
        let (Err(fuse), node) = (step, self.node) else { return };
        self.local.trace(|| format!("{node:?} crashes"));
        self.local.mark("crash between two steps");
        self.station.flush(&mut self.local, world);
        self.stop(world, fuse.power_cut);
        self.local.agenda.after(nanos(fuse.down_for), Event::Start);
    }

    fn land(&mut self, world: &Surroundings, Parcel { on, packet }: Parcel) {
        match packet {
            Packet::Data(data) => self.read(world, on, &data),
            Packet::Close => {
                let link = self.station.forget(on);
                self.tell(world, link, |machine, now, link| machine.on_closed(now, link));
            }
            _ if !self.station.is_open(on) => {}
            Packet::Syn | Packet::Ack(_) => {}
            Packet::SynAck => self.station.transmit(&mut self.local, world, on, Packet::ClientHello),
            Packet::ClientHello => self.answer_hello(world, on),
            Packet::ServerHello | Packet::Finished => {
                if let Packet::ServerHello = packet {
                    self.station.transmit(&mut self.local, world, on, Packet::Finished);
                }
                let key = world.places[on.peer()].key;
                self.tell(world, self.station.link(on), |machine, now, link| machine.on_connected(now, link, key));
            }
        }
    }

    fn answer_hello(&mut self, world: &Surroundings, on: Connection) {
        let now = self.local.clock();
        let Some(link) = self.role.machine().and_then(|machine| machine.on_incoming(now)) else {
            return self.station.close(&mut self.local, world, on);
        };
        self.station.name(on, link);
        self.station.transmit(&mut self.local, world, on, Packet::ServerHello);
        self.drive(world);
    }

    fn read(&mut self, world: &Surroundings, on: Connection, data: &[u8]) {
        let Some(link) = self.station.read(&mut self.local, world, on, data.len()) else { return };
        let (now, meddling) = (self.local.clock(), world.sieve.is_some() || world.weather != Weather::default());
        for frame in frames(data) {
            self.station.down.frames += 1;
            if (!meddling || self.lets_through(world, on, frame))
                && let Some(machine) = self.role.machine()
            {
                machine.on_frame(now, link, frame);
            }
        }
        self.drive(world);
    }

    fn lets_through(&mut self, world: &Surroundings, on: Connection, bytes: &[u8]) -> bool {
        let Ok(frame) = Frame::parse(bytes) else { return true };
        if world.sieve.as_ref().is_some_and(|sieve| !sieve(self.node, &frame)) {
            return false;
        }
        if !matches!(frame, Frame::Forward { .. } | Frame::Pass { .. } | Frame::Deliver { .. }) {
            return true;
        }
        let (Weather { lose, repeat, put_off, put_off_for, .. }, local) = (world.weather, &mut self.local);
        let [lost, repeated, put_off] = [lose, repeat, put_off].map(|chance| local.random.f64() < chance);
        if repeated || put_off {
            local.agenda.after(local.random.u64(..=nanos(put_off_for)), Event::Stray(on, bytes.to_vec()));
        }
        !(lost || put_off)
    }

    fn tell(&mut self, world: &Surroundings, link: Option<LinkId>, input: impl FnOnce(&mut dyn Machine, Time, LinkId)) {
        if let (Some(machine), Some(link)) = (self.role.machine(), link) {
            input(machine, self.local.clock(), link);
            self.drive(world);
        }
    }

    fn wake(&mut self, world: &Surroundings) {
        if self.alarm <= self.local.now() {
            self.alarm = Nanos::MAX;
            if self.wake_at <= self.local.now() { self.drive(world) } else { self.set_alarm() }
        }
    }

    /// An alarm that is already set for earlier stays, and sets the next when it rings.
    fn set_alarm(&mut self) {
        if self.wake_at < self.alarm {
            self.alarm = self.wake_at;
            self.local.agenda.at(self.alarm, Event::Wake);
        }
    }

    /// Lets the machine act on its inputs, and carries out all that it asks.
    pub fn drive(&mut self, world: &Surroundings) {
        let step = self.try_drive(world);
        self.crash_unless(world, step);
    }

    fn try_drive(&mut self, world: &Surroundings) -> Step {
        let now = self.local.clock();
        let Some(machine) = self.role.machine().filter(|_| !self.paused) else { return Ok(()) };
        let sleep = nanos(machine.advance(now).saturating_sub(now));
        match &mut self.role {
            Role::Office(desk) => desk.take_tasks(&mut self.local)?,
            Role::Relay(post) => post.read_tap(&mut self.local),
        }
        while let Some(action) = self.role.machine().and_then(Machine::poll_link) {
            self.local.step()?;
            self.carry_out(world, action);
        }
        while let Some(notice) = self.role.machine().and_then(Machine::poll_notice) {
            self.local.step()?;
            self.take_notice(notice);
        }
        self.station.flush(&mut self.local, world);
        self.sleep(sleep);
        Ok(())
    }

    fn sleep(&mut self, time: Nanos) {
        self.spins = if time == 0 { self.spins.saturating_add(1) } else { 0 };
        if self.spins == MAX_SPINS {
            let node = self.node;
            self.local
                .report(move |witness| witness.breach(Promise::WholeRecord, format_args!("{node:?} never sleeps")));
        }
        // A real poll sleeps for whole milliseconds.
        let time = if (1..MAX_SPINS).contains(&self.spins) {
            TURN
        } else {
            time.div_ceil(MILLISECOND).max(1).saturating_mul(MILLISECOND)
        };
        self.wake_at = self.local.now().saturating_add(time);
        self.set_alarm();
    }

    fn carry_out(&mut self, world: &Surroundings, action: LinkAction) {
        let local = &mut self.local;
        match action {
            LinkAction::Dial { link, address } => match world.resolve(&address, &mut local.random) {
                Some(to) => self.station.dial(local, world, link, to),
                None => local
                    .report(move |witness| witness.breach(Promise::WholeRecord, format_args!("nobody has {address}"))),
            },
            LinkAction::Close { link } => {
                self.station.connection(link).into_iter().for_each(|on| self.station.close(local, world, on));
            }
            LinkAction::Send { link, frame } => {
                if let Role::Office(desk) = &self.role {
                    desk.watch_frame(local, &frame);
                    self.trace_frame(world, link, &frame);
                }
                self.station.write(link, &frame);
            }
        }
    }

    fn trace_frame(&mut self, world: &Surroundings, link: LinkId, frame: &[u8]) {
        let Some(Ok(Frame::Forward { to, via, body })) = self.local.tracing.then(|| Frame::parse(frame)) else {
            return;
        };
        let first = self.station.connection(link).and_then(|on| world.places[on.peer()].slot);
        let lane: Vec<String> = first.into_iter().chain(via).map(|slot| slot.to_string()).collect();
        let what = match Body::parse(body) {
            Ok(Body::Share(header, _)) => format!("share {} of {:016x}-{}", header.index, header.run.0, header.seq),
            other => format!("{other:x?}"),
        };
        let node = self.node;
        self.local.trace(|| format!("{node:?} sends to {} by {}: {what}", to.0, lane.join(" ")));
    }

    fn take_notice(&mut self, notice: Notice) {
        let node = self.node;
        match notice {
            Notice::RosterUpdated(_) => {
                self.role.roster().into_iter().for_each(|roster| self.roster_file = roster.clone())
            }
            Notice::Warning(warning) => {
                self.local.mark(warning.kind());
                self.local.trace(|| format!("{node:?} warns: {warning}"));
            }
        }
    }
}
