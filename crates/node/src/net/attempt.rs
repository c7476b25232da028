//! One socket of a dial, until it is ready for the link's own TLS.

use super::transport::{Event, SocketId, Transport};
use super::tunnel::{Step, Tunnel, TunnelError};
use splitmesh_protocol::{LinkId, Time};
use std::io::{self, ErrorKind};

pub struct Attempt {
    pub link: LinkId,
    /// Its place among the dial's routes.
    pub route: usize,
    pub began: Time,
    pub tunnel: Option<Tunnel>,
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the connection failed: {0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tunnel(#[from] TunnelError),
    #[error("it does not answer")]
    Silent,
    #[error("it does not reach relays that another gateway does")]
    Outdone,
    #[error("its name does not resolve")]
    NoName,
}

impl Attempt {
    /// Returns whether it is ready.
    pub fn on_event(&mut self, event: Event, transport: &mut impl Transport) -> Result<bool, Failure> {
        let socket = event.socket();
        match (&mut self.tunnel, event) {
            (None, Event::Writable(_)) => Ok(true),
            (None, Event::HungUp(_)) => Err(io::Error::from(ErrorKind::ConnectionRefused).into()),
            (Some(tunnel), Event::Writable(_)) => send(&tunnel.begin()?, socket, transport).map(|()| false),
            (Some(tunnel), Event::Readable(_)) => converse(tunnel, socket, transport),
            (Some(tunnel), Event::HungUp(_)) => {
                converse(tunnel, socket, transport).and(Err(io::Error::from(ErrorKind::UnexpectedEof).into()))
            }
            _ => Ok(false),
        }
    }
}

/// A new socket always has room for these few bytes.
fn send(message: &[u8], socket: SocketId, transport: &mut impl Transport) -> Result<(), Failure> {
    let is_sent = message.is_empty() || transport.write(socket, message)? == message.len();
    if is_sent { Ok(()) } else { Err(io::Error::from(ErrorKind::WriteZero).into()) }
}

fn converse(tunnel: &mut Tunnel, socket: SocketId, transport: &mut impl Transport) -> Result<bool, Failure> {
    let mut buffer = [0; 4096];
    loop {
        let step = match transport.read(socket, &mut buffer) {
            Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            len => tunnel.on_bytes(&mut buffer[..len?])?,
        };
        match step {
            Step::Send(message) => send(&message, socket, transport)?,
            Step::Wait => {}
            Step::Open => return Ok(true),
        }
    }
}
