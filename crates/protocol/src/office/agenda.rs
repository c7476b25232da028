//! Which conversations are to be stepped, and what the others wait for, apart from memory and the uplink.

use super::line::Line;
use crate::Time;
use crate::conversation::Needs;
use splitmesh_roster::OfficeId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Agenda {
    /// They have something new to act on.
    woken: BTreeSet<OfficeId>,
    timers: Line<Time>,
    for_disk: BTreeSet<OfficeId>,
    for_inbox_room: BTreeSet<OfficeId>,
    for_links: BTreeSet<OfficeId>,
    for_idle_uplink: BTreeSet<OfficeId>,
    /// The disk that each sender's idle files take, and the least that one of its files lacks.
    idle_files: BTreeMap<OfficeId, u64>,
    waiting_files: BTreeMap<OfficeId, u64>,
    /// The same at other members. It counts only for the steps that it causes.
    lack_elsewhere: Option<u64>,
    tell_of_lack_at: Time,
    /// Before this, a full outbox does not have all conversations ask again.
    pub may_ask_all_at: Time,
    pub may_erase_keys_at: Time,
}

impl Agenda {
    pub fn wake(&mut self, peer: OfficeId) {
        self.woken.insert(peer);
    }

    pub fn wake_all(&mut self, peers: impl IntoIterator<Item = OfficeId>) {
        self.woken.extend(peers);
    }

    pub fn wake_due(&mut self, now: Time) {
        self.woken.extend(self.timers.iter().take_while(|(at, _)| *at <= now).map(|(_, peer)| peer));
    }

    pub fn on_durable(&mut self) {
        self.woken.append(&mut self.for_disk);
    }

    pub fn on_inbox_room(&mut self) {
        self.woken.append(&mut self.for_inbox_room);
    }

    pub fn on_links_changed(&mut self) {
        self.woken.append(&mut self.for_links);
    }

    pub fn take_woken(&mut self) -> Option<OfficeId> {
        self.lack_elsewhere.take_if(|_| self.woken.is_empty());
        self.woken.pop_first()
    }

    /// Files a conversation under what its step left it waiting for.
    pub fn file(&mut self, peer: OfficeId, needs: &Needs) {
        self.timers.set(peer, needs.wake_at);
        self.for_disk.extend(needs.disk.then_some(peer));
        self.for_inbox_room.extend(needs.inbox_room.then_some(peer));
        self.for_links.extend(needs.links.then_some(peer));
        self.set_files(peer, Some(needs.files.idle).filter(|bytes| *bytes > 0), needs.files.lacking);
        if needs.idle_uplink {
            self.for_idle_uplink.insert(peer);
        } else {
            self.for_idle_uplink.remove(&peer);
        }
    }

    fn set_files(&mut self, peer: OfficeId, idle: Option<u64>, lacking: Option<u64>) {
        for (files, bytes) in [(&mut self.idle_files, idle), (&mut self.waiting_files, lacking)] {
            files.remove(&peer);
            files.extend(bytes.map(|bytes| (peer, bytes)));
        }
    }

    /// Nothing is erased for a file that would not fit even then.
    pub fn wants_idle_room_of(&self, peer: OfficeId) -> bool {
        if !self.idle_files.contains_key(&peer) {
            return false;
        }
        let idle: u64 = self.idle_files.values().sum();
        let of_others = |waiting| idle - self.idle_files.get(waiting).unwrap_or(&0);
        self.waiting_files.iter().any(|(waiting, lacking)| *waiting != peer && *lacking <= of_others(waiting))
            || self.lack_elsewhere.is_some_and(|lacking| lacking <= idle)
    }

    pub fn on_lack_elsewhere(&mut self, bytes: u64) {
        self.lack_elsewhere = Some(self.lack_elsewhere.map_or(bytes, |other| other.min(bytes)));
        self.woken.extend(self.idle_files.keys());
    }

    /// The sender whose file lacks least, if the other members are due to hear of it.
    pub fn take_lack_to_tell(&mut self, now: Time, pause: Time) -> Option<(OfficeId, u64)> {
        let waiting = self.waiting_files.iter().filter(|_| now >= self.tell_of_lack_at);
        let (&sender, &bytes) = waiting.min_by_key(|(_, bytes)| **bytes)?;
        self.tell_of_lack_at = now + pause;
        Some((sender, bytes))
    }

    pub fn next_with_stock(&self) -> Option<OfficeId> {
        self.for_idle_uplink.first().copied()
    }

    pub fn on_stock_sent(&mut self, peer: OfficeId) {
        self.for_idle_uplink.remove(&peer);
    }

    /// When some conversation is next to be stepped.
    pub fn due(&self, now: Time) -> Time {
        if self.woken.is_empty() { self.timers.first().map_or(Time::MAX, |(at, _)| at) } else { now }
    }

    pub fn remove(&mut self, peer: OfficeId) {
        self.set_files(peer, None, None);
        let Self {
            woken,
            timers,
            for_disk,
            for_inbox_room,
            for_links,
            for_idle_uplink,
            may_ask_all_at: _,
            may_erase_keys_at: _,
            idle_files: _,
            waiting_files: _,
            lack_elsewhere: _,
            tell_of_lack_at: _,
        } = self;
        timers.set(peer, None);
        for set in [woken, for_disk, for_inbox_room, for_links, for_idle_uplink] {
            set.remove(&peer);
        }
    }
}
