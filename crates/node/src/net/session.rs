//! One TLS connection, on rustls's unbuffered API so that an idle link holds keys and nothing else.

#[cfg(test)]
mod tests;

use super::tls::{Tls, peer_key};
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error};
use splitmesh_roster::PublicKey;
use std::net::Ipv4Addr;
use std::sync::Arc;

const RECORD_PLAINTEXT: usize = 16 << 10;
const RECORD_OVERHEAD: usize = 22;
/// Room for a whole record and the one before it. Our handshake flights are under 2 KiB, and a gateway's seldom reach 8.
const MAX_UNFINISHED: usize = 34 << 10;

pub struct Session {
    side: Side,
    /// The start of a record whose rest has not come.
    unfinished: Vec<u8>,
}

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// Where one call's results go.
struct Sinks<'a> {
    to_encrypt: &'a [u8],
    plaintext: &'a mut Vec<u8>,
    wire: &'a mut Vec<u8>,
}

impl Session {
    /// Appends the first flight to `wire`.
    pub fn client(tls: &Tls, wire: &mut Vec<u8>) -> Result<Box<Self>, Error> {
        // A peer is known by its key: this name is neither sent nor checked.
        let name = ServerName::from(std::net::IpAddr::from(Ipv4Addr::UNSPECIFIED));
        Self::client_of(tls.client.clone(), name, wire)
    }

    pub fn client_of(
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
        wire: &mut Vec<u8>,
    ) -> Result<Box<Self>, Error> {
        let side = Side::Client(UnbufferedClientConnection::new(config, name)?);
        let mut session = Box::new(Self { side, unfinished: Vec::new() });
        session.encrypt(&[], wire)?;
        Ok(session)
    }

    pub fn server(tls: &Tls) -> Result<Box<Self>, Error> {
        let side = Side::Server(UnbufferedServerConnection::new(tls.server.clone())?);
        Ok(Box::new(Self { side, unfinished: Vec::new() }))
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Client(connection) => connection,
            Side::Server(connection) => connection,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.state().is_handshaking()
    }

    /// `None` until the handshake is over.
    pub fn peer(&self) -> Result<Option<PublicKey>, Error> {
        (!self.is_handshaking()).then(|| peer_key(self.state())).transpose()
    }

    /// Appends what `received` carried to `plaintext`, and any answer that TLS itself owes to `wire`.
    pub fn decrypt(&mut self, received: &mut [u8], plaintext: &mut Vec<u8>, wire: &mut Vec<u8>) -> Result<(), Error> {
        self.process(received, Sinks { to_encrypt: &[], plaintext, wire })
    }

    pub fn encrypt(&mut self, to_encrypt: &[u8], wire: &mut Vec<u8>) -> Result<(), Error> {
        self.process(&mut [], Sinks { to_encrypt, plaintext: &mut Vec::new(), wire })
    }

    /// rustls keeps offsets into the bytes that it has not discarded, so every call must begin with those.
    fn process(&mut self, received: &mut [u8], mut sinks: Sinks<'_>) -> Result<(), Error> {
        if self.unfinished.is_empty() {
            let used = self.side.process(received, &mut sinks)?;
            self.unfinished = received[used..].to_vec();
        } else {
            self.unfinished.extend_from_slice(received);
            let used = self.side.process(&mut self.unfinished, &mut sinks)?;
            if used > 0 {
                self.unfinished = self.unfinished.split_off(used);
            }
        }
        if self.unfinished.len() > MAX_UNFINISHED { Err(Error::PeerSentOversizedRecord) } else { Ok(()) }
    }
}

impl Side {
    /// Returns how many bytes of `received` are done with.
    fn process(&mut self, received: &mut [u8], sinks: &mut Sinks<'_>) -> Result<usize, Error> {
        let mut used = 0;
        loop {
            let (discard, more) = match self {
                Self::Client(connection) => step(connection.process_tls_records(&mut received[used..]), sinks)?,
                Self::Server(connection) => step(connection.process_tls_records(&mut received[used..]), sinks)?,
            };
            used += discard;
            if !more {
                return Ok(used);
            }
        }
    }
}

/// Does what rustls asks. Returns the bytes to discard, and whether to ask again.
fn step<Data>(status: UnbufferedStatus<'_, '_, Data>, sinks: &mut Sinks<'_>) -> Result<(usize, bool), Error> {
    let mut discard = status.discard;
    match status.state? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose()? {
                discard += record.discard;
                sinks.plaintext.extend_from_slice(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(mut data) => append(sinks.wire, 0, |room| match data.encode(room) {
            Ok(len) => Ok(len),
            Err(EncodeError::InsufficientSize(error)) => Ok(error.required_size),
            Err(EncodeError::AlreadyEncoded) => Err(Error::EncryptError),
        })?,
        ConnectionState::TransmitTlsData(data) => data.done(),
        ConnectionState::WriteTraffic(mut traffic) if !sinks.to_encrypt.is_empty() => {
            let bytes = sinks.to_encrypt;
            let expected = bytes.len() + bytes.len().div_ceil(RECORD_PLAINTEXT) * RECORD_OVERHEAD;
            append(sinks.wire, expected, |room| match traffic.encrypt(bytes, room) {
                Ok(len) => Ok(len),
                Err(EncryptError::InsufficientSize(error)) => Ok(error.required_size),
                Err(EncryptError::EncryptExhausted) => Err(Error::EncryptError),
            })?;
            return Ok((discard, false));
        }
        ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake if sinks.to_encrypt.is_empty() => {
            return Ok((discard, false));
        }
        _ => return Err(Error::General("the peer closed the session".into())),
    }
    Ok((discard, true))
}

/// `fill` returns the room that it used or, if that is more than it had, the room that it needs.
fn append(
    wire: &mut Vec<u8>,
    mut room: usize,
    mut fill: impl FnMut(&mut [u8]) -> Result<usize, Error>,
) -> Result<(), Error> {
    let start = wire.len();
    loop {
        wire.resize(start + room, 0);
        let needed = fill(&mut wire[start..])?;
        if needed <= room {
            wire.truncate(start + needed);
            return Ok(());
        }
        room = needed;
    }
}
