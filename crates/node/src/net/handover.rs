//! What passes between a machine's thread and one thread of links: actions one way and inputs the other, in batches.

use super::transport::Waker;
use splitmesh_protocol::wire::{GoodTag, TagChecker};
use splitmesh_protocol::{LinkAction, LinkId, Machine, Notice, Time};
use splitmesh_roster::PublicKey;
use std::collections::VecDeque;
use std::mem;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

/// With this much waiting for the machine, a thread stops reading, and TCP pushes back.
const MOST_INPUT: usize = 1 << 20;
/// With this much waiting for a thread, the machine stops advancing.
const MOST_OUTPUT: usize = 2 << 20;

enum Input {
    Connected(PublicKey),
    OldProtocol(PublicKey),
    Frame { len: usize, tag: Option<GoodTag> },
    Closed,
    Pressure(bool),
}

#[derive(Default)]
pub struct Inputs {
    list: Vec<(LinkId, Input)>,
    /// The frames, end to end.
    frames: Vec<u8>,
}

impl Inputs {
    pub fn feed(&mut self, machine: &mut impl Machine, now: Time) {
        let mut frames = &self.frames[..];
        for (link, input) in self.list.drain(..) {
            match input {
                Input::Connected(key) => machine.on_connected(now, link, key),
                Input::OldProtocol(key) => machine.on_old_protocol(now, key),
                Input::Frame { len, tag } => {
                    let frame;
                    (frame, frames) = frames.split_at(len);
                    match tag {
                        Some(tag) => machine.on_checked_frame(now, link, frame, tag),
                        None => machine.on_frame(now, link, frame),
                    }
                }
                Input::Closed => machine.on_closed(now, link),
                Input::Pressure(blocked) => machine.on_pressure(now, link, blocked),
            }
        }
        self.frames.clear();
    }

    fn bytes(&self) -> usize {
        self.frames.len() + size_of_val(&self.list[..])
    }

    fn append(&mut self, later: &mut Self) {
        if self.list.is_empty() {
            return mem::swap(self, later);
        }
        self.list.append(&mut later.list);
        self.frames.append(&mut later.frames);
    }
}

/// Stands in for the machine on a thread of links.
pub struct Deputy {
    tag_checker: TagChecker,
    inputs: Inputs,
    actions: VecDeque<LinkAction>,
}

impl Deputy {
    pub fn new(tag_checker: TagChecker) -> Self {
        Self { tag_checker, inputs: Inputs::default(), actions: VecDeque::new() }
    }
}

impl Machine for Deputy {
    fn on_incoming(&mut self, _now: Time) -> Option<LinkId> {
        None
    }

    fn on_connected(&mut self, _now: Time, link: LinkId, key: PublicKey) {
        self.inputs.list.push((link, Input::Connected(key)));
    }

    fn on_old_protocol(&mut self, _now: Time, key: PublicKey) {
        self.inputs.list.push((LinkId(0), Input::OldProtocol(key)));
    }

    fn on_frame(&mut self, _now: Time, link: LinkId, frame: &[u8]) {
        self.inputs.list.push((link, Input::Frame { len: frame.len(), tag: self.tag_checker.check(frame) }));
        self.inputs.frames.extend_from_slice(frame);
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
        self.actions.pop_front()
    }

    fn poll_notice(&mut self) -> Option<Notice> {
        None
    }
}

#[derive(Default)]
struct Waiting {
    inputs: Inputs,
    actions: VecDeque<LinkAction>,
    action_bytes: usize,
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

    pub fn give_actions(&self, actions: &mut Vec<LinkAction>) {
        if actions.is_empty() {
            return;
        }
        let frame_len = |action: &LinkAction| if let LinkAction::Send { frame, .. } = action { frame.len() } else { 0 };
        let bytes = size_of_val(&actions[..]) + actions.iter().map(frame_len).sum::<usize>();
        let mut waiting = self.lock();
        waiting.actions.extend(actions.drain(..));
        waiting.action_bytes += bytes;
        let is_first = waiting.action_bytes == bytes;
        drop(waiting);
        if is_first {
            self.links.wake();
        }
    }

    pub fn is_behind(&self) -> bool {
        self.lock().action_bytes > MOST_OUTPUT
    }

    pub fn take_inputs(&self, inputs: &mut Inputs) {
        inputs.append(&mut self.lock().inputs);
        if inputs.bytes() > MOST_INPUT {
            self.inputs_taken.notify_one();
        }
    }

    /// Leaves the deputy's inputs and gives it the machine's actions. It blocks while the machine is far behind.
    pub fn trade(&self, deputy: &mut Deputy) {
        let is_full = |waiting: &mut Waiting| waiting.inputs.bytes() > MOST_INPUT && !self.links.is_stopped();
        let mut waiting = self.inputs_taken.wait_while(self.lock(), is_full).unwrap_or_else(PoisonError::into_inner);
        let is_first = waiting.inputs.list.is_empty() && !deputy.inputs.list.is_empty();
        waiting.inputs.append(&mut deputy.inputs);
        deputy.actions.append(&mut waiting.actions);
        let was_behind = mem::take(&mut waiting.action_bytes) > MOST_OUTPUT;
        drop(waiting);
        if is_first || was_behind {
            self.machine.wake();
        }
    }

    pub fn stop(&self) {
        self.links.stop();
        // Taking the lock means that the thread has either seen the stop or is already waiting.
        drop(self.lock());
        self.inputs_taken.notify_one();
    }
}
