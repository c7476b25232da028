//! Links: TLS over TCP on one thread, driving a protocol [`Machine`](splitmesh_protocol::Machine).
//!
//! ```text
//! while !links.is_stopped() {
//!     let due = machine.advance(links.now());
//!     notices.drain(&mut machine);
//!     links.exchange(&mut machine, due)?;
//! }
//! ```

mod clock;
mod gathering;
mod link;
mod links;
mod notices;
mod probe;
mod resolver;
mod session;
mod tcp;
mod tls;
mod transport;

pub use clock::Clock;
pub use links::{LinkStats, Links};
pub use notices::Notices;
pub use probe::{ProbeError, probe};
pub use tcp::Tcp;
pub use transport::{Event, SocketId, Transport, Waker};
