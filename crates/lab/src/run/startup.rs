//! Starts the nodes, and waits until the offices have their links up.

use super::client::{Api, Apis};
use super::fleet::{Fleet, Life};
use crate::workload::{Node, Workload};
use anyhow::{Result, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use splitmesh_protocol::OfficeStatus;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Thousands of offices that all dial at once would only time each other out.
const OFFICES_STARTING_PER_CORE: usize = 8;
const POLL: Duration = Duration::from_millis(100);
/// How long an office whose first dials failed gets to try them again.
const PATIENCE: Duration = Duration::from_secs(30);
const GIVE_UP: Duration = Duration::from_secs(300);
const CRASH_CHECK: Duration = Duration::from_secs(2);

/// With a `start` that all hosts share, whatever is not ready by then starts as it is.
pub async fn bring_up(workload: &Workload, fleet: &mut Fleet, apis: &Apis, start: Option<Instant>) -> Result<()> {
    let everything: Vec<_> = fleet.members.keys().copied().collect();
    match start {
        None => in_turn(workload, fleet, apis).await,
        Some(start) if start <= Instant::now() => {
            eprintln!("warning: time 0 has come, so every node starts at once, with no links up");
            fleet.enact(&everything)
        }
        Some(start) => timeout_at(start, in_turn(workload, fleet, apis)).await.unwrap_or_else(|_| {
            eprintln!("warning: some links were not up at time 0: choose a later --start-at");
            fleet.enact(&everything)
        }),
    }
}

async fn in_turn(workload: &Workload, fleet: &mut Fleet, apis: &Apis) -> Result<()> {
    let is_running = |node: &Node| fleet.members[node].life == Life::Running;
    let (relays, offices): (Vec<_>, Vec<_>) =
        fleet.members.keys().copied().filter(is_running).partition(|node| matches!(node, Node::Relay(_)));
    fleet.enact(&relays)?;
    for relay in &relays {
        let settings: splitmesh_node::settings::RelaySettings = fleet.members[relay].folder.settings()?;
        watching(fleet, listens(settings.listen)).await?;
    }

    let most_at_once = OFFICES_STARTING_PER_CORE * std::thread::available_parallelism()?.get();
    let mut starting = FuturesUnordered::new();
    for (&office, api) in apis.iter().filter(|(office, _)| offices.binary_search(&Node::Office(**office)).is_ok()) {
        if starting.len() >= most_at_once {
            watching(fleet, starting.next()).await?;
        }
        fleet.enact(&[Node::Office(office)])?;
        starting.push(has_links(workload, office, api));
    }
    while watching(fleet, starting.next()).await?.is_some() {}
    fleet.require_no_crash()
}

/// Waits for `event`, unless a node ends or it takes far too long.
async fn watching<T>(fleet: &mut Fleet, event: impl Future<Output = T>) -> Result<T> {
    let (mut event, began) = (std::pin::pin!(event), Instant::now());
    loop {
        if let Ok(outcome) = timeout(CRASH_CHECK, &mut event).await {
            return Ok(outcome);
        }
        fleet.require_no_crash()?;
        ensure!(began.elapsed() < GIVE_UP, "no node has become ready for {} s", GIVE_UP.as_secs());
    }
}

async fn listens(mut address: SocketAddr) {
    if address.ip().is_unspecified() {
        address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
    }
    while TcpStream::connect(address).await.is_err() {
        sleep(POLL / 10).await;
    }
}

async fn has_links(workload: &Workload, office: usize, api: &Api) {
    let office = &workload.offices[office];
    let is_blocked =
        |name: &str| office.blocked_operators.iter().any(|&blocked| workload.operators[blocked].name == name);
    let mut settled_at = None;
    loop {
        sleep(POLL).await;
        let Ok(status) = api.json::<OfficeStatus>("/v1/status").await else { continue };
        let reachable = status.operators.iter().filter(|operator| !is_blocked(&operator.name));
        let down: usize = reachable.map(|operator| operator.links_down).sum();
        if status.links_settled && down == 0 {
            return;
        }
        if status.links_settled && settled_at.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return eprintln!("warning: {} starts with {} links up and {down} down", office.name, status.links_up);
        }
    }
}
