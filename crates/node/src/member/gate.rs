//! Holds back what the office and its clients are to hear of the log, in order, until a majority has matched it (R25).

use parking_lot::Mutex;
use std::collections::VecDeque;

/// It is told whether it was matched. If not, this process has left the view.
type Held = Box<dyn FnOnce(bool) + Send>;

#[derive(Default)]
pub struct Gate(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// The number of the last batch that has been matched.
    matched: u64,
    held: VecDeque<(u64, Held)>,
}

impl Gate {
    /// Runs `tell` once `batch` has been matched, on whichever thread learns of that, so it must be brief.
    pub fn hold(&self, batch: u64, tell: impl FnOnce(bool) + Send + 'static) {
        let mut line = self.0.lock();
        if batch <= line.matched { tell(true) } else { line.held.push_back((batch, Box::new(tell))) }
    }

    pub fn open_up_to(&self, batch: u64) {
        let mut line = self.0.lock();
        line.matched = batch;
        while let Some((_, tell)) = line.held.pop_front_if(|(held, _)| *held <= batch) {
            tell(true);
        }
    }

    pub fn turn_back(&self) {
        self.0.lock().held.drain(..).for_each(|(_, tell)| tell(false));
    }
}
