//! A short, blocking exchange over the links' TLS, for programs that keep no links.

use super::proxy::Proxy;
use super::stream::Stream;
use super::tls::{Tls, peer_key};
use anyhow::{Context, Result, ensure};
use rustls::{ClientConnection, Connection, ServerConnection};
use splitmesh_roster::{Identity, PublicKey};
use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpStream};
use std::time::{Duration, Instant};

/// Each message follows its length, in `PREFIX` big-endian bytes.
pub struct Call<const PREFIX: usize> {
    tls: Connection,
    socket: Stream,
}

impl<const PREFIX: usize> Call<PREFIX> {
    /// Fails unless the other end proves `key`. Connecting gets `time`, and so does all the rest together.
    pub fn dial(identity: &Identity, address: &str, key: PublicKey, time: Duration) -> Result<Self> {
        let call = Self::dial_any(identity, address, &Proxy::default(), time)?;
        ensure!(call.peer()? == key, WrongKey);
        Ok(call)
    }

    /// The same, whichever key answers.
    pub fn dial_any(identity: &Identity, address: &str, proxy: &Proxy, time: Duration) -> Result<Self> {
        let stream = Stream::connect(proxy, address, time)?;
        // A peer is known by its key: this name is neither sent nor checked.
        let tls = ClientConnection::new(Tls::new(identity)?.client, IpAddr::from(Ipv4Addr::UNSPECIFIED).into())?;
        Self::shake_hands(tls.into(), stream)
    }

    /// Gives the rest of the call this long from now.
    pub fn allow(&mut self, time: Duration) {
        self.socket.deadline = Instant::now() + time;
    }

    pub fn accept(identity: &Identity, stream: TcpStream, time: Duration) -> Result<Self> {
        Self::shake_hands(ServerConnection::new(Tls::new(identity)?.server)?.into(), Stream::new(stream, time)?)
    }

    fn shake_hands(mut tls: Connection, mut socket: Stream) -> Result<Self> {
        tls.set_buffer_limit(None);
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        Ok(Self { tls, socket })
    }

    pub fn peer(&self) -> Result<PublicKey> {
        Ok(peer_key(&self.tls)?)
    }

    pub fn send(&mut self, message: &[u8]) -> Result<()> {
        let len = message.len() as u64;
        ensure!(len >> (8 * PREFIX) == 0, "a message of {len} bytes is too long");
        self.tls.writer().write_all(&[&len.to_be_bytes()[8 - PREFIX..], message].concat())?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }

    pub fn receive(&mut self, longest: u64) -> Result<Vec<u8>> {
        let len = self.read(PREFIX as u64)?.into_iter().fold(0, |len, byte| len << 8 | u64::from(byte));
        ensure!(len <= longest, "a message of {len} bytes is too long");
        self.read(len)
    }

    fn read(&mut self, len: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            match self.tls.reader().take(len - bytes.len() as u64).read_to_end(&mut bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => _ = self.tls.complete_io(&mut self.socket)?,
                _ => return Some(bytes).filter(|bytes| bytes.len() as u64 == len).context("the other end hung up"),
            }
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("another key than the expected one answers there")]
pub struct WrongKey;
