//! Who hears of a batch that the store has applied: the office first, so that a client's next request finds it up to date.

use super::mailbox::{Event, Mailbox};
use super::signals::Signals;
use splitmesh_protocol::store::{Applied, Change};
use splitmesh_store::Progressed;

#[derive(Default)]
pub struct Announcement {
    pub applied: Applied,
    /// The sent messages whose rows have changed.
    pub progressed: Vec<Progressed>,
    /// Keeps the clients' requests charged until the office has taken their content.
    pub memory: Vec<Box<dyn Send>>,
}

impl Announcement {
    /// The clients that asked for the batch are answered after this.
    pub fn make(self, driver: &Mailbox, signals: &Signals) {
        self.make_with_room(None, driver, signals);
    }

    /// What need not wait for the commit's count, since it confirms nothing. A reader that polls sees the inbox by now.
    pub fn make_early_part(&mut self, driver: &Mailbox, signals: &Signals) {
        signals.inbox.send_if_modified(|()| self.applied.adds_to_inbox());
        let new_mail = self.applied.take_new_mail();
        if !new_mail.is_empty() {
            let memory = if self.applied.is_empty() { std::mem::take(&mut self.memory) } else { Vec::new() };
            driver.post([Event::Applied(new_mail.into(), memory, None)]);
        }
    }

    /// The office stops deducting a delivery once that is durable, so it must hear in the same step what room is left.
    pub fn make_with_room(self, inbox_room: Option<u64>, driver: &Mailbox, signals: &Signals) {
        let Self { applied, progressed, memory } = self;
        for change in applied.changes() {
            if let Change::Damaged(message) = change {
                tracing::error!(id = %message.id, "a message in the inbox is damaged, and comes again only if its sender still has it");
            }
        }
        signals.note_changes(applied.changes());
        signals.inbox.send_if_modified(|()| applied.adds_to_inbox());
        driver.post((!applied.is_empty()).then(|| Event::Applied(applied.into(), memory, inbox_room)));
        signals.progressed(&progressed);
    }
}
