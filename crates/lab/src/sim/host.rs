//! One machine through all its restarts. Like a real node's link thread, it feeds its office or relay and carries
//! out what that asks. It shares nothing with other hosts but packets.

use super::context::{Context, Event, Step};
use super::events::{MICROSECOND, MILLISECOND, Nanos, nanos};
use super::member::MemberNode;
use super::network::{Impairment, Network};
use super::office::OfficeNode;
use super::pipe::{Packet, frames};
use super::relay::RelayNode;
use super::sockets::{Connection, Segment, Sockets};
use crate::check::Promise;
use crate::workload::Node;
use splitmesh_flow::Slot;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Time, Warning};
use splitmesh_roster::{Identity, Roster};

/// One turn of a real event loop.
const TURN: Nanos = 10 * MICROSECOND;
/// A machine that asks for this many turns in a row would burn a real core.
const MAX_SPINS: u32 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Clean,
    Kill,
    /// Its peers hear nothing.
    PowerCut,
}

pub enum Role {
    /// For an office of several members, only its log and its clients.
    Office(Box<OfficeNode>),
    Member(Box<MemberNode>),
    Relay(Box<RelayNode>),
}

impl Role {
    /// `None` while it is down.
    pub fn machine(&mut self) -> Option<&mut dyn Machine> {
        match self {
            Self::Office(node) => Some(node.office_mut()?),
            Self::Member(node) => Some(node.office_mut()?),
            Self::Relay(node) => Some(node.process.as_mut()?),
        }
    }

    pub fn roster(&self) -> Option<&Roster> {
        match self {
            Self::Office(node) => Some(node.office()?.roster()),
            Self::Member(node) => Some(node.office()?.roster()),
            Self::Relay(node) => Some(node.relay()?.roster()),
        }
    }
}

