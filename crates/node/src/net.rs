//! Links: TLS over TCP, driving a protocol [`Machine`](splitmesh_protocol::Machine).
//!
//! ```text
//! while !links.is_stopped() {
//!     let due = machine.advance(links.now());
//!     notices.drain(&mut machine);
//!     links.exchange(&mut machine, due)?;
//! }
//! ```

mod alarm;
mod attempt;
mod borrowing;
mod call;
mod cover;
mod dialler;
mod gateway;
mod gathering;
mod handover;
mod link;
mod links;
mod login_pace;
mod member_connector;
mod meter;
mod notices;
mod probe;
mod proxy;
mod resolver;
mod roster_writer;
mod session;
mod standings;
mod stream;
mod tcp;
mod threads;
mod tls;
mod transport;
mod tunnel;

pub use call::{Call, WrongKey};
pub use cover::Authorities;
pub use links::{Carrier, LinkStats, Links};
pub use member_connector::member_connector;
pub use meter::{ByteCounts, Meter, Metered};
pub use notices::Notices;
pub use probe::{ProbeError, probe};
pub use proxy::{GatewayStatus, Proxy, ProxySetting};
pub use resolver::keep_look_ups_static;
pub use splitmesh_store::Clock;
pub use tcp::Tcp;
pub use threads::LinkThreads;
pub use transport::{Event, SocketId, Transport, Waker};
pub use tunnel::TunnelError;
