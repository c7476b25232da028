//! How far a sender has got with depositing one recipient's mail.

use super::deposit_pace::Pace;
use crate::conversation::context::Context;
use crate::links::backoff;
use crate::store::Round;
use crate::{QueueId, Time};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::Priority;

/// The message that a parcel is a sealed copy of, unless it is a tombstone or an inquiry.
pub(super) type Original = Option<(QueueId, u64)>;

#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Idle,
    Loading(u64),
    Sealing(u64, Vec<(Priority, Original)>),
    /// Until this command is durable.
    Storing(u64),
}

#[derive(Default)]
pub(super) struct Deposits {
    pub stage: Stage,
    pub mailbox: Option<OfficeId>,
    /// The round in which the batch under way was begun.
    pub begun_in: Option<Round>,
    pub paces: [Pace; 3],
    pub paused_until: Time,
    /// Rounds that the recipient has caused since its last news.
    pub fruitless_rounds: u32,
    pub inquire_at: Time,
    pub inquiries: u32,
    /// Until then, mail that is held is not sent directly. `None` until the recipient has said whether it is fetching.
    pub left_to_mailbox_until: Option<Time>,
}

impl Deposits {
    /// A recipient could otherwise have all its mail sent again and again, by refusing it or by changing its mailbox.
    pub fn note_new_round(&mut self, cx: &Context) {
        let [first, longest] = cx.tuning.round_pauses;
        let pause = self.fruitless_rounds.checked_sub(2).map(|rounds| backoff(first, rounds, longest));
        (self.paused_until, self.fruitless_rounds) = (cx.now + pause.unwrap_or_default(), self.fruitless_rounds + 1);
    }
}
