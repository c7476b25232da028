//! One blocking handshake, to tell a blocked port from a wrong peer.

use super::proxy::Proxy;
use super::resolver::alternate_families;
use super::session::Session;
use super::tls::{OtherVersion, Tls};
use super::tunnel::{Step, Tunnel, TunnelError};
use splitmesh_roster::{Identity, PublicKey};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("the name does not resolve: {0}")]
    Resolve(io::Error),
    #[error("TCP does not connect: {0}")]
    Connect(io::Error),
    #[error("the proxy cannot be reached: {0}")]
    ProxyUnreachable(Box<ProbeError>),
    #[error(transparent)]
    Proxy(#[from] TunnelError),
    #[error("TCP connects, but the handshake gets no answer: {0}")]
    Silent(io::Error),
    #[error("TCP connects, but TLS fails: {0}")]
    Tls(#[from] rustls::Error),
}

impl ProbeError {
    pub fn is_other_version(&self) -> bool {
        matches!(self, Self::Tls(error) if OtherVersion::behind(error).is_some())
    }
}

/// Returns the key that the node at `address` proves. Connecting, the proxy and the handshake each get `timeout`.
pub fn probe(identity: &Identity, address: &str, proxy: &Proxy, timeout: Duration) -> Result<PublicKey, ProbeError> {
    let mut stream = connect_through(proxy, address, timeout)?;
    let deadline = Instant::now() + timeout;
    let (mut wire, mut received) = (Vec::new(), [0; 4096]);
    let mut session = Session::client(&Tls::new(identity)?, &mut wire)?;
    loop {
        stream.write_all(&std::mem::take(&mut wire)).map_err(ProbeError::Silent)?;
        if let Some(key) = session.peer()? {
            return Ok(key);
        }
        let len = read_before(&mut stream, deadline, &mut received).map_err(ProbeError::Silent)?;
        session.decrypt(&mut received[..len], &mut Vec::new(), &mut wire)?;
    }
}

pub(super) fn connect_through(proxy: &Proxy, address: &str, timeout: Duration) -> Result<TcpStream, ProbeError> {
    match proxy.route(address) {
        (address, None) => connect(&address, timeout),
        (proxy, Some(tunnel)) => {
            let stream = connect(&proxy, timeout).map_err(|error| ProbeError::ProxyUnreachable(Box::new(error)))?;
            open_tunnel(stream, tunnel, Instant::now() + timeout)
        }
    }
}

fn connect(address: &str, timeout: Duration) -> Result<TcpStream, ProbeError> {
    let mut failure = ProbeError::Resolve(ErrorKind::NotFound.into());
    for address in alternate_families(address.to_socket_addrs().map_err(ProbeError::Resolve)?) {
        match TcpStream::connect_timeout(&address, timeout) {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = ProbeError::Connect(error),
        }
    }
    Err(failure)
}

/// A proxy is silent for as long as its own connection does not go through.
fn open_tunnel(mut stream: TcpStream, mut tunnel: Tunnel, deadline: Instant) -> Result<TcpStream, ProbeError> {
    let (mut step, mut received) = (Step::Send(tunnel.opening.clone()), [0; 1024]);
    let unanswered = |error: io::Error| TunnelError::Refused(error.to_string());
    while step != Step::Open {
        if let Step::Send(message) = step {
            stream.write_all(&message).map_err(unanswered)?;
        }
        let len = read_before(&mut stream, deadline, &mut received).map_err(unanswered)?;
        step = tunnel.on_bytes(&received[..len])?;
    }
    Ok(stream)
}

pub(super) fn read_before(stream: &mut TcpStream, deadline: Instant, buffer: &mut [u8]) -> io::Result<usize> {
    stream.set_read_timeout(Some(deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?))?;
    match stream.read(buffer) {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(ErrorKind::TimedOut.into()),
        read => read,
    }
}
