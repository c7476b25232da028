//! One link: length-prefixed frames in a TLS session on a socket. Its buffers exist only while in use.

use super::Clock;
use super::proxy::Seat;
use super::session::Session;
use super::tls::Tls;
use super::transport::{SocketId, Transport};
use splitmesh_protocol::{LinkId, Machine, Time};
use std::io::{self, ErrorKind};
use std::mem;

/// A machine is told to hold back once a link has more than this unsent, and until it has none.
pub const PRESSURE: usize = 64 << 10;
const PREFIX: usize = 2;
const READ_SIZE: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error("the gateway's TLS has ended: {0}")]
    Cover(rustls::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("a frame of {0} bytes is too long")]
    FrameTooLong(usize),
}

/// Buffers that all links share, so that they stay in the cache.
pub struct Scratch {
    received: Box<[u8]>,
    /// A link's records, inside their cover.
    covered: Vec<u8>,
    plaintext: Vec<u8>,
    wire: Vec<u8>,
}

impl Scratch {
    pub fn new() -> Self {
        Self { received: vec![0; READ_SIZE].into(), covered: Vec::new(), plaintext: Vec::new(), wire: Vec::new() }
    }
}

/// The TLS to an `https://` gateway, around the link's own.
struct Cover {
    session: Box<Session>,
    /// Records of the link's handshake that are yet to go into it.
    waiting: Vec<u8>,
}

pub struct Link {
    pub id: LinkId,
    /// `None` while TCP connects, so that a dead address costs no key generation.
    session: Option<Box<Session>>,
    cover: Option<Box<Cover>>,
    seat: Option<Box<Seat>>,
    /// The start of a frame whose rest has not come.
    unfinished: Vec<u8>,
    /// Frames not yet encrypted.
    frames: Vec<u8>,
    /// Records that the socket has not taken.
    records: Vec<u8>,
    authenticated: bool,
    socket_full: bool,
    pub hung_up: bool,
    pub in_read_queue: bool,
    pub in_write_queue: bool,
    /// What the machine was last told.
    pressured: bool,
}

impl Link {
    pub fn new(id: LinkId, session: Option<Box<Session>>) -> Self {
        Self {
            id,
            session,
            cover: None,
            seat: None,
            unfinished: Vec::new(),
            frames: Vec::new(),
            records: Vec::new(),
            authenticated: false,
            socket_full: false,
            hung_up: false,
            in_read_queue: false,
            in_write_queue: false,
            pressured: false,
        }
    }

    pub fn pass_through(&mut self, seat: Seat, cover: Option<Box<Session>>) {
        self.seat = Some(Box::new(seat));
        self.cover = cover.map(|session| Box::new(Cover { session, waiting: Vec::new() }));
    }

    /// Whether it is up and through that gateway, with nothing waiting to leave.
    pub fn idles_at(&self, gateway: usize) -> bool {
        self.authenticated && self.unsent() == 0 && self.seat.as_ref().is_some_and(|seat| seat.gateway == gateway)
    }

    pub fn unsent(&self) -> usize {
        self.frames.len() + self.records.len() + self.cover.as_ref().map_or(0, |cover| cover.waiting.len())
    }

    /// Returns whether there was a change to tell.
    pub fn report_pressure(&mut self, machine: &mut impl Machine, clock: &Clock) -> bool {
        let changed = self.pressured != (self.unsent() > if self.pressured { 0 } else { PRESSURE });
        if changed {
            self.pressured = !self.pressured;
            machine.on_pressure(clock.now(), self.id, self.pressured);
        }
        changed
    }

    pub fn queue(&mut self, frame: Vec<u8>) -> Result<(), LinkError> {
        let len = u16::try_from(frame.len()).map_err(|_| LinkError::FrameTooLong(frame.len()))?;
        if self.frames.is_empty() {
            // Most turns have one frame for a link, whose own allocation will do.
            self.frames = frame;
            self.frames.splice(..0, len.to_be_bytes());
        } else {
            self.frames.extend_from_slice(&len.to_be_bytes());
            self.frames.extend_from_slice(&frame);
        }
        Ok(())
    }

    pub fn on_writable(&mut self, tls: &Tls) -> Result<(), LinkError> {
        self.socket_full = false;
        if self.session.is_none() {
            let records = self.cover.as_mut().map_or(&mut self.records, |cover| &mut cover.waiting);
            self.session = Some(Session::client(tls, records)?);
        }
        Ok(())
    }

    /// Puts all queued frames into as few records as hold them, and makes one write. Returns the bytes written.
    pub fn write(
        &mut self,
        transport: &mut impl Transport,
        socket: SocketId,
        scratch: &mut Scratch,
    ) -> Result<usize, LinkError> {
        let Some(session) = self.session.as_mut().filter(|_| !self.socket_full) else { return Ok(0) };
        let wire = &mut scratch.wire;
        wire.clear();
        wire.extend_from_slice(&mem::take(&mut self.records));
        let covered = &mut scratch.covered;
        if let Some(cover) = &mut self.cover {
            covered.clear();
            covered.extend_from_slice(&mem::take(&mut cover.waiting));
        }
        if self.authenticated && !self.frames.is_empty() {
            session.encrypt(&mem::take(&mut self.frames), if self.cover.is_some() { covered } else { wire })?;
        }
        if let Some(cover) = &mut self.cover {
            cover.session.encrypt(covered, wire).map_err(LinkError::Cover)?;
        }
        if wire.is_empty() {
            return Ok(0);
        }
        let written = match transport.write(socket, wire) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            written => written?,
        };
        self.socket_full = written < wire.len();
        self.records = wire[written..].to_vec();
        Ok(written)
    }

    /// Makes one read, and hands the machine what it completes. Returns the bytes read.
    pub fn read(
        &mut self,
        transport: &mut impl Transport,
        socket: SocketId,
        scratch: &mut Scratch,
        machine: &mut impl Machine,
        now: Time,
    ) -> Result<usize, LinkError> {
        let len = match transport.read(socket, &mut scratch.received) {
            Ok(0) => return Err(LinkError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock && !self.hung_up => return Ok(0),
            len => len?,
        };
        let session = self.session.as_mut().ok_or(LinkError::Closed)?;
        let plaintext = &mut scratch.plaintext;
        plaintext.clear();
        plaintext.extend_from_slice(&mem::take(&mut self.unfinished));
        // The relay's last frames may come together with the gateway's word that it is closing.
        let mut outcome = Ok(len);
        let (received, records) = match &mut self.cover {
            None => (&mut scratch.received[..len], &mut self.records),
            Some(cover) => {
                scratch.covered.clear();
                let uncovered =
                    cover.session.decrypt(&mut scratch.received[..len], &mut scratch.covered, &mut self.records);
                outcome = uncovered.map_err(LinkError::Cover).and(outcome);
                (&mut scratch.covered[..], &mut cover.waiting)
            }
        };
        session.decrypt(received, plaintext, records)?;
        if !self.authenticated {
            let Some(key) = session.peer()? else { return outcome };
            self.authenticated = true;
            machine.on_connected(now, self.id, key);
        }
        let mut rest = &plaintext[..];
        while let Some((frame, after)) = split_frame(rest) {
            machine.on_frame(now, self.id, frame);
            rest = after;
        }
        self.unfinished = rest.to_vec();
        outcome
    }

    /// A short read emptied the socket, so asking again would only cost a system call.
    pub fn has_more_after(&self, read: usize) -> bool {
        read == READ_SIZE || self.hung_up
    }
}

fn split_frame(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.split_first_chunk::<PREFIX>()?;
    rest.split_at_checked(usize::from(u16::from_be_bytes(*len)))
}
