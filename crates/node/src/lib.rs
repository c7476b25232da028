//! The sockets, TLS, threads and folders around the protocol: all of a relay, and an office but for its store and API.

pub mod central;
pub mod folder;
pub mod http;
pub mod huge_code;
pub mod logging;
pub mod member;
pub mod metrics;
pub mod net;
pub mod relay;
pub mod restart;
pub mod runtime;
pub mod settings;
pub mod traffic;
