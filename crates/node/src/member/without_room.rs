//! What takes the place of an entry of the office's commands if too few members have room for its content.

use bytes::Bytes;
use splitmesh_placement::Write;
use splitmesh_protocol::store::{Command, Handling, room_to_key};
use splitmesh_store::{Slot, Staging};

/// The entry's content, less that of the commands which a store with no room refuses.
#[derive(Default)]
pub struct WithoutRoom {
    slots: Vec<Slot>,
    writes: Vec<Write>,
    writes_seen: usize,
}

impl WithoutRoom {
    /// Call for each command, once it has been staged.
    pub fn follow(&mut self, command: &Command, staging: &mut Staging) {
        let (slots, writes) = (&staging.slots[self.slots.len()..], &mut staging.writes[self.writes_seen..]);
        let left_out = self.writes_seen - self.writes.len();
        self.writes_seen += writes.len();
        if let Some(room) = room_to_leave(command) {
            writes.iter_mut().for_each(|write| write.leaves_room = room);
            return self.slots.extend(slots.iter().map(|_| Slot::Inline(Vec::new())));
        }
        self.writes.extend_from_slice(writes);
        self.slots.extend(slots.iter().map(|slot| match *slot {
            Slot::Blob(blob) => Slot::Blob(blob - left_out),
            Slot::Shared { body, envelope } => Slot::Shared { body: body - left_out, envelope: envelope - left_out },
            Slot::Inline(_) => slot.clone(),
        }));
    }

    /// `None` if nothing can be left out.
    pub fn finish(self, encode: impl FnOnce(Vec<Slot>) -> Bytes) -> Option<(Bytes, Vec<Write>)> {
        (self.writes.len() < self.writes_seen).then(|| (encode(self.slots), self.writes))
    }
}

/// `None` unless a store with no room refuses the command without a look at its content.
fn room_to_leave(command: &Command) -> Option<u64> {
    let bytes = command.content_len() as u64;
    match command {
        Command::Key { .. } | Command::KeyPatch(..) if bytes > 0 => Some(0),
        Command::Deposit(..) if bytes > 0 => Some(room_to_key(bytes)),
        Command::TakeParcel { handling: Handling::Forward(..), .. } => Some(u64::MAX),
        _ => None,
    }
}
