//! What a member is started with.

use crate::agreed::entry::MemberId;
use crate::status::{Phase, Status};
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

/// A member's place in its group: the content of `member.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Random, so that two groups with one key never mix.
    #[serde(with = "hex_u64")]
    pub group: u64,
    pub member: MemberId,
    /// `host:port`, as the others dial it.
    pub address: String,
    /// By default, `address`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listen: Option<SocketAddr>,
    /// Where to find the group while this disk knows no membership.
    #[serde(default)]
    pub peers: Vec<String>,
    /// Whether the group had other members when this one last ran. It outlasts a disk from when there were none.
    #[serde(default)]
    pub has_company: bool,
    /// All members, when this one last served. Disks from before some of them were added do not start without those.
    #[serde(default)]
    pub members: BTreeSet<MemberId>,
}

impl Seat {
    /// Of a member that has yet to run. A founder has no peers.
    pub fn new(group: u64, member: MemberId, address: String, peers: Vec<String>) -> Self {
        Self { group, member, address, listen: None, has_company: !peers.is_empty(), peers, members: [member].into() }
    }

    /// Whether another member may have a sound database. One that is being removed still has its own.
    pub fn knows_of_others(&self) -> bool {
        self.has_company || self.members.iter().any(|&member| member != self.member)
    }

    /// The seat to store in place of this one, if the members have changed.
    pub fn after(&self, status: &Status) -> Option<Self> {
        let others = status.members.iter().filter(|member| member.id != self.member);
        let has_company = others.clone().any(|member| !member.is_leaving);
        let peers = others.map(|member| member.address.clone()).collect();
        let seat = Self { has_company, peers, members: status.view.members.iter().copied().collect(), ..self.clone() };
        (status.phase == Phase::Serving && seat != *self).then_some(seat)
    }

    /// It listens on the first of these that the machine has.
    pub(crate) fn places_to_listen(&self) -> io::Result<Vec<SocketAddr>> {
        if let Some(exact) = self.listen.or(self.address.parse().ok()) {
            return Ok(vec![exact]);
        }
        let resolved = Vec::from_iter(self.address.to_socket_addrs()?);
        let is_local_name = self.address.to_lowercase().rsplit(['.', ':']).nth(1) == Some("localhost");
        Ok(match resolved.iter().find(|it| it.ip().is_loopback() && !is_local_name) {
            // Debian gives a machine its own name as 127.0.1.1, which says nothing of where the others reach it.
            Some(it) => vec![(Ipv6Addr::UNSPECIFIED, it.port()).into(), (Ipv4Addr::UNSPECIFIED, it.port()).into()],
            None => resolved,
        })
    }
}

#[derive(Clone)]
pub struct Config {
    pub seat: Seat,
    /// Holds the log, and nothing else.
    pub dir: PathBuf,
    pub connector: Connector,
    /// Encrypts the log.
    pub disk_key: [u8; 32],
    /// Lets a lab stand between the member and each of its sockets.
    pub wrap: Option<Wrap>,
}

pub type Wrap = Arc<dyn Fn(TcpStream) -> Box<dyn Socket> + Send + Sync>;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// Passes a finished handshake whose other end has proved the office's own key, under a suite that may carry frames.
/// [`io::ErrorKind::Unsupported`] says that only the key is right.
pub type PeerCheck = Arc<dyn Fn(&rustls::CommonState) -> io::Result<()> + Send + Sync>;

/// Turns `host:port` into a connected socket that does not block.
pub type Dial = Arc<dyn Fn(&str) -> BoxFuture<'static, io::Result<std::net::TcpStream>> + Send + Sync>;

/// How members reach each other, and prove that they are members.
#[derive(Clone)]
pub struct Connector {
    pub dial: Dial,
    pub client: Arc<rustls::ClientConfig>,
    pub server: Arc<rustls::ServerConfig>,
    pub check_peer: PeerCheck,
}

/// TOML's integers are signed.
mod hex_u64 {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&format!("{value:016x}"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(D::Error::custom)
    }
}
