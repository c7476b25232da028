//! Which incarnation of a peer is the living one, decided by challenge and response alone.
//!
//! Incarnations of one office never overlap. So one that echoes a frame made after another was adopted is the later.
//! A later term of one incarnation is adopted in the same way, and the replay window then shuts the earlier one out.

use crate::Incarnation;
use crate::wire::{Control, Serial};
use std::collections::VecDeque;

/// Incarnations whose frames are told from repeats.
const REMEMBERED: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Heard {
    Repeat,
    /// It may be a replay, so nothing in it counts. It gets a challenge.
    Unproven,
    Fresh,
    /// Fresh, and the first from a new incarnation of the peer.
    Adopted,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unknown,
    /// With the peer's newest frame. The peer may not have adopted this office yet.
    Opening(Serial),
    Open(Serial),
}

/// The counts heard from one incarnation: the newest, and a bit for each of the 64 up to it.
struct ReplayWindow {
    newest: Serial,
    recent: u64,
}

#[derive(Default)]
pub(super) struct Session {
    state: State,
    /// Of the last frame sent, and of the last before the peer was adopted.
    count: u64,
    count_at_adoption: u64,
    windows: VecDeque<ReplayWindow>,
    /// Of the last frame heard. Each comes on several lanes, and the later copies need not be opened.
    pub fingerprint: Option<u64>,
}

impl Session {
    pub fn new(term: u32) -> Self {
        Self { count: Serial::start_of(term), count_at_adoption: Serial::start_of(term), ..Self::default() }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// The newest frame of the peer's living incarnation.
    pub fn adopted(&self) -> Option<Serial> {
        match self.state {
            State::Unknown => None,
            State::Opening(newest) | State::Open(newest) => Some(newest),
        }
    }

    /// Each has adopted the other, so no more greetings are needed.
    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn next_serial(&mut self, incarnation: Incarnation) -> Serial {
        self.count += 1;
        Serial { incarnation, count: self.count }
    }

    /// For a peer with a new key.
    pub fn forget(&mut self) {
        *self = Self { count: self.count, count_at_adoption: self.count, ..Self::default() };
    }

    pub fn hear(&mut self, own: Incarnation, frame: &Control) -> Heard {
        if self.has_heard(frame.serial) {
            return Heard::Repeat;
        }
        self.note(frame.serial);
        let own = Serial { incarnation: own, count: self.count };
        let Some(echo) = frame.echo.filter(|echo| echo.speaker() == own.speaker() && echo.count <= own.count) else {
            return Heard::Unproven;
        };
        let is_new_echo = echo.count > self.count_at_adoption;
        match self.adopted() {
            Some(adopted) if adopted.speaker() == frame.serial.speaker() => {
                let newest = Serial { count: adopted.count.max(frame.serial.count), ..adopted };
                self.state = if is_new_echo || self.is_open() { State::Open(newest) } else { State::Opening(newest) };
                Heard::Fresh
            }
            _ if is_new_echo => {
                (self.state, self.count_at_adoption) = (State::Opening(frame.serial), self.count);
                Heard::Adopted
            }
            _ => Heard::Unproven,
        }
    }

    /// Or it is too old to tell.
    pub fn has_heard(&self, serial: Serial) -> bool {
        let window = self.windows.iter().find(|window| window.newest.incarnation == serial.incarnation);
        window.is_some_and(|window| {
            let behind = window.newest.count.checked_sub(serial.count);
            behind.is_some_and(|behind| behind >= 64 || window.recent >> behind & 1 == 1)
        })
    }

    fn note(&mut self, serial: Serial) {
        let Some(window) = self.windows.iter_mut().find(|window| window.newest.incarnation == serial.incarnation)
        else {
            self.windows.truncate(REMEMBERED - 1);
            self.windows.reserve_exact(1);
            self.windows.push_front(ReplayWindow { newest: serial, recent: 1 });
            return;
        };
        let distance = serial.count.abs_diff(window.newest.count).min(64) as u32;
        if serial.count > window.newest.count {
            *window = ReplayWindow { newest: serial, recent: window.recent.unbounded_shl(distance) | 1 };
        } else {
            window.recent |= 1u64.unbounded_shl(distance);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: Incarnation = Incarnation(1);

    fn frame(incarnation: u64, count: u64, echo: Option<Serial>) -> Control {
        Control::bare(Serial { incarnation: Incarnation(incarnation), count }, echo)
    }

    #[test]
    fn a_late_answer_from_a_dead_incarnation_cannot_displace_the_living_one() {
        let mut session = Session::default();
        let challenge = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, 1, None)), Heard::Unproven);
        assert_eq!(session.hear(OWN, &frame(20, 2, challenge)), Heard::Adopted);
        assert_eq!(session.hear(OWN, &frame(10, 9, challenge)), Heard::Unproven);
        let later = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(30, 1, later)), Heard::Adopted);
    }

    #[test]
    fn a_later_term_is_adopted_and_the_earlier_one_is_never_heard_again() {
        let (mut session, term) = (Session::default(), Serial::start_of);
        let challenge = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, term(1) + 9, challenge)), Heard::Adopted);
        let later = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, term(2) + 1, later)), Heard::Adopted);
        let latest = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, term(1) + 10, latest)), Heard::Repeat);
    }

    #[test]
    fn an_answer_to_an_earlier_term_proves_nothing() {
        let (mut session, earlier) = (Session::new(2), Some(Session::new(1).next_serial(OWN)));
        let challenge = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, 2, challenge)), Heard::Adopted);
        assert_eq!(session.hear(OWN, &frame(20, 1, earlier)), Heard::Unproven);
    }

    #[test]
    fn each_frame_counts_once_in_any_order() {
        let mut session = Session::default();
        let challenge = Some(session.next_serial(OWN));
        let heard = [5, 3, 5, 3, 100, 6].map(|count| session.hear(OWN, &frame(20, count, challenge)));
        use Heard::*;
        assert_eq!(heard, [Adopted, Fresh, Repeat, Repeat, Fresh, Repeat]);
    }

    #[test]
    fn a_century_of_frames_stays_within_its_term() {
        let (mut session, century) = (Session::default(), 66 * 86_400 * 36_525);
        let challenge = Some(session.next_serial(OWN));
        session.hear(OWN, &frame(20, Serial::start_of(1) + 1, challenge));
        assert_eq!(session.hear(OWN, &frame(20, Serial::start_of(1) + century, challenge)), Heard::Fresh);
        let later = Some(session.next_serial(OWN));
        assert_eq!(session.hear(OWN, &frame(20, Serial::start_of(2) + 1, later)), Heard::Adopted);
    }

    #[test]
    fn a_replay_from_an_incarnation_whose_window_has_gone_is_challenged_and_not_believed() {
        let mut session = Session::default();
        let first = frame(0, 1, Some(session.next_serial(OWN)));
        assert_eq!([(); 2].map(|()| session.hear(OWN, &first)), [Heard::Adopted, Heard::Repeat]);
        for incarnation in 1..=REMEMBERED as u64 {
            let challenge = Some(session.next_serial(OWN));
            assert_eq!(session.hear(OWN, &frame(incarnation, 1, challenge)), Heard::Adopted);
        }
        assert_eq!((session.hear(OWN, &first), session.windows.len()), (Heard::Unproven, REMEMBERED));
    }
}
