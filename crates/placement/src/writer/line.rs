//! The blobs on their way from one writer to one holder.

use crate::delay::QueueDelay;
use crate::holder::Refusal;
use crate::members::Session;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Under way to one holder at once, from all the other members. More would only queue ahead of the log's messages on its link.
const WINDOW_BYTES: u64 = 16 << 20;
const LEAST_WINDOW_BYTES: u64 = 1 << 20;
/// New mail has a quarter of the window while puts queue for longer. The office's commands finish mail, and go first.
const SHORT_QUEUE: Duration = Duration::from_millis(100);
/// A put takes no more blobs once it has this much, so that the holder's disk works while the next is on the link.
const PUT_BYTES: u64 = 256 << 10;
/// A holder is late once it has answered nothing for this long, for as long as a slow link needs for the next put, and
/// for twice as long as its answers have lately taken. One that is merely busy must not have its work done twice.
const PATIENCE: Duration = Duration::from_millis(100);
const SLOW_BYTES_A_MS: u64 = 16 << 10;
/// A holder that has failed a put is not chosen for this long.
const REST: Duration = Duration::from_millis(50);

/// One write of one job.
#[derive(Clone, Copy)]
pub struct Slot {
    pub job: u64,
    pub write: usize,
    pub len: u64,
    pub is_new_mail: bool,
    pub since: Duration,
}

struct UnderWay {
    slots: Vec<Slot>,
    sent_at: Duration,
    is_late: bool,
}

pub struct Line {
    holder: Session,
    /// The office's commands, and new mail.
    waiting: [VecDeque<Slot>; 2],
    waiting_bytes: u64,
    puts: BTreeMap<u64, UnderWay>,
    bytes_under_way: u64,
    new_mail_under_way: u64,
    delay: QueueDelay,
    /// Breaks ties, so that idle holders fill evenly.
    bytes_ever: u64,
    rests_until: Duration,
    answered_at: Duration,
    /// A moving average.
    answer_time: Duration,
    /// When the holder last stored a put, or took more bytes of one.
    moved_at: Option<Duration>,
    has_refused_last_put: bool,
}

fn total(slots: &[Slot]) -> u64 {
    slots.iter().map(|slot| slot.len).sum()
}

impl Line {
    pub fn new(holder: Session) -> Self {
        let (waiting, waiting_bytes, puts, bytes_under_way, bytes_ever, rests_until) = Default::default();
        let (answered_at, answer_time, new_mail_under_way, delay) = Default::default();
        Self {
            holder,
            waiting,
            waiting_bytes,
            puts,
            bytes_under_way,
            new_mail_under_way,
            delay,
            bytes_ever,
            rests_until,
            answered_at,
            answer_time,
            moved_at: None,
            has_refused_last_put: false,
        }
    }

    pub fn holder(&self) -> Session {
        self.holder
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.rests_until <= now && self.puts.values().all(|put| !put.is_late)
    }

    pub fn note_progress(&mut self, at: Option<Duration>) {
        self.moved_at = self.moved_at.max(at);
    }

    /// Bytes that go to a holder which then refuses them are no progress.
    pub fn has_moved_since(&self, since: Duration) -> bool {
        self.moved_at > Some(since) && !self.has_refused_last_put
    }

    /// The least loaded line takes the next blob.
    pub fn load(&self) -> impl Ord + use<> {
        (self.waiting_bytes + self.bytes_under_way, self.bytes_ever)
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        self.waiting.iter().filter_map(|queue| Some(queue.front()?.since)).min()
    }

    pub fn push(&mut self, slot: Slot) {
        (self.waiting_bytes, self.bytes_ever) = (self.waiting_bytes + slot.len, self.bytes_ever + slot.len);
        self.waiting[usize::from(slot.is_new_mail)].push_back(slot);
    }

    /// `None` if the window is full, or nothing that `is_wanted` waits. So many `writers` share the holder.
    pub fn begin_put(
        &mut self,
        now: Duration,
        id: u64,
        writers: u64,
        is_wanted: impl Fn(&Slot) -> bool,
    ) -> Option<Vec<Slot>> {
        let window = (WINDOW_BYTES / writers).max(LEAST_WINDOW_BYTES);
        let is_queueing = self.delay.get(now).is_some_and(|delay| delay > SHORT_QUEUE);
        let has_room = [
            self.bytes_under_way - self.new_mail_under_way < window,
            self.new_mail_under_way < if is_queueing { (window / 4).max(LEAST_WINDOW_BYTES) } else { window },
        ];
        let (mut slots, mut bytes) = (Vec::<Slot>::new(), 0);
        for (queue, _) in self.waiting.iter_mut().zip(has_room).filter(|(_, has_room)| *has_room) {
            while bytes < PUT_BYTES
                && let Some(slot) = queue.pop_front()
            {
                self.waiting_bytes -= slot.len;
                if is_wanted(&slot) {
                    bytes += slot.len;
                    slots.push(slot);
                }
            }
            if !slots.is_empty() {
                break;
            }
        }
        self.new_mail_under_way += if slots.first()?.is_new_mail { bytes } else { 0 };
        self.bytes_under_way += bytes;
        self.puts.insert(id, UnderWay { slots: slots.clone(), sent_at: now, is_late: false });
        Some(slots)
    }

    /// `None` if the put is not this line's.
    pub fn end_put(&mut self, now: Duration, id: u64, refusal: Option<&Refusal>) -> Option<Vec<Slot>> {
        let UnderWay { slots, sent_at, is_late } = self.puts.remove(&id)?;
        // A holder that was paused says nothing about how long it takes when it runs.
        let took = if is_late { (now - sent_at).min(self.answer_time * 2 + PATIENCE) } else { now - sent_at };
        (self.answered_at, self.answer_time) = (now, (self.answer_time * 7 + took) / 8);
        self.bytes_under_way -= total(&slots);
        self.new_mail_under_way -= if slots[0].is_new_mail { total(&slots) } else { 0 };
        self.delay.note(now, sent_at);
        (self.moved_at, self.has_refused_last_put) = (Some(now), refusal.is_some());
        if refusal == Some(&Refusal::Unable) {
            self.rests_until = now + REST;
        }
        Some(slots)
    }

    pub fn late_at(&self) -> Option<Duration> {
        let next = self.puts.values().find(|put| !put.is_late)?;
        let on_the_link = Duration::from_millis(total(&next.slots) / SLOW_BYTES_A_MS);
        Some(next.sent_at.max(self.answered_at) + PATIENCE + on_the_link + self.answer_time * 2)
    }

    /// If a put has become late, gives all that is under way or waits, for other holders to take.
    pub fn take_late(&mut self, now: Duration) -> Option<Vec<Slot>> {
        self.late_at().filter(|at| *at <= now)?;
        let late = self
            .puts
            .values_mut()
            .filter_map(|put| (!std::mem::replace(&mut put.is_late, true)).then(|| put.slots.clone()));
        self.waiting_bytes = 0;
        Some(late.flatten().chain(self.waiting.iter_mut().flat_map(std::mem::take)).collect())
    }

    pub fn into_slots(self) -> Vec<Slot> {
        self.puts.into_values().flat_map(|put| put.slots).chain(self.waiting.into_iter().flatten()).collect()
    }
}
