//! What passes between a machine's thread and one thread of links: actions one way and inputs the other, in batches.

use super::transport::Waker;
use splitmesh_protocol::wire::{CheckedFrame, TagChecker};
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Time, UnsealedAction};
use splitmesh_roster::PublicKey;
use std::collections::VecDeque;
use std::mem;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

/// With this much waiting for the machine, a thread stops reading, and TCP pushes back.
const MOST_INPUT: usize = 1 << 20;
/// With this much waiting for a thread, the machine stops advancing.
const MOST_OUTPUT: usize = 2 << 20;
/// Batches of this size gain nothing from a pause between turns, which would only cap their rate.
const LARGE_BATCH: usize = MOST_INPUT / 4 * 3;

enum Input {
    Connected(PublicKey),
    OtherVersion(PublicKey),
    Frame { len: usize },
    Closed,
    Pressure(bool),
}

#[derive(Default)]
pub struct Inputs {
    checked: Vec<(LinkId, CheckedFrame)>,
    checked_bytes: usize,
    /// All else, and its frames end to end.
    list: Vec<(LinkId, Input)>,
    frames: Vec<u8>,
}

/// Checked frames go first, each sender's together, so that its conversation is fetched into the cache once.
pub fn feed(batches: &mut [Inputs], machine: &mut impl Machine, now: Time) {
    let checked = batches.iter().flat_map(|batch| &batch.checked);
    let mut by_sender: Vec<_> = checked.map(|entry| (entry.1.sender(), entry)).collect();
    by_sender.sort_by_key(|(sender, _)| *sender);
    by_sender.into_iter().for_each(|(_, (link, checked))| machine.on_checked_frame(now, *link, checked));
    batches.iter_mut().for_each(|batch| batch.feed_rest(machine, now));
}

impl Inputs {
    fn feed_rest(&mut self, machine: &mut impl Machine, now: Time) {
        let mut frames = &self.frames[..];
        for (link, input) in self.list.drain(..) {
            match input {
                Input::Connected(key) => machine.on_connected(now, link, key),
                Input::OtherVersion(key) => machine.on_other_version(now, key),
                Input::Frame { len } => {
                    let frame;
                    (frame, frames) = frames.split_at(len);
                    machine.on_frame(now, link, frame);
                }
                Input::Closed => machine.on_closed(now, link),
                Input::Pressure(blocked) => machine.on_pressure(now, link, blocked),
            }
        }
        self.frames.clear();
    }

    pub fn is_large(&self) -> bool {
        self.checked_bytes >= LARGE_BATCH
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty() && self.checked.is_empty()
    }

    fn bytes(&self) -> usize {
        self.frames.len() + size_of_val(&self.list[..]) + self.checked_bytes + size_of_val(&self.checked[..])
    }

    fn append(&mut self, later: &mut Self) {
        if self.is_empty() {
            return mem::swap(self, later);
        }
        self.checked.append(&mut later.checked);
        self.checked_bytes += mem::take(&mut later.checked_bytes);
        self.list.append(&mut later.list);
        self.frames.append(&mut later.frames);
    }
}

/// Stands in for the machine on a thread of links.
pub struct Deputy {
    tag_checker: TagChecker,
    inputs: Inputs,
    actions: VecDeque<UnsealedAction>,
    turn_gap: Time,
}

impl Deputy {
    pub fn new(tag_checker: TagChecker) -> Self {
        Self { tag_checker, inputs: Inputs::default(), actions: VecDeque::new(), turn_gap: Time::ZERO }
    }
}

impl Machine for Deputy {
    fn on_incoming(&mut self, _now: Time) -> Option<LinkId> {
        None
    }

    fn on_connected(&mut self, _now: Time, link: LinkId, key: PublicKey) {
        self.inputs.list.push((link, Input::Connected(key)));
    }

    fn on_other_version(&mut self, _now: Time, key: PublicKey) {
        self.inputs.list.push((LinkId(0), Input::OtherVersion(key)));
    }

    fn on_frame(&mut self, _now: Time, link: LinkId, frame: &[u8]) {
        if let Some(checked) = self.tag_checker.check(frame) {
            self.inputs.checked_bytes += checked.memory();
            self.inputs.checked.push((link, checked));
        } else {
            self.inputs.list.push((link, Input::Frame { len: frame.len() }));
            self.inputs.frames.extend_from_slice(frame);
        }
    }