pub struct Host {
    pub node: Node,
    pub role: Role,
    pub context: Context,
    pub sockets: Sockets,
    pub identity: Identity,
    pub roster_file: Roster,
    pub paused: bool,
    /// It runs, and never reads from a link that is up.
    pub not_reading: bool,
    /// What came while it was paused or not reading.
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
        context: Context,
        sockets: Sockets,
        identity: Identity,
        roster_file: Roster,
    ) -> Self {
        let (paused, not_reading, backlog, spins) = Default::default();
        let (alarm, wake_at) = (Nanos::MAX, Nanos::MAX);
        Self {
            node,
            role,
            context,
            sockets,
            identity,
            roster_file,
            paused,
            not_reading,
            backlog,
            alarm,
            wake_at,
            spins,
        }
    }

    pub fn run_to(&mut self, network: &Network, time: Nanos) {
        while let Some(event) = self.context.events.next_until(time) {
            self.handle(network, event);
        }
    }

    fn handle(&mut self, network: &Network, event: Event) {
        let is_held_up = match &event {
            Event::Arrive(_) | Event::Resend(_) | Event::UplinkTurns | Event::Start | Event::Restart => false,
            Event::Land(Segment { packet: Packet::Data(_) | Packet::Close, .. }) => self.paused || self.not_reading,
            _ => self.paused,
        };
        match event {
            _ if is_held_up => self.backlog.push(event),
            Event::Arrive(segment) => self.sockets.arrive(&mut self.context, network, segment),
            Event::Resend(on) => self.sockets.resend(&mut self.context, network, on),
            Event::UplinkTurns => self.sockets.give_turns(&mut self.context, network),
            Event::Land(segment) => self.land(network, segment),
            Event::Pressure(on, blocked) => {
                self.tell(network, self.sockets.link(on), |machine, now, link| machine.on_pressure(now, link, blocked));
            }
            Event::Stray(on, frame) => {
                self.tell(network, self.sockets.link(on), |machine, now, link| machine.on_frame(now, link, &frame));
            }
            Event::Wake => self.wake(network),
            Event::Start => self.start(network),
            Event::Restart => {
                if let (Node::Office(office), None) = (self.node, self.role.machine()) {
                    self.context.report(move |checker| checker.unplanned_starts.push((office, checker.now)));
                }
                self.start(network);
            }
            Event::Serve => self.at_office(network, OfficeNode::serve_clients),
            Event::Office(start, event) if start == self.context.starts => {
                self.at_office(network, |node, context| node.handle(context, event));
            }
            Event::Member(start, news) if start == self.context.starts => {
                self.at_member(network, |node, context| node.hear(context, news));
            }
            Event::Office(..) | Event::Member(..) => {}
        }
    }

    fn at_office(&mut self, network: &Network, work: impl FnOnce(&mut OfficeNode, &mut Context) -> Step) {
        if let Role::Office(node) = &mut self.role {
            let step = work(node, &mut self.context).and_then(|()| self.try_drive(network));
            self.crash_unless(network, step);
        }
    }

    pub fn at_member(&mut self, network: &Network, work: impl FnOnce(&mut MemberNode, &mut Context) -> Step) {
        if let Role::Member(node) = &mut self.role {
            let step = work(node, &mut self.context).and_then(|()| self.try_drive(network));
            self.crash_unless(network, step);
        }
    }

    /// Takes what came while it was paused or not reading, unless it still is.
    pub fn catch_up(&mut self, network: &Network) {
        std::mem::take(&mut self.backlog).into_iter().for_each(|event| self.handle(network, event));
    }

    pub fn start(&mut self, network: &Network) {
        if self.role.machine().is_some() || matches!(&self.role, Role::Office(node) if node.is_running()) {
            return;
        }
        let (identity, roster, context) = (&self.identity, self.roster_file.clone(), &mut self.context);
        let started = match &mut self.role {
            Role::Office(node) => node.start(context, identity, roster),
            Role::Member(node) => node.start(context, identity, roster),
            Role::Relay(node) if node.present => node.start(context, identity, roster),
            Role::Relay(_) => return,
        };
        if let Err(error) = started {
            return context
                .report(move |checker| checker.breach(Promise::ExactlyOnce, format_args!("no start: {error}")));
        }
        (context.started_at, context.starts) = (context.now(), context.starts + 1);
        context.events.after(0, Event::Serve);
        if let Role::Relay(node) = &mut self.role {
            node.set_wall_clock(context);
        }
        self.sockets.listening = true;
        self.drive(network);
    }

    pub fn stop(&mut self, network: &Network, how: Ending) {
        match &mut self.role {
            Role::Office(node) => node.stop(&mut self.context, how == Ending::Clean),
            Role::Member(node) => node.stop(),
            Role::Relay(node) => node.stop(&mut self.context),
        }
        self.sockets.shut_down(&mut self.context, network, how != Ending::PowerCut);
        (self.paused, self.alarm, self.wake_at, self.spins) = (false, Nanos::MAX, Nanos::MAX, 0);
        self.backlog.clear();
    }

    fn crash_unless(&mut self, network: &Network, step: Step) {
        let (Err(crash), node) = (step, self.node) else { return };
        self.context.trace(|| format!("{node:?} crashes"));
        self.context.count("crash between two steps");
        self.sockets.flush(&mut self.context, network);
        self.stop(network, if crash.power_cut { Ending::PowerCut } else { Ending::Kill });
        self.context.events.after(nanos(crash.down_for), Event::Restart);
    }

    fn land(&mut self, network: &Network, Segment { on, packet }: Segment) {
        match packet {
            Packet::Data(data) => self.read(network, on, &data),
            Packet::Close => {
                let link = self.sockets.forget(on);
                self.tell(network, link, |machine, now, link| machine.on_closed(now, link));
            }
            _ if !self.sockets.is_open(on) => {}
            Packet::Syn | Packet::Ack(_) => {}
            Packet::SynAck => self.sockets.transmit(&mut self.context, network, on, Packet::ClientHello),
            Packet::ClientHello => self.answer_hello(network, on),
            Packet::ServerHello | Packet::Finished => {
                if let Packet::ServerHello = packet {
                    self.sockets.transmit(&mut self.context, network, on, Packet::Finished);
                }
                let key = network.sites[on.peer()].key;
                self.tell(network, self.sockets.link(on), |machine, now, link| machine.on_connected(now, link, key));
            }
        }
    }

    fn answer_hello(&mut self, network: &Network, on: Connection) {
        let now = self.context.clock();
        let Some(link) = self.role.machine().and_then(|machine| machine.on_incoming(now)) else {
            return self.sockets.close(&mut self.context, network, on);
        };
        self.sockets.name(on, link);
        self.sockets.transmit(&mut self.context, network, on, Packet::ServerHello);
        self.drive(network);
    }

    fn read(&mut self, network: &Network, on: Connection, data: &[u8]) {
        let Some(link) = self.sockets.read(&mut self.context, network, on, data.len()) else { return };
        let (now, meddling) =
            (self.context.clock(), network.filter.is_some() || network.impairment != Impairment::default());
        for frame in frames(data) {
            self.sockets.down.frames += 1;
            if (!meddling || self.lets_through(network, on, frame))
                && let Some(machine) = self.role.machine()
            {
                machine.on_frame(now, link, frame);
            }
        }
        match self.role.machine().map(|machine| machine.turn_due()).filter(|due| now < *due) {
            Some(due) => {
                if let Role::Relay(node) = &mut self.role {
                    node.read_tap(&mut self.context);
                }
                let step = self.end_turn(network, nanos(due - now));
                self.crash_unless(network, step);
            }
            None => self.drive(network),
        }
    }

    fn lets_through(&mut self, network: &Network, on: Connection, bytes: &[u8]) -> bool {
        let Ok(frame) = Frame::parse(bytes) else { return true };
        if let (Node::Relay(_), Frame::Ping) = (self.node, &frame)
            && let Ok(mut pings) = network.pings.lock()
        {
            *pings.entry(on.peer()).or_default() += 1;
        }
        if network.filter.as_ref().is_some_and(|filter| !filter(self.node, &frame)) {
            return false;
        }
        if !matches!(frame, Frame::Forward { .. } | Frame::Pass { .. } | Frame::Deliver { .. }) {
            return true;
        }
        let (Impairment { lose, repeat, put_off, put_off_for, .. }, context) = (network.impairment, &mut self.context);
        let [lost, repeated, put_off] = [lose, repeat, put_off].map(|chance| context.random.f64() < chance);
        if repeated || put_off {
            context.events.after(context.random.u64(..=nanos(put_off_for)), Event::Stray(on, bytes.to_vec()));
        }
        !(lost || put_off)
    }

    fn tell(&mut self, network: &Network, link: Option<LinkId>, input: impl FnOnce(&mut dyn Machine, Time, LinkId)) {
        if let (Some(machine), Some(link)) = (self.role.machine(), link) {
            input(machine, self.context.clock(), link);
            self.drive(network);
        }
    }

    fn wake(&mut self, network: &Network) {
        if self.alarm <= self.context.now() {
            self.alarm = Nanos::MAX;
            if self.wake_at <= self.context.now() { self.drive(network) } else { self.set_alarm() }
        }
    }

    /// An alarm that is already set for earlier stays, and sets the next when it rings.
    fn set_alarm(&mut self) {
        if self.wake_at < self.alarm {
            self.alarm = self.wake_at;
            self.context.events.at(self.alarm, Event::Wake);
        }
    }

    /// Lets the machine act on its inputs, and carries out all that it asks.
    pub fn drive(&mut self, network: &Network) {
        let step = self.try_drive(network);
        self.crash_unless(network, step);
    }

    fn try_drive(&mut self, network: &Network) -> Step {
        let now = self.context.clock();
        if self.paused {
            return Ok(());
        }
        if let Role::Office(node) = &mut self.role {
            node.tell_store_time(&self.context);
        }
        let sleep = self.role.machine().map(|machine| nanos(machine.advance(now).saturating_sub(now)));
        match &mut self.role {
            Role::Office(node) => node.take_tasks(&mut self.context)?,
            Role::Member(node) => node.take_tasks(&mut self.context)?,
            Role::Relay(node) => node.read_tap(&mut self.context),
        }
        sleep.map_or(Ok(()), |sleep| self.end_turn(network, sleep))
    }

    fn end_turn(&mut self, network: &Network, sleep: Nanos) -> Step {
        while let Some(action) = self.role.machine().and_then(Machine::poll_link) {
            self.context.step()?;
            self.carry_out(network, action);
        }
        while let Some(notice) = self.role.machine().and_then(Machine::poll_notice) {
            self.context.step()?;
            self.take_notice(notice);
        }
        self.sockets.flush(&mut self.context, network);
        self.sleep(sleep);
        Ok(())
    }

    fn sleep(&mut self, time: Nanos) {
        self.spins = if time == 0 { self.spins.saturating_add(1) } else { 0 };
        if self.spins == MAX_SPINS {
            let node = self.node;
            self.context
                .report(move |checker| checker.breach(Promise::WholeRecord, format_args!("{node:?} never sleeps")));
        }
        // A real poll sleeps for whole milliseconds.
        let time = if (1..MAX_SPINS).contains(&self.spins) {
            TURN
        } else {
            time.div_ceil(MILLISECOND).max(1).saturating_mul(MILLISECOND)
        };
        self.wake_at = self.context.now().saturating_add(time);
        self.set_alarm();
    }

    fn carry_out(&mut self, network: &Network, action: LinkAction) {
        let context = &mut self.context;
        match action {
            LinkAction::Dial { link, addresses } => match network.resolve(&addresses[0], &mut context.random) {
                Some(to) => self.sockets.dial(context, network, link, to),
                None => context.report(move |checker| {
                    checker.breach(Promise::WholeRecord, format_args!("nobody has {addresses:?}"))
                }),
            },
            // As on a kernel that cannot.
            LinkAction::ResendOften { .. } => {}
            LinkAction::Close { link } => {
                self.sockets.connection(link).into_iter().for_each(|on| self.sockets.close(context, network, on));
            }
            LinkAction::Send { link, frame } => {
                if let Node::Office(_) = self.node
                    && let Some(first) = self.sockets.connection(link).and_then(|on| network.sites[on.peer()].slot)
                {
                    match &self.role {
                        Role::Office(node) => node.watch_frame(context, first, &frame),
                        Role::Member(node) => node.watch_frame(context, first, &frame),
                        Role::Relay(_) => {}
                    }
                    self.trace_frame(first, &frame);
                }
                self.sockets.write(link, &frame);
            }
        }
    }

    fn trace_frame(&mut self, first: Slot, frame: &[u8]) {
        let Some(Ok(Frame::Forward { to, via, body })) = self.context.tracing.then(|| Frame::parse(frame)) else {
            return;
        };
        let lane: Vec<String> = [first].into_iter().chain(via).map(|slot| slot.to_string()).collect();
        let what = match Body::parse(body) {
            Ok(Body::Shares(shares)) => {
                let of = shares.manifest().map(|manifest| (format!("{:016x}", manifest.incarnation.0), manifest.seqs));
                format!("share {}, stripe {} of {of:?}", shares.index, shares.stripe)
            }
            Ok(Body::Control(sealed)) => {
                let key = self.role.roster().and_then(|roster| super::keys::between(&self.identity, roster, to));
                format!("{:x?}", key.and_then(|key| sealed.open(&key)))
            }
            Ok(Body::Stock(stock)) => format!("{:x?}", stock.header),
            other => format!("{other:x?}"),
        };
        let node = self.node;
        let [up, down] = [self.sockets.up, self.sockets.down].map(|pipe| pipe.backlog(self.context.now()));
        self.context.trace(|| {
            format!("{node:?}, queued {up:.1?} up and {down:.1?} down, sends to {} by {}: {what}", to.0, lane.join(" "))
        });
    }

    fn take_notice(&mut self, notice: Notice) {
        let node = self.node;
        match notice {
            Notice::RosterUpdated(update) => {
                if let (Role::Relay(relay), Some(roster)) = (&self.role, self.role.roster()) {
                    let report = super::checker::report_of_update(relay.slot, &update, roster);
                    report.into_iter().for_each(|report| self.context.report(report));
                }
                self.role.roster().into_iter().for_each(|roster| self.roster_file = roster.clone())
            }
            Notice::Dispatch(_) => self.context.count("dispatch"),
            Notice::Warning(warning) => {
                self.context.count(warning.kind());
                if let (Warning::Muted(name, ..), Some(roster)) = (&warning, self.role.roster())
                    && let Some((id, _)) = roster.offices().find(|(_, office)| office.name == name.to_string())
                {
                    let jammers = roster.rules().policy.jammers;
                    self.context.report(move |checker| checker.muted(id, jammers));
                }
                self.context.trace(|| format!("{node:?} warns: {warning}"));
            }
        }
    }
}
