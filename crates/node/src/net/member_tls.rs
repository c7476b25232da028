//! TLS between the members of one office: that of links, with both ends proving the office's own key.

use super::tls::{Tls, peer_key};
use splitmesh_roster::Identity;
use std::sync::Arc;

pub fn member_tls(identity: &Identity) -> Result<splitmesh_group::Tls, rustls::Error> {
    let (Tls { client, server }, own_key) = (Tls::new(identity)?, identity.public());
    let is_member = Arc::new(move |connection: &_| peer_key(connection).is_ok_and(|key| key == own_key));
    Ok(splitmesh_group::Tls { client, server, is_member })
}
