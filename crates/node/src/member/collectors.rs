//! The member at which each sender's mail is being collected. Its next mail had best lie there, where it will be read.

use parking_lot::Mutex;
use splitmesh_group::MemberId;
use splitmesh_protocol::store::{Change, Command};
use splitmesh_roster::OfficeId;
use std::collections::HashMap;
use std::time::{Duration, Instant};

/// After that the reader may have stopped, and a growing inbox must not fill one member's disk.
const COLLECTING_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Collectors(Mutex<HashMap<OfficeId, (MemberId, Instant)>>);

impl Collectors {
    /// For what a client's request at that member did.
    pub fn note(&self, member: MemberId, changes: &[Change], now: Instant) {
        let sender =
            |change: &Change| if let Change::Collected(message) = change { Some(message.id.from) } else { None };
        self.0.lock().extend(changes.iter().filter_map(sender).map(|sender| (sender, (member, now))));
    }

    /// `None` unless the command adds to the inbox.
    pub fn reader_of(&self, command: &Command, now: Instant) -> Option<MemberId> {
        let sender = command.conversation().filter(|_| command.adds_to_inbox())?;
        let (member, since) = *self.0.lock().get(&sender)?;
        (now < since + COLLECTING_FOR).then_some(member)
    }
}