    fn on_closed(&mut self, _now: Time, link: LinkId) {
        self.inputs.list.push((link, Input::Closed));
    }

    fn on_pressure(&mut self, _now: Time, link: LinkId, blocked: bool) {
        self.inputs.list.push((link, Input::Pressure(blocked)));
    }

    fn advance(&mut self, _now: Time) -> Time {
        Time::MAX
    }

    fn poll_link(&mut self) -> Option<LinkAction> {
        self.actions.pop_front().map(UnsealedAction::seal)
    }

    fn turn_gap(&self) -> Time {
        self.turn_gap
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        None
    }
}

#[derive(Default)]
struct Waiting {
    inputs: Inputs,
    /// Frames that the machine has seen. Their own thread frees them.
    spent: Vec<Vec<(LinkId, CheckedFrame)>>,
    actions: VecDeque<UnsealedAction>,
    action_bytes: usize,
    turn_gap: Time,
    are_links_wanted: bool,
}

/// Each side wakes the other only with the first of what it leaves, so a busy side takes more at a time.
pub struct Handover {
    waiting: Mutex<Waiting>,
    inputs_taken: Condvar,
    machine: Waker,
    links: Waker,
}

impl Handover {
    pub fn new(machine: Waker, links: Waker) -> Self {
        Self { waiting: Mutex::default(), inputs_taken: Condvar::new(), machine, links }
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Says whether they were a large batch.
    pub fn give_actions(&self, actions: &mut Vec<UnsealedAction>, turn_gap: Time) -> bool {
        if actions.is_empty() {
            return false;
        }
        let frame_len = |action: &UnsealedAction| {
            if let UnsealedAction::Send { frame, .. } = action { frame.byte_len() } else { 0 }
        };
        let bytes = size_of_val(&actions[..]) + actions.iter().map(frame_len).sum::<usize>();
        let mut waiting = self.lock();
        waiting.actions.extend(actions.drain(..));
        waiting.action_bytes += bytes;
        waiting.turn_gap = turn_gap;
        let is_first = waiting.action_bytes == bytes;
        drop(waiting);
        if is_first {
            self.links.wake();
        }
        bytes >= LARGE_BATCH
    }

    pub fn is_behind(&self) -> bool {
        self.lock().action_bytes > MOST_OUTPUT
    }

    /// In place of `inputs`, which have been fed.
    pub fn take_inputs(&self, inputs: &mut Inputs) {
        let spent = mem::take(&mut inputs.checked);
        inputs.checked_bytes = 0;
        let mut waiting = self.lock();
        waiting.spent.extend((spent.capacity() > 0).then_some(spent));
        inputs.append(&mut waiting.inputs);
        drop(waiting);
        if inputs.bytes() > MOST_INPUT {
            self.inputs_taken.notify_one();
        }
    }

    /// Leaves the deputy's inputs and gives it the machine's actions. It blocks while the machine is far behind.
    /// Says whether the machine wants the links.
    pub fn trade(&self, deputy: &mut Deputy) -> bool {
        let is_full = |waiting: &mut Waiting| {
            waiting.inputs.bytes() > MOST_INPUT && !waiting.are_links_wanted && !self.links.is_stopped()
        };
        let mut waiting = self.inputs_taken.wait_while(self.lock(), is_full).unwrap_or_else(PoisonError::into_inner);
        let is_first = waiting.inputs.is_empty() && !deputy.inputs.is_empty();
        waiting.inputs.append(&mut deputy.inputs);
        deputy.actions.append(&mut waiting.actions);
        deputy.turn_gap = waiting.turn_gap;
        let _spent = mem::take(&mut waiting.spent);
        let was_behind = mem::take(&mut waiting.action_bytes) > MOST_OUTPUT;
        let are_links_wanted = waiting.are_links_wanted;
        drop(waiting);
        if is_first || was_behind {
            self.machine.wake();
        }
        are_links_wanted
    }

    pub fn set_links_wanted(&self, are_wanted: bool) {
        self.lock().are_links_wanted = are_wanted;
        self.inputs_taken.notify_one();
        self.links.wake();
    }

    pub fn stop(&self) {
        self.links.stop();
        // Taking the lock means that the thread has either seen the stop or is already waiting.
        drop(self.lock());
        self.inputs_taken.notify_one();
    }
}
