//! Paces what goes to one peer.

use crate::Time;
use crate::pacer::Pacer;

pub(super) struct Pipe {
    pub kbit_s: Option<u32>,
    /// What was getting through while a long queue stood somewhere on the way.
    pub measured_kbit_s: Option<u32>,
    pacer: Pacer,
}

impl Pipe {
    pub fn new(kbit_s: Option<u32>) -> Self {
        let pacer = Pacer::new(kbit_s, crate::LinkTuning::default().pace_ahead);
        Self { kbit_s, measured_kbit_s: None, pacer }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.pacer.set_rate(self.kbit_s.into_iter().chain(self.measured_kbit_s).min());
        self.pacer.charge(now, bytes);
    }

    /// The queue has gone, so there may be room for more.
    pub fn speed_up(&mut self) {
        self.measured_kbit_s = self.measured_kbit_s.and_then(|rate| rate.checked_add(rate / 4));
    }
}

impl std::ops::Deref for Pipe {
    type Target = Pacer;

    fn deref(&self) -> &Pacer {
        &self.pacer
    }
}
