//! Loopback ports that stay free while their node is down.
//!
//! The kernel would hand a port that it chose to some outgoing connection, as soon as the node died. So ports come
//! from outside its range, in blocks, and a network claims a block against other networks by listening on its first port.

use anyhow::{Context, Result, bail};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

const FIRST_PORT: u16 = 10_240;
const BLOCK_LEN: u16 = 128;
const KERNELS_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// The first port of each block that the kernel leaves alone.
fn blocks() -> Result<Vec<u16>> {
    let range = std::fs::read_to_string(KERNELS_RANGE).with_context(|| format!("cannot read {KERNELS_RANGE}"))?;
    let ends = range.split_whitespace().map(str::parse).collect::<Result<Vec<u16>, _>>()?;
    let [low, high] = ends[..] else { bail!("{KERNELS_RANGE} is not two numbers") };
    let all = (FIRST_PORT..=u16::MAX - BLOCK_LEN).step_by(BLOCK_LEN.into());
    Ok(all.filter(|first| first + BLOCK_LEN <= low || *first > high).collect())
}

/// Blocks that are this network's until it is dropped.
#[derive(Default)]
pub struct Claim {
    guards: Vec<TcpListener>,
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

impl Claim {
    /// Finds `count` free ports.
    pub fn fresh(count: usize) -> Result<(Self, Vec<SocketAddr>)> {
        let (mut claim, mut free) = (Self::default(), Vec::new());
        // A random start keeps clear of most networks that are stopped for now.
        let mut blocks = blocks()?;
        let start = getrandom::u32()? as usize % blocks.len().max(1);
        blocks.rotate_left(start);
        for first in blocks {
            let Ok(guard) = TcpListener::bind(loopback(first)) else { continue };
            claim.guards.push(guard);
            let block = (first + 1..first + BLOCK_LEN).map(loopback);
            free.extend(block.filter(|address| TcpListener::bind(address).is_ok()).take(count - free.len()));
            if free.len() == count {
                return Ok((claim, free));
            }
        }
        bail!(
            "only {} of the {count} loopback ports that this network needs are free and outside {KERNELS_RANGE}",
            free.len()
        )
    }

    /// Claims the blocks that an earlier run had.
    pub fn again(blocks: &[u16]) -> Result<Self> {
        let guard = |&first| {
            TcpListener::bind(loopback(first))
                .with_context(|| format!("another program has this network's port {first}; stop that program"))
        };
        Ok(Self { guards: blocks.iter().map(guard).collect::<Result<_>>()? })
    }

    pub fn blocks(&self) -> Result<Vec<u16>> {
        self.guards.iter().map(|guard| Ok(guard.local_addr()?.port())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn claims_never_overlap_although_no_node_is_listening() {
        let claims: Vec<_> = (0..12).map(|_| Claim::fresh(300).unwrap()).collect();
        let ports: BTreeSet<_> = claims.iter().flat_map(|(_, free)| free).collect();
        assert_eq!(ports.len(), 12 * 300);
        assert!(Claim::again(&claims[0].0.blocks().unwrap()).is_err());
    }
}
