//! Turns a relay's or a member's addresses into one connected socket: looks names up, and races the addresses and the
//! gateways with a head start for each, as in Happy Eyeballs (RFC 8305).

use super::attempt::{Attempt, Failure};
use super::link::Link;
use super::proxy::{Proxy, Seat};
use super::resolver::{LookUp, Resolver, look_up};
use super::transport::{Event, SocketId, Transport, Waker};
use super::tunnel::{Tunnel, TunnelError};
use rustc_hash::FxHashMap;
use splitmesh_protocol::{LinkId, Time};
use std::collections::BTreeSet;
use std::net::SocketAddr;

const HEAD_START: Time = Time::from_millis(250);
/// A gateway that has answered no dial in this time is said to fail. Dials have gone on to the next long before.
const SILENCE: Time = Time::from_secs(5);

/// One of a relay's addresses, and one way there.
struct Route {
    target: String,
    gateway: Option<usize>,
    /// The place to connect to: the gateway, or else the target.
    name: String,
    /// No gateway reached the target last time, so one is enough to ask.
    is_doubtful: bool,
    /// Its name has no remembered addresses, so the dial cannot fail before the lookup has ended.
    is_unresolved: bool,
    addresses: Vec<SocketAddr>,
    tried: usize,
    /// Why its gateway counts as worse than a later one that opens the tunnel.
    loss: Option<Failure>,
}

impl Route {
    fn has_more(&self) -> bool {
        self.tried < self.addresses.len()
    }

    fn give_up(&mut self) {
        (self.tried, self.is_unresolved) = (usize::MAX, false);
    }
}

struct Dial {
    /// `None` if it only checks whether a gateway is back.
    link: Option<Link>,
    routes: Vec<Route>,
    attempts: Vec<SocketId>,
    began: Time,
    /// The end of its last attempt's head start.
    next_attempt: Time,
    _seat: Option<Seat>,
}

pub struct Dialler {
    pub proxy: Proxy,
    resolver: Resolver,
    dials: FxHashMap<LinkId, Dial>,
    attempts: FxHashMap<SocketId, Attempt>,
    /// When to try a dial's next address. Entries of dials that have ended are skipped.
    turns: BTreeSet<(Time, LinkId)>,
}

impl Dialler {
    pub fn new(waker: Waker) -> Self {
        Self::with_look_up(waker, look_up)
    }

    pub fn with_look_up(waker: Waker, look_up: LookUp) -> Self {
        let (proxy, dials, attempts, turns) = Default::default();
        Self { proxy, resolver: Resolver::new(waker, look_up), dials, attempts, turns }
    }

    /// Nothing happens until [`Self::advance`].
    pub fn start(&mut self, now: Time, id: LinkId, targets: &[String]) {
        let mut routes = Vec::new();
        for target in targets {
            if self.proxy.is_direct(target) {
                routes.push(self.route(now, target, None));
            } else {
                let order = self.proxy.standings().order(target);
                routes.extend(order.into_iter().map(|gateway| self.route(now, target, Some(gateway))));
            }
        }
        self.insert(now, id, Some(Link::new(id, None)), routes);
    }

    fn route(&mut self, now: Time, target: &str, gateway: Option<usize>) -> Route {
        let name = gateway.map_or(target, |gateway| &self.proxy.gateways()[gateway].address).to_owned();
        let addresses = self.resolver.resolve(now, &name);
        let is_doubtful = gateway.is_some() && self.proxy.standings().was_unreached(target);
        let (target, is_unresolved) = (target.to_owned(), addresses.is_empty());
        Route { target, gateway, name, is_doubtful, is_unresolved, addresses, tried: 0, loss: None }
    }

    fn insert(&mut self, now: Time, id: LinkId, link: Option<Link>, routes: Vec<Route>) {
        let first = routes.first();
        self.turns.insert((if first.is_some_and(|first| first.is_unresolved) { now + HEAD_START } else { now }, id));
        let _seat = first.and_then(|first| Some(self.proxy.seat(first.gateway?, None)));
        self.dials.insert(id, Dial { link, routes, attempts: Vec::new(), began: now, next_attempt: now, _seat });
    }

