//! Turns a relay's or a member's addresses into one connected socket: looks names up, races the addresses with a head start for
//! each as in Happy Eyeballs (RFC 8305), and goes through the proxy.

use super::link::Link;
use super::login_pace::LoginPace;
use super::proxy::Proxy;
use super::resolver::{LookUp, Resolver, look_up};
use super::transport::{Event, SocketId, Transport, Waker};
use super::tunnel::{Step, Tunnel, TunnelError};
use rustc_hash::FxHashMap;
use splitmesh_protocol::{LinkId, Time};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

const HEAD_START: Time = Time::from_millis(250);
const WARNING_PAUSE: Time = Time::from_secs(60);

/// One of a relay's addresses, as the place to connect to and what to say there.
struct Route {
    name: String,
    tunnel: Option<Tunnel>,
    /// Its name has no remembered addresses, so the dial cannot fail before the lookup has ended.
    is_unresolved: bool,
    addresses: Vec<SocketAddr>,
    tried: usize,
}

struct Dial {
    link: Link,
    routes: Vec<Route>,
    attempts: Vec<SocketId>,
}

struct Attempt {
    link: LinkId,
    tunnel: Option<Tunnel>,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the connection failed: {0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tunnel(#[from] TunnelError),
}

pub struct Dialler {
    pub proxy: Proxy,
    login: LoginPace,
    resolver: Resolver,
    dials: FxHashMap<LinkId, Dial>,
    attempts: FxHashMap<SocketId, Attempt>,
    /// When to try a dial's next address. Entries of dials that have ended are skipped.
    turns: BTreeSet<(Time, LinkId)>,
    next_warning: Time,
}

impl Dialler {
    pub fn new(waker: Waker) -> Self {
        Self::with_look_up(waker, look_up)
    }

    pub fn with_look_up(waker: Waker, look_up: LookUp) -> Self {
        let (proxy, login, dials, attempts, turns, next_warning) = Default::default();
        Self { proxy, login, resolver: Resolver::new(waker, look_up), dials, attempts, turns, next_warning }
    }

    /// Nothing happens until [`Self::advance`].
    pub fn start(&mut self, now: Time, id: LinkId, targets: &[String]) {
        let route = |target: &String| {
            let (name, tunnel) = self.proxy.route(target);
            let addresses = self.resolver.resolve(now, &name);
            Route { name, tunnel, is_unresolved: addresses.is_empty(), addresses, tried: 0 }
        };
        let routes: Vec<Route> = targets.iter().map(route).collect();
        let awaits_first = routes.first().is_some_and(|first| first.is_unresolved);
        self.turns.insert((if awaits_first { now + HEAD_START } else { now }, id));
        self.dials.insert(id, Dial { link: Link::new(id, None), routes, attempts: Vec::new() });
    }

    /// Frames queued on it follow its handshake.
    pub fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        Some(&mut self.dials.get_mut(&id)?.link)
    }

    /// Ends the dial, and closes its sockets.
    pub fn take(&mut self, id: LinkId, transport: &mut impl Transport) -> Option<Link> {
        let dial = self.dials.remove(&id)?;
        for socket in dial.attempts {
            if self.attempts.remove(&socket).is_some() {
                transport.close(socket);
            }
        }
        Some(dial.link)
    }

    pub fn due(&self) -> Time {
        self.turns.first().map_or(Time::MAX, |(at, _)| *at)
    }

    /// Opens the sockets that are due, and returns the dials that have failed. Never call it in the midst of a batch
    /// of events, where a new socket could take the id of a closed one.
    pub fn advance(&mut self, now: Time, transport: &mut impl Transport) -> Vec<LinkId> {
        while let Some((name, addresses)) = self.resolver.poll(now) {
            self.on_answer(now, &name, &addresses);
        }
        let mut failed = Vec::new();
        while self.due() <= now
            && let Some((_, id)) = self.turns.pop_first()
        {
            if self.try_next(now, id, transport) == Some(false) {
                self.dials.remove(&id);
                failed.push(id);
            }
        }
        failed
    }

    fn on_answer(&mut self, now: Time, name: &str, addresses: &[SocketAddr]) {
        for (id, dial) in &mut self.dials {
            for route in dial.routes.iter_mut().filter(|route| route.name == name) {
                let new: Vec<_> = addresses.iter().filter(|address| !route.addresses.contains(address)).collect();
                route.addresses.extend(new);
                route.is_unresolved = false;
                self.turns.insert((if dial.attempts.is_empty() { now } else { now + HEAD_START }, *id));
            }
        }
    }

    /// Returns whether the dial may yet succeed.
    fn try_next(&mut self, now: Time, id: LinkId, transport: &mut impl Transport) -> Option<bool> {
        let dial = self.dials.get_mut(&id)?;
        while let Some(route) = dial.routes.iter_mut().find(|route| route.tried < route.addresses.len()) {
            if route
                .tunnel
                .as_ref()
                .is_some_and(|tunnel| tunnel.has_login && !self.login.take_turn(now, &tunnel.target))
            {
                self.turns.insert((now + HEAD_START, id));
                return Some(true);
            }
            let address = route.addresses[route.tried];
            route.tried += 1;
            match transport.dial(address) {
                Ok(socket) => {
                    self.attempts.insert(socket, Attempt { link: id, tunnel: route.tunnel.clone() });
                    dial.attempts.push(socket);
                    let has_more = dial.routes.iter().any(|route| route.tried < route.addresses.len());
                    self.turns.extend(has_more.then_some((now + HEAD_START, id)));
                    break;
                }
                Err(error) => tracing::debug!(%address, %error, "cannot dial"),
            }
        }
        Some(!dial.attempts.is_empty() || dial.routes.iter().any(|route| route.is_unresolved))
    }

    /// Returns the link if this event has connected it. Events of other sockets are ignored.
    pub fn on_event(&mut self, now: Time, event: Event, transport: &mut impl Transport) -> Option<Link> {
        let socket = event.socket();
        let attempt = self.attempts.get_mut(&socket)?;
        let (id, is_proxied) = (attempt.link, attempt.tunnel.is_some());
        let outcome = attempt.on_event(event, transport);
        if let Some(Tunnel { target, .. }) = &attempt.tunnel {
            match outcome {
                Err(Failure::Tunnel(TunnelError::Credentials)) => self.login.on_refused(now, target),
                Err(Failure::Tunnel(TunnelError::Refused(_))) => self.login.on_relay_refused(now, target),
                Ok(true) => self.login.on_accepted(now, target),
                _ => {}
            }
        }
        let failure = match outcome {
            Ok(false) => return None,
            Ok(true) => {
                self.attempts.remove(&socket);
                return self.take(id, transport);
            }
            Err(failure) => failure,
        };
        self.attempts.remove(&socket);
        transport.close(socket);
        self.dials.get_mut(&id)?.attempts.retain(|other| *other != socket);
        self.turns.insert((now, id));
        // One dead relay is no news, but a proxy that cannot be used at all stops everything.
        if is_proxied && !matches!(failure, Failure::Tunnel(TunnelError::Refused(_))) && now >= self.next_warning {
            self.next_warning = now + WARNING_PAUSE;
            tracing::warn!(proxy = self.proxy.describe(), %failure, "cannot use the proxy");
        }
        tracing::debug!(link = id.0, %failure, "cannot connect");
        None
    }
}

impl Attempt {
    /// Returns whether it is ready for TLS.
    fn on_event(&mut self, event: Event, transport: &mut impl Transport) -> Result<bool, Failure> {
        let socket = event.socket();
        let step = match (&mut self.tunnel, event) {
            (None, Event::Writable(_)) => Step::Open,
            (Some(tunnel), Event::Writable(_)) if !tunnel.opening.is_empty() => {
                Step::Send(std::mem::take(&mut tunnel.opening))
            }
            (Some(tunnel), Event::Readable(_) | Event::HungUp(_)) => read_answer(tunnel, socket, transport)?,
            (None, Event::HungUp(_)) => return Err(io::Error::from(ErrorKind::ConnectionRefused).into()),
            _ => Step::Wait,
        };
        match step {
            Step::Open if event == Event::HungUp(socket) => Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            // A new socket always has room for these few bytes.
            Step::Send(message) if transport.write(socket, &message)? < message.len() => {
                Err(io::Error::from(ErrorKind::WriteZero).into())
            }
            step => Ok(step == Step::Open),
        }
    }
}

fn read_answer(tunnel: &mut Tunnel, socket: SocketId, transport: &mut impl Transport) -> Result<Step, Failure> {
    let mut buffer = [0; 1024];
    loop {
        let step = match transport.read(socket, &mut buffer) {
            Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Step::Wait),
            len => tunnel.on_bytes(&buffer[..len?])?,
        };
        if step != Step::Wait {
            return Ok(step);
        }
    }
}
