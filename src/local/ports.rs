//! Loopback ports that stay free while their node is down.
//!
//! The kernel would hand a port that it chose to some outgoing connection, as soon as the node died. So ports come
//! from below its range, in blocks, and a network claims a block against other networks by listening on its first port.

use anyhow::{Context, Result, bail};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

const FIRST_PORT: u16 = 10_240;
const BLOCK_LEN: u16 = 128;
/// Linux picks ports from 32,768 up, and other systems from higher still.
const BLOCKS: u16 = (32_768 - FIRST_PORT) / BLOCK_LEN;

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
        let start = getrandom::u32()? as u16 % BLOCKS;
        for first in (0..BLOCKS).map(|step| FIRST_PORT + (start + step) % BLOCKS * BLOCK_LEN) {
            let Ok(guard) = TcpListener::bind(loopback(first)) else { continue };
            claim.guards.push(guard);
            let block = (first + 1..first + BLOCK_LEN).map(loopback);
            free.extend(block.filter(|address| TcpListener::bind(address).is_ok()).take(count - free.len()));
            if free.len() == count {
                return Ok((claim, free));
            }
        }
        bail!("only {} of the {count} loopback ports that this network needs are free", free.len())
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
