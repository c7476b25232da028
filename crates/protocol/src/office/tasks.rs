//! What an office has asked of its driver, and how far the store has got with its commands.

use crate::Task;
use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Tasks {
    unpolled: VecDeque<Task>,
    issued: u64,
    durable: u64,
}

impl Tasks {
    pub fn push(&mut self, task: Task) {
        self.issued += u64::from(matches!(task, Task::Apply(_)));
        self.unpolled.push_back(task);
    }

    pub fn poll(&mut self) -> Option<Task> {
        self.unpolled.pop_front()
    }

    /// How many commands have been pushed.
    pub fn issued(&self) -> u64 {
        self.issued
    }

    /// How many of them are durable.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn on_durable(&mut self, commands: u64) {
        self.durable = self.durable.max(commands);
    }
}
