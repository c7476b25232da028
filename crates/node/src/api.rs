//! An office's HTTP API. `api/openapi.json` describes it, and `docs/api.md` shows it in use.

mod access;
mod audit;
mod backup;
mod budget;
mod bulletins;
mod claim;
mod connections;
mod download;
mod error;
mod fleet;
mod health;
mod inbox;
mod leases;
mod listing;
mod mail;
mod messages;
mod multipart;
mod params;
mod piece;
pub mod proof;
mod roster;
mod routes;
mod send;
mod server;
mod spool;
mod state;
mod status;
mod tokens;
mod types;
mod upload;

pub use piece::Piece;
pub(crate) use server::Server;
pub use spool::Spool;
use state::{Api, App};
pub use tokens::{Scope, TokenFiles};
pub use types::*;
