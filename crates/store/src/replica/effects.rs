//! A keyed digest of what commands did, by which members find out that their stores differ.
//!
//! It covers all that the protocol decides, and nothing of where a member keeps its content.

use crate::Commit;
use crate::cipher::{encode, shorten};
use serde::Serialize;
use splitmesh_protocol::store::{Change, Outgoing};

impl Commit<'_> {
    /// Of the commands since the last call, and of the header as they left it. It is keyed by the header's secret.
    pub fn digest(&mut self) -> u64 {
        self.note_effect(&{ self.totals.header });
        self.note_effect(&self.members.next_address());
        let effects = self.effects.finalize();
        self.effects.reset();
        let secret = [&self.totals.header.stream_key.0[..], effects.as_bytes()].concat();
        u64::from_le_bytes(shorten(blake3::derive_key("splitmesh 4 effects", &secret)))
    }

    pub(crate) fn note_effect(&mut self, effect: &impl Serialize) {
        if self.store.is_replica() {
            self.effects.update(&encode(effect));
        }
    }

    pub(crate) fn note_outgoing(&mut self, message: &Outgoing) {
        // An upgrade numbers shared bodies by the rows that are left, and members may upgrade at different entries.
        let mut message = *message;
        message.charge.shared_body = None;
        self.note_effect(&message);
    }

    /// The answers that change no row.
    pub(crate) fn note_answers(&mut self, changes: &[Change]) {
        for change in changes {
            match change {
                Change::Accepted(admissions) => {
                    admissions.iter().for_each(|admission| self.note_effect(&admission.id()))
                }
                Change::Refused(refusal) => self.note_effect(&format!("{refusal:?}")),
                Change::Deadlines(earliest) => self.note_effect(earliest),
                _ => {}
            }
        }
    }
}
