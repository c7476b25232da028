//! Starts the nodes, and waits until the offices have their links up.

use super::Run;
use super::client::{Api, OwnApis};
use super::fleet::{Fleet, Life};
use crate::workload::{Node, Process, Workload};
use anyhow::{Result, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use splitmesh_protocol::OfficeStatus;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// Thousands of offices that all dial at once would only time each other out.
const OFFICES_STARTING_PER_CORE: usize = 8;
pub const POLL: Duration = Duration::from_millis(100);
/// How long an office whose first dials failed gets to try them again.
const PATIENCE: Duration = Duration::from_secs(30);
const GIVE_UP: Duration = Duration::from_secs(300);
const CRASH_CHECK: Duration = Duration::from_secs(2);

/// With a `start` that all hosts share, whatever is not ready by then starts as it is.
pub async fn bring_up(run: &Run<'_>, fleet: &mut Fleet, apis: &OwnApis, start: Option<Instant>) -> Result<()> {
    match start {
        None => return in_turn(run, fleet, apis).await,
        Some(start) if start <= Instant::now() => {
            eprintln!("warning: time 0 has come, so every node starts at once, with no links up");
        }
        Some(start) => match timeout_at(start, in_turn(run, fleet, apis)).await {
            Ok(outcome) => return outcome,
            Err(_) => eprintln!("warning: some links were not up at time 0: choose a later --start-at"),
        },
    }
    for (_, node) in fleet.nodes.iter().filter(|(process, _)| run.workload.is_member(**process)) {
        ensure!(node.folder.seat()?.is_some(), "{} had not joined by time 0: choose a later --start-at", node.name);
    }
    fleet.enact(&fleet.nodes.keys().copied().collect::<Vec<_>>())
}

async fn in_turn(run: &Run<'_>, fleet: &mut Fleet, apis: &OwnApis) -> Result<()> {
    let is_running = |process: &Process| fleet.nodes[process].life == Life::Running;
    let (relays, offices): (Vec<_>, Vec<_>) =
        fleet.nodes.keys().copied().filter(is_running).partition(|process| matches!(process.node, Node::Relay(_)));
    fleet.enact(&relays)?;
    for &relay in &relays {
        watching(fleet, listens(run.layout.listen(relay))).await?;
    }
    run.seat_members(fleet).await?;

    let most_at_once = OFFICES_STARTING_PER_CORE * std::thread::available_parallelism()?.get();
    let mut starting = FuturesUnordered::new();
    for process in offices {
        let Node::Office(office) = process.node else { continue };
        if starting.len() >= most_at_once {
            watching(fleet, starting.next()).await?;
        }
        fleet.enact(&[process])?;
        starting.push(has_links(&run.workload, office, &apis[&process]));
    }
    while watching(fleet, starting.next()).await?.is_some() {}
    fleet.require_no_crash()
}

/// Waits for `event`, unless a node ends or it takes far too long.
pub async fn watching<T>(fleet: &mut Fleet, event: impl Future<Output = T>) -> Result<T> {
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
    let (is_anchor, office) = (office == 0, &workload.offices[office]);
    let is_blocked =
        |name: &str| office.blocked_operators.iter().any(|&blocked| workload.operators[blocked].name == name);
    let mut settled_at = None;
    loop {
        sleep(POLL).await;
        let Ok(status) = api.json::<OfficeStatus>("/v1/status").await else { continue };
        let reachable = status.operators.iter().filter(|operator| !is_blocked(&operator.name));
        let down: usize = reachable.map(|operator| operator.links_down).sum();
        if status.links_settled && down == 0 && !(is_anchor && status.margin.awaits_anchor()) {
            return;
        }
        if status.links_settled && settled_at.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return eprintln!("warning: {} starts with {} links up and {down} down", office.name, status.links_up);
        }
    }
}