    /// Frames queued on it follow its handshake.
    pub fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.dials.get_mut(&id)?.link.as_mut()
    }

    /// Ends the dial, and closes its sockets.
    pub fn take(&mut self, id: LinkId, transport: &mut impl Transport) -> Option<Link> {
        let dial = self.dials.remove(&id)?;
        for socket in dial.attempts {
            if self.attempts.remove(&socket).is_some() {
                transport.close(socket);
            }
        }
        dial.link
    }

    pub fn due(&self) -> Time {
        self.next_turn().min(self.upkeep_due())
    }

    fn next_turn(&self) -> Time {
        self.turns.first().map_or(Time::MAX, |(at, _)| *at)
    }

    /// When a gateway is to be checked, or a link moved to another.
    pub fn upkeep_due(&self) -> Time {
        if self.proxy.gateways().len() > 1 { self.proxy.standings().due() } else { Time::MAX }
    }

    /// Opens the sockets that are due, and returns the dials that have failed. Never call it in the midst of a batch
    /// of events, where a new socket could take the id of a closed one.
    pub fn advance(&mut self, now: Time, transport: &mut impl Transport) -> Vec<LinkId> {
        while let Some((name, addresses)) = self.resolver.poll(now) {
            self.on_answer(now, &name, &addresses);
        }
        if now >= self.upkeep_due() {
            self.check_a_gateway(now, transport);
        }
        let mut failed = Vec::new();
        while self.next_turn() <= now
            && let Some((_, id)) = self.turns.pop_first()
        {
            self.note_silence(now, id);
            if self.try_next(now, id, transport) == Some(false) {
                failed.extend(self.take(id, transport).map(|_| id));
            }
        }
        failed
    }

    /// A check that is still under way has had its time.
    fn check_a_gateway(&mut self, now: Time, transport: &mut impl Transport) {
        let Some((gateway, target)) = self.proxy.standings().take_check(now) else { return };
        // Machines count their links up from zero.
        let (id, route) = (LinkId(u64::MAX - gateway as u64), self.route(now, &target, Some(gateway)));
        self.take(id, transport);
        self.insert(now, id, None, vec![route]);
    }

    fn on_answer(&mut self, now: Time, name: &str, addresses: &[SocketAddr]) {
        for (id, dial) in &mut self.dials {
            for route in dial.routes.iter_mut().filter(|route| route.name == name) {
                let new: Vec<_> = addresses.iter().filter(|address| !route.addresses.contains(address)).collect();
                route.addresses.extend(new);
                route.is_unresolved = false;
                if let Some(gateway) = route.gateway.filter(|_| route.addresses.is_empty()) {
                    blame(&self.proxy, now, gateway, &Failure::NoName);
                }
                self.turns.insert((if dial.attempts.is_empty() { now } else { dial.next_attempt }, *id));
            }
        }
    }

    fn note_silence(&self, now: Time, id: LinkId) {
        let Some(dial) = self.dials.get(&id) else { return };
        for attempt in dial.attempts.iter().map(|socket| &self.attempts[socket]) {
            if let Some(gateway) = dial.routes[attempt.route].gateway
                && now >= attempt.began + SILENCE
                && !self.proxy.standings().has_answered_since(gateway, attempt.began)
            {
                blame(&self.proxy, now, gateway, &Failure::Silent);
            }
        }
    }

    /// Returns whether the dial may yet succeed.
    fn try_next(&mut self, now: Time, id: LinkId, transport: &mut impl Transport) -> Option<bool> {
        let (dial, proxy) = (self.dials.get_mut(&id)?, &self.proxy);
        if now < dial.next_attempt {
            return Some(true);
        }
        // Of two that race, the loser has cost a connection. To an https:// gateway, it has cost a handshake.
        let is_dear = proxy.is_covered() || proxy.gateways().len() > 1;
        let head_start = if is_dear { proxy.standings().head_start() } else { HEAD_START };
        let mut held_back = Vec::new();
        while let Some(place) = dial.routes.iter().position(|it| it.has_more() && !held_back.contains(&it.gateway)) {
            let route = &mut dial.routes[place];
            let tunnel = route.gateway.map(|gateway| proxy.tunnel(gateway, &route.target));
            if let Some(None) = tunnel {
                route.give_up();
                continue;
            }
            if let Some(gateway) = route.gateway.filter(|gateway| proxy.gateways()[*gateway].login.is_some())
                && !proxy.standings().login(gateway).take_turn(now, &route.target)
            {
                if proxy.standings().is_dispensable(gateway) {
                    route.give_up();
                    continue;
                }
                self.turns.insert((now + HEAD_START, id));
                held_back.push(Some(gateway));
                // Or whichever gateway first accepts the login would get every link.
                if now < dial.began + head_start {
                    break;
                }
                continue;
            }
            let address = route.addresses[route.tried];
            route.tried += 1;
            match transport.dial(address) {
                Ok(socket) => {
                    route.loss = Some(Failure::Silent);
                    self.turns.extend(route.gateway.map(|_| (now + SILENCE, id)));
                    self.attempts
                        .insert(socket, Attempt { link: id, route: place, began: now, tunnel: tunnel.flatten() });
                    dial.attempts.push(socket);
                    dial.next_attempt = now + head_start;
                    self.turns.extend(dial.routes.iter().any(Route::has_more).then_some((dial.next_attempt, id)));
                    break;
                }
                Err(error) => {
                    tracing::debug!(%address, %error, "cannot dial");
                    if let Some(gateway) = route.gateway.filter(|_| !route.has_more()) {
                        blame(proxy, now, gateway, &error.into());
                    }
                }
            }
        }
        Some(!dial.attempts.is_empty() || dial.routes.iter().any(|route| route.is_unresolved || route.has_more()))
    }

    /// Returns the link if this event has connected it. Events of other sockets are ignored.
    pub fn on_event(&mut self, now: Time, event: Event, transport: &mut impl Transport) -> Option<Link> {
        let socket = event.socket();
        let attempt = self.attempts.get_mut(&socket)?;
        let has_asked = |attempt: &Attempt| attempt.tunnel.as_ref().is_some_and(Tunnel::has_asked);
        let (id, had_asked, outcome) = (attempt.link, has_asked(attempt), attempt.on_event(event, transport));
        let dial = self.dials.get_mut(&id).expect("an attempt ends with its dial");
        if !had_asked && has_asked(attempt) {
            dial.on_asked(now, attempt.route, &self.proxy);
        }
        if let Ok(false) = outcome {
            return None;
        }
        let attempt = self.attempts.remove(&socket)?;
        dial.attempts.retain(|other| *other != socket);
        if let Err(failure) = outcome {
            tracing::debug!(link = id.0, %failure, "cannot connect");
            dial.on_failure(now, attempt.route, failure, &self.proxy);
            self.turns.insert((now, id));
            transport.close(socket);
            return None;
        }
        let seat = dial.on_open(now, &attempt, &self.proxy);
        let Some(mut link) = self.take(id, transport) else {
            transport.close(socket);
            return None;
        };
        if let Some((seat, tunnel)) = seat.zip(attempt.tunnel) {
            link.pass_through(seat, tunnel.into_cover());
        }
        Some(link)
    }
}

