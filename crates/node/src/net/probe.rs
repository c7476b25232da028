//! One blocking handshake, to tell a blocked port from a wrong peer.

use super::session::Session;
use super::tls::Tls;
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
    #[error("TCP connects, but the handshake gets no answer: {0}")]
    Silent(io::Error),
    #[error("TCP connects, but TLS fails: {0}")]
    Tls(#[from] rustls::Error),
}

/// Returns the key that the node at `address` proves. Connecting and the handshake each get `timeout`.
pub fn probe(identity: &Identity, address: &str, timeout: Duration) -> Result<PublicKey, ProbeError> {
    let mut stream = connect(address, timeout)?;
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

fn connect(address: &str, timeout: Duration) -> Result<TcpStream, ProbeError> {
    let mut failure = ProbeError::Resolve(ErrorKind::NotFound.into());
    for address in address.to_socket_addrs().map_err(ProbeError::Resolve)? {
        match TcpStream::connect_timeout(&address, timeout) {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = ProbeError::Connect(error),
        }
    }
    Err(failure)
}

fn read_before(stream: &mut TcpStream, deadline: Instant, buffer: &mut [u8]) -> io::Result<usize> {
    stream.set_read_timeout(Some(deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?))?;
    match stream.read(buffer) {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(ErrorKind::TimedOut.into()),
        read => read,
    }
}
