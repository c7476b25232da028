//! Lists and changes the members of a running group. These calls block, and must not be made on an async runtime.

use crate::agreed::entry::MemberId;
use crate::config::{Connector, Seat};
use crate::error::Result;
use crate::net::link::Dialler;
use crate::net::operator::Operator;
use crate::net::wire::Hello;
use crate::status::Status;
use crate::system::Sockets;
use crate::tuning::Tuning;
use futures_util::future::join_all;
use std::sync::Arc;

/// The status of every member that answers, in the order of their ids.
pub fn list(seat: &Seat, connector: &Connector) -> Result<Vec<Status>> {
    operate(seat, connector, async |operator| operator.list().await)
}

/// Those of the addresses at which a member runs that this version cannot talk to.
pub fn other_versions(connector: &Connector, addresses: Vec<String>) -> Result<Vec<String>> {
    let sockets = Sockets { connector: connector.clone(), wrap: None, tuning: Arc::default() };
    let look = async |address: String| sockets.finds_other_version(&address).await.then_some(address);
    Ok(runtime()?.block_on(join_all(addresses.into_iter().map(look))).into_iter().flatten().collect())
}

/// Adds a learner, and returns the seat to start it with. It is safe to repeat until the learner has joined.
pub fn add(seat: &Seat, connector: &Connector, address: &str) -> Result<Seat> {
    operate(seat, connector, async |operator| operator.add(address).await)
}

/// Waits while what the member holds is copied away.
///
/// If the member does not answer, this also declares it dead to those that are waiting for it. It is safe to repeat.
/// A dead member that may hold the last copy of a body goes only with `may_lose_bodies`.
pub fn remove(seat: &Seat, connector: &Connector, member: MemberId, may_lose_bodies: bool) -> Result<()> {
    operate(seat, connector, async |operator| operator.remove(member, may_lose_bodies).await)
}

/// Returns once it is logged. [`Status::tolerates`] follows when the voters and the copies are there.
pub fn tolerate(seat: &Seat, connector: &Connector, losses: u8) -> Result<()> {
    operate(seat, connector, async |operator| operator.tolerate(losses).await)
}

/// Returns once it is logged. [`Status::zone_can_be_lost`] follows when the voters and the copies are spread.
pub fn zone(seat: &Seat, connector: &Connector, member: MemberId, zone: &str) -> Result<()> {
    operate(seat, connector, async |operator| operator.zone(member, zone).await)
}

/// With no majority left, the seat is the old member's own.
pub fn replace(
    seat: &Seat,
    connector: &Connector,
    member: MemberId,
    address: &str,
    may_lose_bodies: bool,
) -> Result<Seat> {
    operate(seat, connector, async |operator| operator.replace(member, address, may_lose_bodies).await)
}

fn operate<T>(seat: &Seat, connector: &Connector, work: impl AsyncFnOnce(Operator) -> Result<T>) -> Result<T> {
    let tuning = Arc::new(Tuning::default());
    let network = Arc::new(Sockets { connector: connector.clone(), wrap: None, tuning: tuning.clone() });
    let dialler = Dialler { network, hello: Hello { group: seat.group, speaker: None }, tuning };
    runtime()?.block_on(work(Operator { dialler, seat: seat.clone() }))
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
