//! What a leader does at each tick: heartbeats, dropping members from the view, and handing over when it is unfit or slow.

use crate::agreed::entry::{Command, MemberId, Session};
use crate::member::committing::sequencer::submit;
use crate::member::process::Process;
use crate::member::reconfigure;
use crate::member::report::own_pulse;
use crate::raft::Raft;
use crate::task::spawn;
use futures_util::FutureExt;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Default)]
pub struct Leader {
    /// The tick at which each was first seen. Earlier pulses say nothing about it.
    sessions: BTreeMap<Session, u64>,
    /// The tick at which each member was first seen out of the view.
    absences: BTreeMap<MemberId, u64>,
    next_handover: u64,
}

impl Leader {
    pub async fn tick(&mut self, process: &Arc<Process>, raft: &Raft) {
        let acknowledged = raft.metrics().borrow_watched().last_quorum_acked;
        let is_followed = acknowledged.is_some_and(|at| at.into_inner().elapsed() < process.tuning.lease)
            || process.membership().is_quorum(|member| member == process.me);
        let (ticks, has_quorum, is_fit) = {
            let mut health = process.health.lock();
            if is_followed {
                health.quiet = 0;
            }
            (health.ticks, health.has_quorum, health.is_fit())
        };
        // Heartbeats to a minority would keep it from joining the rest in an election.
        if !has_quorum {
            return;
        }
        _ = raft.trigger().heartbeat().await;
        // A damaged replica would never show that they have left.
        for session in self.lapsed(process, ticks).into_iter().filter(|_| !process.is_damaged()) {
            spawn(submit(process, Command::Leave(session)).map(drop));
        }
        let gives_way = !is_fit || reconfigure::has_quicker_successor(process);
        if gives_way && ticks >= self.next_handover && reconfigure::hand_over(process, raft, |_| true).await {
            self.next_handover = ticks + u64::from(process.tuning.grace);
        }
        reconfigure::advance(process, raft, &self.absent(process, ticks));
    }

    /// Those that have been out of the view for longer than a restart of the whole group staggers them.
    fn absent(&mut self, process: &Process, ticks: u64) -> BTreeSet<MemberId> {
        let applied = process.applied();
        let out = applied.membership.addresses.keys().copied().filter(|&member| applied.session_of(member).is_none());
        self.absences = out.map(|member| (member, self.absences.get(&member).copied().unwrap_or(ticks))).collect();
        let long = self.absences.iter().filter(|&(_, since)| ticks >= since + u64::from(process.tuning.silence));
        long.map(|(&member, _)| member).collect()
    }

    fn lapsed(&mut self, process: &Process, ticks: u64) -> Vec<Session> {
        let (applied, own) = (process.applied(), own_pulse(process));
        self.sessions.retain(|&session, _| applied.next_sequence(session).is_some());
        let health = process.health.lock();
        let lapsed = applied.sessions().filter(|&(session, serving)| {
            let since = *self.sessions.entry(session).or_insert(ticks);
            let heard = health.heard(session.member).filter(|heard| heard.asked_at_tick > since);
            let pulse = if session.member == process.me { Some(own) } else { heard.map(|heard| heard.pulse) };
            health.is_silent(session.member) || pulse.is_some_and(|pulse| !pulse.is_fit || pulse.process != serving)
        });
        lapsed.map(|(session, _)| session).collect()
    }
}
