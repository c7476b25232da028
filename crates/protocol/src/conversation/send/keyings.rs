//! Keeps a message whose key is on its way to the disk from being loaded, since it would pass for an unkeyed one.

#[derive(Default)]
pub(super) struct Keyings {
    /// The numbers of commands: the last that stores keys, and the last such when a transfer was dropped.
    last: u64,
    load_after: u64,
}

impl Keyings {
    pub fn on_keyed(&mut self, command: u64) {
        self.last = command;
    }

    /// Its messages will be loaded again.
    pub fn on_transfer_dropped(&mut self) {
        self.load_after = self.last;
    }

    pub fn allow_loading(&self, durable: u64) -> bool {
        self.load_after <= durable
    }
}
