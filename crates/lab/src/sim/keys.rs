//! The keys that offices tag and seal their frames with, for traces and for tests that listen in or play a thief.

use splitmesh_protocol::wire::tag_key;
use splitmesh_roster::{Identity, Member, OfficeId, Roster};
use splitmesh_sharing::TagKey;

/// For what the holder of `identity` sends to `to`.
pub fn between(identity: &Identity, roster: &Roster, to: OfficeId) -> Option<TagKey> {
    let Member::Office(from) = roster.member(&identity.public())? else { return None };
    Some(tag_key(&identity.agree(roster.office(to)?.key)?, roster.network(), from, to))
}
