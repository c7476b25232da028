//! An office's interface.
#![allow(unused_variables)]
mod status;
use crate::store::{Change, Loaded, Stored};
use crate::*;
use splitmesh_roster::{Applied, Identity, OfficeId, PublicKey, Roster, Update};
pub use status::{BytesByPurpose, OfficeCounters, OfficeStatus};

pub struct Office;

impl Office {
    /// Its first task is `Command::Start`, which the driver must apply before any `Accept`.
    pub fn new(
        identity: &Identity,
        roster: Roster,
        config: OfficeConfig,
        incarnation: Incarnation,
        stored: Stored,
        now: Time,
    ) -> Result<Self, StartError> {
        todo!()
    }
    pub fn id(&self) -> OfficeId {
        todo!()
    }
    pub fn roster(&self) -> &Roster {
        todo!()
    }
    pub fn poll_task(&mut self) -> Option<Task> {
        todo!()
    }
    /// Every change of every command, a client's too, once it is durable, in order, and before an `on_durable` that covers that command or a later one.
    pub fn on_change(&mut self, now: Time, change: Change) {
        todo!()
    }
    /// So many of the office's own commands are durable.
    pub fn on_durable(&mut self, now: Time, commands: u64) {
        todo!()
    }
    /// `None` if the read failed. The office asks again later.
    pub fn on_loaded(&mut self, now: Time, request: &store::Load, loaded: Option<Loaded>) {
        todo!()
    }
    pub fn on_done(&mut self, now: Time, done: Done) {
        todo!()
    }
    /// The free disk that the inbox may still take, after what is kept for the office's own mail. Unlimited until it is first set.
    pub fn set_inbox_room(&mut self, now: Time, bytes: u64) {
        todo!()
    }
    /// The live view of a pending message.
    pub fn activity(&self, id: MessageId) -> Activity {
        todo!()
    }
    /// The messages whose activity is `Sending`.
    pub fn sending(&self) -> Vec<MessageId> {
        todo!()
    }
    pub fn submit_update(&mut self, now: Time, update: &Update) -> Result<Applied, splitmesh_roster::Error> {
        todo!()
    }
    pub fn status(&self, now: Time) -> OfficeStatus {
        todo!()
    }
}

impl Machine for Office {
    fn on_incoming(&mut self, now: Time) -> Option<LinkId> {
        todo!()
    }
    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey) {
        todo!()
    }
    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]) {
        todo!()
    }
    fn on_closed(&mut self, now: Time, link: LinkId) {
        todo!()
    }
    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool) {
        todo!()
    }
    fn advance(&mut self, now: Time) -> Time {
        todo!()
    }
    fn poll_link(&mut self) -> Option<LinkAction> {
        todo!()
    }
    fn poll_notice(&mut self) -> Option<Notice> {
        todo!()
    }
}
