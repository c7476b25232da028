//! Sockets, TLS, the store and the HTTP API around the protocol.

pub mod folder;
pub mod logging;
pub mod metrics;
pub mod net;
pub mod relay;
pub mod settings;