impl Dial {
    /// The route's gateway has answered, so its other addresses would add nothing.
    fn on_asked(&mut self, now: Time, place: usize, proxy: &Proxy) {
        let route = &mut self.routes[place];
        let (Some(gateway), target) = (route.gateway, route.target.clone()) else { return };
        proxy.standings().on_asked(now, gateway, &target);
        route.loss = Some(Failure::Outdone);
        route.give_up();
        self.routes.iter_mut().filter(|other| other.is_doubtful && other.target == target).for_each(Route::give_up);
    }

    fn on_failure(&mut self, now: Time, place: usize, failure: Failure, proxy: &Proxy) {
        self.next_attempt = now;
        let route = &mut self.routes[place];
        let Some(gateway) = route.gateway else { return };
        match &failure {
            // One dead relay says nothing of the gateway.
            Failure::Tunnel(TunnelError::Refused(_)) => {
                proxy.standings().login(gateway).on_relay_refused(now, &route.target);
                proxy.standings().on_refusal(gateway, failure.to_string());
                route.loss = Some(failure);
                return;
            }
            Failure::Tunnel(TunnelError::Credentials) => {
                proxy.standings().login(gateway).on_refused(now, &route.target)
            }
            _ => {}
        }
        route.loss = None;
        if !route.has_more() {
            blame(proxy, now, gateway, &failure);
        }
    }

    fn on_open(&self, now: Time, attempt: &Attempt, proxy: &Proxy) -> Option<Seat> {
        let Route { gateway, target, .. } = &self.routes[attempt.route];
        let gateway = (*gateway)?;
        if proxy.standings().on_open(now, gateway, target, now.saturating_sub(attempt.began)) {
            tracing::info!(proxy = %proxy.gateways()[gateway], "the proxy works again");
        }
        for earlier in self.routes[..attempt.route].iter().filter(|earlier| earlier.target == *target) {
            if let Some((loser, failure)) = earlier.gateway.zip(earlier.loss.as_ref())
                && proxy.standings().on_loss(loser)
            {
                blame(proxy, now, loser, failure);
            }
        }
        Some(proxy.seat(gateway, Some(target.clone())))
    }
}

fn blame(proxy: &Proxy, now: Time, gateway: usize, failure: &Failure) {
    if proxy.standings().on_failure(now, gateway, failure.to_string()) {
        tracing::warn!(proxy = %proxy.gateways()[gateway], %failure, "cannot use the proxy");
    }
}
