//! Sockets, TLS, the store and the HTTP API around the protocol.

pub mod api;
pub mod folder;
pub mod logging;
mod member;
pub mod metrics;
pub mod net;
pub mod office;
mod page;
pub mod relay;
mod restart;
mod runtime;
pub mod settings;
pub mod store;
pub mod traffic;
