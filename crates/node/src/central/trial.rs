//! Judges whether new settings have cut an office off. It counts looks and not time, so a paused machine loses no trial.

use std::time::Duration;

const LOOKS_TO_PASS: u32 = 5;
/// Since the last new link, so that a thin line has all the time that its handshakes take.
const LOOKS_TO_FAIL: u32 = 45;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    CutOff,
}

#[derive(Default)]
pub struct Trial {
    most_links: usize,
    looks_without_gain: u32,
    looks_able_to_send: u32,
}

impl Trial {
    pub const LOOK_EVERY: Duration = Duration::from_secs(1);

    pub fn look(&mut self, can_send: bool, links_up: usize) -> Option<Verdict> {
        self.looks_without_gain = if links_up > self.most_links { 0 } else { self.looks_without_gain + 1 };
        self.most_links = self.most_links.max(links_up);
        self.looks_able_to_send = if can_send { self.looks_able_to_send + 1 } else { 0 };
        match can_send {
            true => (self.looks_able_to_send >= LOOKS_TO_PASS).then_some(Verdict::Passed),
            false => (self.looks_without_gain >= LOOKS_TO_FAIL).then_some(Verdict::CutOff),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(at: impl Fn(usize) -> (bool, usize)) -> Option<(usize, Verdict)> {
        let mut trial = Trial::default();
        (1..10_000).find_map(|look| Some((look, trial.look(at(look).0, at(look).1)?)))
    }

    #[test]
    fn a_slow_line_passes_and_a_dead_or_flapping_one_does_not() {
        assert_eq!(outcome(|_| (true, 240)), Some((5, Verdict::Passed)));
        assert_eq!(outcome(|look| (look >= 600, look / 10)), Some((604, Verdict::Passed)));
        assert_eq!(outcome(|_| (false, 0)), Some((45, Verdict::CutOff)));
        assert_eq!(outcome(|look| (look % 4 > 0, 40 + look % 4)), Some((48, Verdict::CutOff)));
    }
}
