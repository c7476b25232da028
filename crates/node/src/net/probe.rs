//! One blocking handshake, to tell a blocked port from a wrong peer.

use super::proxy::Proxy;
use super::session::Session;
use super::stream::Stream;
use super::tls::{OtherVersion, Tls};
use super::tunnel::TunnelError;
use splitmesh_roster::{Identity, PublicKey};
use std::io::{self, Read, Write};
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("the name does not resolve: {0}")]
    Resolve(io::Error),
    #[error("TCP does not connect: {0}")]
    Connect(io::Error),
    #[error("the proxy cannot be reached: {0}")]
    ProxyUnreachable(Box<ProbeError>),
    #[error("no gateway gets through: {0}")]
    NoGateway(String),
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
    let mut stream = Stream::connect(proxy, address, timeout)?;
    let (mut wire, mut received) = (Vec::new(), [0; 4096]);
    let mut session = Session::client(&Tls::new(identity)?, &mut wire)?;
    loop {
        stream.write_all(&std::mem::take(&mut wire)).map_err(ProbeError::Silent)?;
        if let Some(key) = session.peer()? {
            return Ok(key);
        }
        let len = stream.read(&mut received).map_err(ProbeError::Silent)?;
        session.decrypt(&mut received[..len], &mut Vec::new(), &mut wire)?;
    }
}
