//! What a sender has heard of its recipient's living incarnation, besides credit and the fate of its mail.

use crate::wire::{Ack, TransferAck, TransferId};
use crate::{Stream, Time};
use splitmesh_sharing::Priority;

pub(super) struct Recipient {
    has_met: bool,
    /// The count of the frame that brought the newest ack, and when that came.
    newest_ack: u64,
    acked_at: Time,
    /// The count of the first control frame whose answer tells what it holds. `None` once that has come.
    awaits_answer_to: Option<u64>,
    /// Transfers that it has begun, and that are not under way here.
    resumable: Vec<TransferAck>,
    /// It has no disk for this priority or a lower one.
    full_from: Option<Priority>,
    /// None until it has been offered parcels, or has had a stream wait.
    parcels: Option<Box<ForParcels>>,
    /// Its last word. That outlasts a restart there, or each would draw a first window.
    is_budget_spent: bool,
}

#[derive(Default)]
struct ForParcels {
    /// Parcels are other offices' mail, so they wait by stream. So does a file that would not be whole.
    full_streams: Vec<Stream>,
    /// When it first answered after an absence.
    back_at: Option<Time>,
    /// Where the notes end that this incarnation had for it soon after that.
    first_notes_end: u64,
}

impl Recipient {
    pub fn new(now: Time) -> Self {
        let (has_met, newest_ack, resumable, full_from, parcels, is_budget_spent) = Default::default();
        let awaits_answer_to = Some(0);
        Self { has_met, newest_ack, acked_at: now, awaits_answer_to, resumable, full_from, parcels, is_budget_spent }
    }

    pub fn has_met(&self) -> bool {
        self.has_met
    }

    /// `count` is the last control frame's.
    pub fn on_new_incarnation(&mut self, count: u64) {
        *self = Self { has_met: true, is_budget_spent: self.is_budget_spent, ..Self::new(self.acked_at) };
        self.ask_afresh(count);
    }

    /// Only the answer to a frame after the one numbered `count` tells what it holds.
    pub fn ask_afresh(&mut self, count: u64) {
        self.awaits_answer_to = Some(count + 1);
    }

    /// Any answer will do, since it need only show that the recipient is there.
    pub fn await_answer(&mut self) {
        self.awaits_answer_to.get_or_insert(0);
    }

    pub fn on_absence(&mut self) {
        self.parcels.iter_mut().for_each(|parcels| parcels.back_at = None);
    }

    pub fn acked_at(&self) -> Time {
        self.acked_at
    }

    pub fn back_at(&self) -> Option<Time> {
        self.parcels.as_ref()?.back_at
    }

    pub fn first_notes_end(&self) -> u64 {
        self.parcels.as_ref().map_or(0, |parcels| parcels.first_notes_end)
    }

    pub fn set_first_notes_end(&mut self, end: u64) {
        self.parcels.iter_mut().for_each(|parcels| parcels.first_notes_end = end);
    }

    pub fn has_said_what_it_holds(&self) -> bool {
        self.awaits_answer_to.is_none()
    }

    /// `count` is that of the frame that brought it. Returns the time since the last, unless it is no newer than that.
    pub fn on_ack(&mut self, now: Time, ack: &Ack, count: u64) -> Option<Time> {
        if count <= self.newest_ack {
            return None;
        }
        self.newest_ack = count;
        if self.parcels.is_some() || ack.full_streams.is_some() || ack.queues.iter().any(|it| it.stream.is_of_parcels())
        {
            let parcels = self.parcels.get_or_insert_default();
            parcels.back_at.get_or_insert(now);
            parcels.full_streams = ack.full_streams.clone().unwrap_or_default();
        }
        self.awaits_answer_to.take_if(|first| ack.answers >= Some(*first));
        self.full_from =
            ack.full_from.map(|from| Priority::ALL.get(usize::from(from)).copied().unwrap_or(Priority::Bulk));
        Some(now - std::mem::replace(&mut self.acked_at, now))
    }

    pub fn set_resumable(&mut self, transfers: Vec<TransferAck>) {
        self.resumable = transfers;
    }

    pub fn has_resumable(&self) -> bool {
        !self.resumable.is_empty()
    }

    pub fn resumable(&self, id: TransferId) -> Option<&TransferAck> {
        self.resumable.iter().find(|ack| ack.id == id)
    }

    pub fn has_disk_for(&self, priority: Priority) -> bool {
        self.full_from.is_none_or(|from| priority < from)
    }

    pub fn has_disk_for_stream(&self, stream: Stream) -> bool {
        self.parcels.as_ref().is_none_or(|parcels| !parcels.full_streams.contains(&stream))
            && (stream.is_of_parcels() || self.has_disk_for(stream.priority()))
    }

    pub fn set_budget_spent(&mut self, is_spent: bool) {
        self.is_budget_spent = is_spent;
    }

    pub fn has_budget_for(&self, priority: Priority) -> bool {
        priority == Priority::Urgent || !self.is_budget_spent
    }

    pub fn trim(&mut self) {
        self.resumable.shrink_to_fit();
    }
}
