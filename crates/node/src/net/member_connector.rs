//! How the members of one office reach each other: dialled as relays are, and over the TLS of links, with both ends
//! proving the office's own key.

use super::Clock;
use super::dialler::Dialler;
use super::resolver::{LookUp, look_up};
use super::tcp::Tcp;
use super::tls::{Tls, peer_key, proved_key};
use super::transport::{Transport, Waker};
use anyhow::Result;
use rustc_hash::FxHashMap;
use rustls::CommonState;
use splitmesh_group::{Connector, Dial};
use splitmesh_protocol::{LinkId, Time};
use splitmesh_roster::{Identity, PublicKey};
use std::net::TcpStream;
use std::sync::{Arc, mpsc};
use std::{io, thread};
use tokio::sync::oneshot;

const LONGEST_SLEEP: Time = Time::from_secs(3600);

/// An address as host:port, and where its socket goes. A dial that fails drops that.
type Request = (String, oneshot::Sender<io::Result<TcpStream>>);

pub fn member_connector(identity: &Identity) -> Result<Connector> {
    let (Tls { client, server }, own_key) = (Tls::new(identity)?, identity.public());
    let check_peer = Arc::new(move |connection: &_| check_member(connection, own_key));
    let dialling = Dialling::start(look_up)?;
    let dial: Dial = Arc::new(move |address| Box::pin(dialling.dial(address)));
    Ok(Connector { dial, client, server, check_peer })
}

fn check_member(connection: &CommonState, own_key: PublicKey) -> io::Result<()> {
    if !proved_key(connection).is_ok_and(|key| key == own_key) {
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "it does not hold this office's key"));
    }
    peer_key(connection).map(drop).map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))
}

/// Its thread ends when it is dropped.
struct Dialling {
    requests: mpsc::Sender<Request>,
    waker: Waker,
}

impl Dialling {
    fn start(look_up: LookUp) -> Result<Self> {
        let (tcp, (requests, asked)) = (Tcp::new(None)?, mpsc::channel());
        let (waker, dialler) = (tcp.waker(), Dialler::with_look_up(tcp.waker(), look_up));
        thread::Builder::new().name("member-dial".into()).spawn(move || dial_until_stopped(tcp, dialler, &asked))?;
        Ok(Self { requests, waker })
    }

    fn dial(&self, address: &str) -> impl Future<Output = io::Result<TcpStream>> + use<> {
        let (reply, socket) = oneshot::channel();
        let _ = self.requests.send((address.to_owned(), reply));
        self.waker.wake();
        async { socket.await.unwrap_or_else(|_| Err(io::ErrorKind::ConnectionRefused.into())) }
    }
}

impl Drop for Dialling {
    fn drop(&mut self) {
        self.waker.stop();
    }
}

