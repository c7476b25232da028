//! Whose turn it is, when a frame or a receipt has no room for all queues.

use super::QueueKey;
use crate::{Incarnation, Ranges, Stream};
use std::collections::BTreeMap;

/// Each page begins where the last ended. So every queue has its turn, however much there is to say of the others.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Pager(pub QueueKey);

impl Default for Pager {
    fn default() -> Self {
        Self((Stream(0), Incarnation(0)))
    }
}

/// Positions that a sender has yet to be told of. Most conversations have none, and so take no memory for it.
#[derive(Clone, Default)]
pub(crate) struct Untold(Option<Box<(BTreeMap<QueueKey, Ranges>, Pager)>>);

impl Untold {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn has(&self, key: QueueKey) -> bool {
        self.0.as_ref().is_some_and(|it| it.0.contains_key(&key))
    }

    /// To add some to.
    pub fn of(&mut self, key: QueueKey) -> &mut Ranges {
        self.0.get_or_insert_default().0.entry(key).or_default()
    }

    /// Returns whether those were the queue's last.
    pub fn remove(&mut self, key: QueueKey, positions: &Ranges) -> bool {
        let Some(untold) = self.0.as_mut().and_then(|it| it.0.get_mut(&key)) else { return false };
        untold.remove_all(positions);
        untold.is_empty() && self.take(key).is_some()
    }

    pub fn take(&mut self, key: QueueKey) -> Option<Ranges> {
        let positions = self.0.as_mut()?.0.remove(&key);
        self.0.take_if(|it| it.0.is_empty());
        positions
    }

    pub fn has_any(&self, is_wanted: impl Fn(Stream) -> bool) -> bool {
        self.0.as_ref().is_some_and(|it| it.0.keys().any(|key| is_wanted(key.0)))
    }

    /// Takes those of the queue whose turn it is. If some are put back, the other queues go first.
    pub fn take_next(&mut self) -> Option<(QueueKey, Ranges)> {
        self.take_next_of(|_| true)
    }

    pub fn take_next_of(&mut self, is_wanted: impl Fn(Stream) -> bool) -> Option<(QueueKey, Ranges)> {
        let (untold, Pager(from)) = self.0.as_deref_mut()?;
        let key = *untold.range(*from..).chain(&*untold).find(|(key, _)| is_wanted(key.0))?.0;
        *from = (key.0, Incarnation(key.1.0.wrapping_add(1)));
        Some((key, self.take(key)?))
    }
}
