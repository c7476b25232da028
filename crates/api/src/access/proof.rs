//! How a client learns that it has reached the office, before it sends a token or any mail.
//!
//! Any local user can bind the API's port while the office is down. So the office answers a challenge at `/healthz`
//! with a MAC under the token. The MAC covers both ends of the connection, and so is of no use on another.

use super::tokens::Digest;
use aws_lc_rs::hmac;
use std::net::SocketAddr;

pub const PROOF_HEADER: &str = "splitmesh-proof";
pub(crate) const CONNECTION_HEADER: &str = "splitmesh-connection";

/// What the office of this token answers.
pub fn expected(token: &str, challenge: &str, client: SocketAddr, office: SocketAddr) -> String {
    answer(&Digest::of(token), challenge, &describe_connection(client, office))
}

pub(crate) fn describe_connection(client: SocketAddr, office: SocketAddr) -> String {
    let canonical = |address: SocketAddr| SocketAddr::new(address.ip().to_canonical(), address.port());
    format!("{} {}", canonical(client), canonical(office))
}

pub(crate) fn answer(token: &Digest, challenge: &str, connection: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, &token.0);
    hex::encode(hmac::sign(&key, format!("{challenge} {connection}").as_bytes()))
}