fn dial_until_stopped(mut tcp: Tcp, mut dialler: Dialler, requests: &mpsc::Receiver<Request>) -> io::Result<()> {
    let clock = Clock::starting_at(Time::ZERO);
    let (mut ids, mut waiting, mut events) = ((0..).map(LinkId), FxHashMap::default(), Vec::new());
    while !tcp.waker().is_stopped() {
        for ((address, reply), id) in requests.try_iter().zip(&mut ids) {
            dialler.start(clock.now(), id, &[address]);
            waiting.insert(id, reply);
        }
        // A caller that gives up dials again, which brings the loop here.
        for (id, _) in waiting.extract_if(|_, reply| reply.is_closed()) {
            dialler.take(id, &mut tcp);
        }
        for failed in dialler.advance(clock.now(), &mut tcp) {
            waiting.remove(&failed);
        }
        tcp.wait(dialler.due().saturating_sub(clock.now()).min(LONGEST_SLEEP), &mut events)?;
        for event in events.drain(..) {
            if let Some(link) = dialler.on_event(clock.now(), event, &mut tcp) {
                let socket = tcp.release(event.socket()).map(TcpStream::from);
                let _ = waiting.remove(&link.id).map(|reply| reply.send(socket));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use socket2::{Domain, Socket, Type};
    use std::net::{SocketAddr, TcpListener};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    /// What a member makes of a client that offers `client`.
    fn verdict_on(client: &Tls) -> Result<(), io::ErrorKind> {
        let member = member_connector(&Identity::from_seed([1; 32])).unwrap();
        let name = std::net::IpAddr::from([127, 0, 0, 1]).into();
        let mut ends: [rustls::Connection; 2] = [
            rustls::ClientConnection::new(client.client.clone(), name).unwrap().into(),
            rustls::ServerConnection::new(member.server).unwrap().into(),
        ];
        for from in [0, 1, 0] {
            let mut wire = Vec::new();
            ends[from].write_tls(&mut wire).unwrap();
            let mut unread = &wire[..];
            while !unread.is_empty() {
                ends[1 - from].read_tls(&mut unread).unwrap();
                ends[1 - from].process_new_packets().unwrap();
            }
        }
        (member.check_peer)(&ends[1]).map_err(|error| error.kind())
    }

    #[test]
    fn a_member_needs_the_offices_key_and_the_suite_of_links() {
        use rustls::crypto::{CryptoProvider, aws_lc_rs};
        let [own, other] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384];
        let plain_gcm = Tls::with_provider(&own, CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        assert_eq!(verdict_on(&Tls::new(&own).unwrap()), Ok(()));
        assert_eq!(verdict_on(&Tls::new(&other).unwrap()), Err(io::ErrorKind::PermissionDenied));
        assert_eq!(verdict_on(&plain_gcm.unwrap()), Err(io::ErrorKind::Unsupported));
    }

    async fn reached(dialling: &Dialling, name: &str) -> SocketAddr {
        let socket = tokio::time::timeout(Time::from_secs(20), dialling.dial(name)).await;
        socket.expect("the dial ends").expect("the dial succeeds").peer_addr().unwrap()
    }

    /// A name is its addresses, with commas between.
    fn spelled_out(name: String) -> (String, Vec<SocketAddr>) {
        let addresses = name.split(',').filter_map(|address| address.parse().ok()).collect();
        (name, addresses)
    }

    #[tokio::test]
    async fn a_member_whose_first_address_is_silent_is_reached_at_its_second() {
        // A listener whose backlog is full answers nothing.
        let silent = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        silent.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).and_then(|()| silent.listen(0)).unwrap();
        let first = silent.local_addr().unwrap().as_socket().unwrap();
        let (_backlog, listener) = (TcpStream::connect(first).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (second, dialling) = (listener.local_addr().unwrap(), Dialling::start(spelled_out).unwrap());
        assert_eq!(reached(&dialling, &format!("{first},{second}")).await, second);
    }

    #[tokio::test]
    async fn a_member_is_dialled_again_while_no_name_can_be_looked_up() {
        static IS_DOWN: AtomicBool = AtomicBool::new(false);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let look_up = |name| if IS_DOWN.load(Relaxed) { (name, Vec::new()) } else { spelled_out(name) };
        let (address, dialling) = (listener.local_addr().unwrap(), Dialling::start(look_up).unwrap());
        assert_eq!(reached(&dialling, &format!("{address},known")).await, address);
        IS_DOWN.store(true, Relaxed);
        assert_eq!(reached(&dialling, &format!("{address},known")).await, address);
        assert!(dialling.dial(&format!("{address},unknown")).await.is_err());
    }

    /// A member gives up each dial sooner than such a lookup ends.
    #[tokio::test]
    async fn a_member_whose_name_is_slow_to_look_up_is_reached_by_a_later_dial_and_holds_up_no_other() {
        static SLOW: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let look_up = |name: String| {
            drop(name.ends_with("slow").then(|| SLOW.blocking_lock()));
            spelled_out(name)
        };
        let (listener, stall) = (TcpListener::bind("127.0.0.1:0").unwrap(), SLOW.lock().await);
        let (address, dialling) = (listener.local_addr().unwrap(), Dialling::start(look_up).unwrap());
        let slow = format!("{address},slow");
        for _ in 0..3 {
            assert!(tokio::time::timeout(Time::from_millis(10), dialling.dial(&slow)).await.is_err());
        }
        assert_eq!(reached(&dialling, &format!("{address},quick")).await, address);
        drop(stall);
        assert_eq!(reached(&dialling, &slow).await, address);
        let _stall = SLOW.lock().await;
        assert_eq!(reached(&dialling, &slow).await, address);
    }
}
