//! A delivery that has no room would hold up for ever the very commands that make room, so those then go ahead of it.
//! Applying them again in their turn changes nothing.
//!
//! They must keep their order among themselves. A collection erases the row that proves an earlier arrival, which
//! would then fail though it was read.

use super::proposal::Action;
use splitmesh_protocol::store::Command;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const STUCK_AFTER: Duration = Duration::from_secs(2);

struct Entry {
    ticket: u64,
    stuck_at: Instant,
    settlements: Action,
}

/// The office's entries that have settlements, in the order of their proposal.
#[derive(Default)]
pub struct EarlySettling(VecDeque<Entry>);

impl EarlySettling {
    pub fn follow(&mut self, now: Instant, ticket: u64, map_version: u32, commands: Vec<Command>) {
        if !commands.is_empty() {
            let settlements = Action::Commands { map_version, commands };
            self.0.push_back(Entry { ticket, stuck_at: now + STUCK_AFTER, settlements });
        }
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.0.front().map(|entry| entry.stuck_at)
    }

    /// The next to propose aside. `is_waiting` says whether a ticket's entry has yet to be applied.
    pub fn take_stuck(&mut self, now: Instant, is_waiting: impl Fn(u64) -> bool) -> Option<Action> {
        while self.0.pop_front_if(|entry| !is_waiting(entry.ticket)).is_some() {}
        self.0.pop_front_if(|entry| entry.stuck_at <= now).map(|entry| entry.settlements)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitmesh_protocol::store::{
        Admission, Change, Content, Context, Draft, Limits, MemoryTables, Payer, Progress, Trail, Verdict, apply,
    };
    use splitmesh_protocol::{Incarnation, Time};
    use splitmesh_roster::OfficeId;

    /// Two messages arrive together, and are collected one after the other. The entries of both receipts are stuck.
    /// Gives what becomes of each, once `arrange` has had the entries that go aside.
    fn fates(arrange: impl Fn(&mut [Action])) -> Vec<Progress> {
        let limits = Limits { messages: 8, bytes: 64, messages_per_recipient: 8, bytes_per_recipient: 64 };
        let (office, incarnation, now) = (OfficeId(0), Incarnation(1), Time::ZERO);
        let context = Context { office, incarnation, now, slept: now, heard_time: None, wall_clock: now, limits };
        let (mut tables, mut trail, mut rows) = (MemoryTables::default(), Trail::default(), Vec::new());
        for body in ["first", "second"] {
            let mut content = Content { envelope: Default::default(), body: body.into() };
            content.salt_with(Some([1; 16]));
            let draft = Draft { to: OfficeId(1), content, deadline: Time::MAX, retry: None, payer: Payer::default() };
            let changes = apply(&mut tables, &context, &Command::Accept(vec![draft])).unwrap();
            let Change::Accepted(admissions) = &changes[0] else { panic!("it was refused") };
            let Admission::New(row, Some(content)) = &admissions[0] else { panic!("it is not new") };
            trail.follow(row.position, row.id.seq, &content.envelope);
            rows.push(*row);
        }

        let queue = rows[0].queue();
        let collected = |positions: std::ops::Range<u64>| Command::Settle {
            queue,
            positions: positions.into(),
            verdict: Verdict::Collected,
        };
        let arrived =
            Command::SettleArrived { queue, positions: (0..2).into(), collected_from: 2, evidence: trail.into() };
        let (mut settling, start) = (EarlySettling::default(), Instant::now());
        settling.follow(start, 0, 0, vec![collected(9..10)]);
        settling.follow(start, 1, 0, vec![arrived, collected(0..1)]);
        settling.follow(start, 2, 0, vec![collected(1..2)]);
        let mut take_stuck = |now| settling.take_stuck(now, |ticket| ticket > 0);
        assert!(take_stuck(start + STUCK_AFTER / 2).is_none());
        let mut aside = Vec::from_iter(std::iter::from_fn(|| take_stuck(start + STUCK_AFTER)));
        assert_eq!(aside.len(), 2);
        arrange(&mut aside);

        for action in aside.iter().chain(&aside) {
            let Action::Commands { commands, .. } = action else { panic!("it has no commands") };
            commands.iter().for_each(|command| _ = apply(&mut tables, &context, command).unwrap());
        }
        rows.iter().map(|row| tables.sent[&row.id].message.progress).collect()
    }

    #[test]
    fn entries_that_are_stuck_together_settle_in_their_order_since_any_other_fails_mail_that_was_read() {
        assert_eq!(fates(|_| {}), [Progress::Collected; 2]);
        assert!(matches!(fates(<[_]>::reverse)[0], Progress::Failed { maybe_delivered: true, .. }));
    }
}
