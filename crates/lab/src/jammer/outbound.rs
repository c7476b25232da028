//! What a jammer holds back or remembers.

use splitmesh_roster::Member;

/// A frame on its way out. Links come and go while a frame is held or remembered, so it names the member.
#[derive(Clone)]
pub struct Outbound {
    pub to: Member,
    pub frame: Vec<u8>,
}
