//! Lists and changes the members of a running group. These calls block, and must not be made on an async runtime.

use crate::config::{MemberId, Seat, Tls};
use crate::error::Result;
use crate::net::link::Dialler;
use crate::net::operator::Operator;
use crate::net::wire::Hello;
use crate::status::Status;
use crate::system::Sockets;
use crate::tuning::Tuning;
use std::sync::Arc;

/// The status of every member that answers, in the order of their ids.
pub fn list(seat: &Seat, tls: &Tls) -> Result<Vec<Status>> {
    operate(seat, tls, async |operator| operator.list().await)
}

/// Adds a learner, and returns the seat to start it with. It is safe to repeat until the learner has joined.
pub fn add(seat: &Seat, tls: &Tls, address: &str) -> Result<Seat> {
    operate(seat, tls, async |operator| operator.add(address).await)
}

/// If the member does not answer, this also declares it dead to those that are waiting for it. It is safe to repeat.
pub fn remove(seat: &Seat, tls: &Tls, member: MemberId) -> Result<()> {
    operate(seat, tls, async |operator| operator.remove(member).await)
}

pub fn replace(seat: &Seat, tls: &Tls, member: MemberId, address: &str) -> Result<Seat> {
    operate(seat, tls, async |operator| operator.replace(member, address).await)
}

fn operate<T>(seat: &Seat, tls: &Tls, work: impl AsyncFnOnce(Operator) -> Result<T>) -> Result<T> {
    let tuning = Arc::new(Tuning::default());
    let network = Arc::new(Sockets { tls: tls.clone(), wrap: None, tuning: tuning.clone() });
    let dialler = Dialler { network, hello: Hello { group: seat.group, speaker: None }, tuning };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(work(Operator { dialler, seat: seat.clone() }));
    // A name that is still being resolved must not hold up the command.
    runtime.shutdown_background();
    result
}
