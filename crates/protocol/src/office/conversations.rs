//! An office's conversations, by peer, and the keys that it has lent to the threads that read its links.

use crate::conversation::Conversation;
use crate::wire::TagChecker;
use crate::{OfficeTuning, Time};
use rustc_hash::FxHashMap;
use splitmesh_roster::OfficeId;

pub(super) struct Conversations {
    by_peer: FxHashMap<OfficeId, Box<Conversation>>,
    /// `None` unless other threads read the office's links.
    tag_checker: Option<TagChecker>,
    next_trim: Time,
    rng: fastrand::Rng,
}

impl Conversations {
    pub fn new(now: Time, rng: fastrand::Rng) -> Self {
        Self { by_peer: FxHashMap::default(), tag_checker: None, next_trim: now, rng }
    }

    pub fn get(&self, peer: OfficeId) -> Option<&Conversation> {
        self.by_peer.get(&peer).map(Box::as_ref)
    }

    /// `begin` is given a seed.
    pub fn get_or_begin(&mut self, peer: OfficeId, begin: impl FnOnce(u64) -> Conversation) -> &mut Conversation {
        self.by_peer.entry(peer).or_insert_with(|| Box::new(begin(self.rng.u64(..))))
    }

    pub fn remove(&mut self, peer: OfficeId) {
        self.by_peer.remove(&peer);
    }

    /// In no fixed order.
    pub fn all(&self) -> impl Iterator<Item = &Conversation> {
        self.by_peer.values().map(Box::as_ref)
    }

    /// In order.
    pub fn peers(&self) -> Vec<OfficeId> {
        self.peers_where(|_, _| true)
    }

    pub fn peers_where(&self, is_wanted: impl Fn(OfficeId, &Conversation) -> bool) -> Vec<OfficeId> {
        let wanted = self.by_peer.iter().filter(|(peer, conversation)| is_wanted(**peer, conversation));
        let mut peers: Vec<OfficeId> = wanted.map(|(peer, _)| *peer).collect();
        peers.sort_unstable();
        peers
    }

    pub fn tag_checker(&mut self) -> TagChecker {
        self.tag_checker.get_or_insert_default().clone()
    }

    pub fn teach_tag_checker(&self, peer: OfficeId) {
        if let Some(checker) = &self.tag_checker
            && let Some(key) = self.get(peer).and_then(Conversation::receiving_key)
        {
            checker.learn(peer, key);
        }
    }

    /// Frees what can be made again, and says whether it was time to.
    pub fn trim_if_due(&mut self, now: Time, tuning: &OfficeTuning) -> bool {
        let is_due = now >= self.next_trim;
        if is_due {
            self.next_trim = now + tuning.trim_pause();
            self.by_peer.values_mut().for_each(|conversation| conversation.trim(now, tuning));
            self.tag_checker.iter().for_each(TagChecker::forget_all);
        }
        is_due
    }
}
