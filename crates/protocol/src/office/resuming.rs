//! Writes the share log, and feeds it back to the conversations after a start.

use super::Office;
use crate::job::{Frames, Job, LogEdit, LogName, LogWork, Logged, ShareLog, Work};
use crate::wire::Body;
use crate::{Task, Warning};
use splitmesh_roster::OfficeId;
use std::sync::Arc;

/// Frames past this wait for a slow disk. They are left out, and would be sent again after a restart.
const MOST_UNWRITTEN: usize = 1 << 20;

/// One job at a time keeps the edits in order.
#[derive(Default)]
pub(super) struct Resuming {
    log: Option<Arc<dyn ShareLog>>,
    edits: Vec<LogEdit>,
    unwritten: usize,
    is_working: bool,
    /// What an earlier start logged, and how far the last of those has been read.
    unread: Vec<LogName>,
    cursor: u64,
}

impl Resuming {
    pub fn edit(&mut self, edit: LogEdit) {
        if self.log.is_some() && (edit.bytes() == 0 || self.unwritten < MOST_UNWRITTEN) {
            self.unwritten += edit.bytes();
            self.edits.push(edit);
        }
    }

    /// An answer to this sender would leave out shares that the office has.
    pub fn has_unread_from(&self, peer: OfficeId) -> bool {
        self.unread.iter().any(|name| name.from == peer)
    }

    pub fn disk(&self) -> u64 {
        self.log.as_ref().map_or(0, |log| log.disk())
    }

    pub fn memory(&self) -> usize {
        self.unwritten
    }

    fn next_work(&mut self, may_read: bool) -> Option<LogWork> {
        let read_from = self.unread.last().filter(|_| may_read).map(|name| (*name, self.cursor));
        let log = self.log.as_ref().filter(|_| !self.is_working && (read_from.is_some() || !self.edits.is_empty()))?;
        self.is_working = true;
        Some(LogWork { log: log.clone(), edits: std::mem::take(&mut self.edits), read_from })
    }
}

impl Office {
    /// Lets slow transfers go on after a restart. `names` are those that `log` holds. It is of no use to a member, whose
    /// conversations move to the others when it stops.
    pub fn with_share_log(mut self, log: impl ShareLog + 'static, names: Vec<LogName>) -> Self {
        self.resuming = Resuming { log: Some(Arc::new(log)), unread: names, ..Resuming::default() };
        self
    }

    pub(super) fn work_on_share_log(&mut self) {
        if let Some(work) = self.resuming.next_work(self.inbound.memory().is_calm()) {
            self.tasks.push(Task::Work(Job { peer: self.id(), ticket: 0, work: Work::Log(work) }));
        }
    }

    pub(super) fn on_logged(&mut self, Logged { written, error, read }: Logged) {
        (self.resuming.is_working, self.resuming.unwritten) = (false, self.resuming.unwritten - written);
        if let Some(error) = error {
            self.links.warn_sparingly(self.now, Warning::ScratchFailed(error.to_string()));
        }
        let Some((Frames { frames, next }, name)) = read.zip(self.resuming.unread.last().copied()) else { return };
        let is_kept = self.roster().office(name.from).is_some()
            && self.wake(name.from, |it, cx| {
                let shares = frames.iter().filter_map(|frame| match Body::parse(frame) {
                    Ok(Body::Shares(shares)) => Some(shares),
                    _ => None,
                });
                it.restore_shares(cx, name.transfer, shares)
            });
        self.resuming.cursor = next.filter(|_| is_kept).unwrap_or_default();
        if self.resuming.cursor == 0 {
            self.resuming.unread.pop();
        }
        if !is_kept {
            self.resuming.edit(LogEdit::Erase(name));
        }
    }
}
