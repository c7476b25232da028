//! Offices that join by invitation. `splitmesh-invitation` has what they seal and send.
//!
//! | part | where it runs |
//! | --- | --- |
//! | `invite`, `approve`, `recovery` | At the delegate, on its `book` and through its `desk` |
//! | `reception` | On a host that faces the internet |
//! | `join`, `porch`, `applicant` | At the new office |

pub mod applicant;
pub mod approve;
mod book;
pub mod desk;
pub mod invite;
pub mod join;
pub mod porch;
pub mod reception;
pub mod recovery;

use super::joining::{CALL_TIME, Call};
use anyhow::Result;
use splitmesh_invitation::encode;
use splitmesh_node::net::Proxy;
use splitmesh_roster::Identity;
use std::time::{Duration, SystemTime};

/// For a call that carries a roster or a board, perhaps over a satellite.
const TRANSFER_TIME: Duration = Duration::from_secs(15 * 60);
const LONGEST_TRANSFER: u64 = 64 << 20;

/// The first message of a call to the reception.
#[derive(serde::Serialize, serde::Deserialize)]
enum Role {
    Applicant,
    Delegate,
}

/// Any key may answer, since all that matters is sealed from end to end.
fn call_reception(identity: &Identity, address: &str, proxy: &Proxy, role: Role) -> Result<Call> {
    let mut call = Call::dial_any(identity, address, proxy, CALL_TIME)?;
    call.send(&encode(&role))?;
    Ok(call)
}

fn unix_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn date(unix: u64) -> String {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix)).to_string()
}
