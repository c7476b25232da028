//! Parts of the inbox, for readers in parallel. A message's part follows from its original sender alone.

use crate::App;
use crate::error::Result;
use crate::members::peers;
use crate::types::{PartHome, Parts};
use axum::Json;
use axum::http::{HeaderMap, header};
use serde::Deserialize;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};

/// As many as the office's conversations are dealt in, so that one member stores all the mail of each.
pub const SHARDS: u32 = u64::BITS;

pub fn shard_of(sender: OfficeId) -> usize {
    (sender.0 % SHARDS) as usize
}

/// `I/N`, or several of the N, as in `3,8,41/64`.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub struct Part {
    indexes: BTreeSet<u32>,
    count: u32,
}

impl TryFrom<String> for Part {
    type Error = &'static str;

    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let parse = |(indexes, count): (&str, &str)| {
            let indexes = indexes.split(',').map(|index| index.parse().ok()).collect::<Option<_>>()?;
            Some(Self { indexes, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse).filter(|part| part.indexes.last() < Some(&part.count));
        part.ok_or("expected I/N, with I from 0 to N - 1, as in 0/4")
    }
}

impl Part {
    pub fn has(&self, sender: OfficeId) -> bool {
        self.indexes.contains(&(sender.0 % self.count))
    }
}

/// Together the parts cover the inbox once.
pub async fn homes(api: App, headers: HeaderMap) -> Result<Json<Parts>> {
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok());
    let own_url = api.listener.map(|it| it.url(host.map(without_port)));
    let Some(group) = api.group() else {
        return Ok(Json(Parts { parts: vec![PartHome { part: "0/1".into(), member: None, address: own_url }] }));
    };
    let (listeners, mut shards) = (peers::listeners(&api).await, BTreeMap::<_, Vec<_>>::new());
    for shard in 0..SHARDS {
        // This member stands in for one that it cannot ask, since any serves any part.
        let owner = peers::owner_of(&api, OfficeId(shard)).filter(|owner| listeners.contains_key(owner));
        shards.entry(owner.unwrap_or(group.member)).or_default().push(shard.to_string());
    }
    let host_of = |member| group.members.iter().find(|each| each.id == member).map(|each| without_port(&each.address));
    let home = |(member, shards): (u16, Vec<String>)| {
        let host = host_of(member);
        let is_here = host == host_of(group.member) || host.is_some_and(is_loopback);
        // On this machine, the loopback port of a member elsewhere is anybody's, and would be sent the token.
        let listener = listeners.get(&member).copied().flatten().filter(|it| is_here || !it.address.ip().is_loopback());
        let address = listener.map(|it| it.url(host)).or_else(|| own_url.clone());
        PartHome { part: format!("{}/{SHARDS}", shards.join(",")), member: Some(member), address }
    };
    Ok(Json(Parts { parts: shards.into_iter().map(home).collect() }))
}

/// Where a process serves its API.
#[derive(Clone, Copy, serde::Serialize, Deserialize)]
pub struct Listener {
    pub address: SocketAddr,
    pub has_tls: bool,
}

impl Listener {
    /// `host` is a name of its machine, for a listener on all addresses or with a certificate.
    fn url(&self, host: Option<&str>) -> String {
        match (host.filter(|_| self.has_tls || self.address.ip().is_unspecified()), self.has_tls) {
            (Some(host), true) => format!("https://{host}:{}", self.address.port()),
            (Some(host), false) => format!("http://{host}:{}", self.address.port()),
            (None, has_tls) => format!("{}://{}", if has_tls { "https" } else { "http" }, self.address),
        }
    }
}

fn without_port(address: &str) -> &str {
    address.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(address, |(host, _)| host)
}

fn is_loopback(host: &str) -> bool {
    host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}
