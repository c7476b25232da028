//! An ideal log for an office of several members: one store, which each member hears of late and in order.
//!
//! Consensus has a simulator of its own, in `splitmesh-group`. This one tries what the office builds on top of it.

use crate::sim::context::{Context, Event, Line};
use crate::sim::member::MemberEvent;
use splitmesh_protocol::store::{Admission, Applier, Change, Command, Issuer, Load, MemoryTables, Outgoing};
use splitmesh_protocol::{ShardMap, Time};
use splitmesh_roster::Roster;
use std::convert::Infallible;

/// One process of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberProcess {
    pub member: u16,
    pub start: u32,
}

/// Who issued a command, in which view and under which shard map, and how many its process has issued.
#[derive(Clone, Copy, Debug)]
pub struct Proposer {
    pub process: MemberProcess,
    pub entered_in: Option<u32>,
    pub map_version: u32,
    pub count: u64,
    /// Network time, as its office had it then.
    pub heard_time: Option<Time>,
}

pub enum Proposal {
    Apply(Proposer, Box<Command>),
    /// A member reads its own replica, so a load can pass its commands.
    Load(MemberProcess, Load),
    Entry(Entry),
}

/// What changes the shard map.
#[derive(Clone, Copy, Debug)]
pub enum Entry {
    Enter(MemberProcess),
    Leave(u16),
    Readiness(MemberProcess, bool),
}

/// A process that hears of the log, in the view or not.
struct Listener {
    process: MemberProcess,
    line: Line,
    entered_in: Option<u32>,
    applier: Applier,
    /// How many of its commands the batch has made durable.
    durable: Option<u64>,
}

pub struct Log {
    pub roster: Roster,
    shard_map: ShardMap,
    view: u32,
    listeners: Vec<Listener>,
}

impl Listener {
    fn tell(&mut self, context: &mut Context, news: MemberEvent) {
        self.line.post(context, Event::Member(self.process.start, news));
    }
}

impl Log {
    pub fn new(roster: Roster) -> Self {
        Self { roster, shard_map: ShardMap::default(), view: 0, listeners: Vec::new() }
    }

    pub fn attach(&mut self, process: MemberProcess, line: Line) {
        self.listeners.push(Listener {
            process,
            line,
            entered_in: None,
            applier: Applier::new(self.shard_map.clone()),
            durable: None,
        });
    }

    fn listener(&mut self, process: MemberProcess) -> Option<&mut Listener> {
        self.listeners.iter_mut().find(|listener| listener.process == process)
    }

    pub fn tell(&mut self, context: &mut Context, process: MemberProcess, news: MemberEvent) {
        self.listener(process).into_iter().zip([news]).for_each(|(listener, news)| listener.tell(context, news));
    }

    pub fn tell_all(&mut self, context: &mut Context, news: impl Fn(MemberProcess) -> MemberEvent) {
        self.listeners.iter_mut().for_each(|listener| listener.tell(context, news(listener.process)));
    }

    pub fn apply(&mut self, entry: Entry) {
        let (member, entering) = match entry {
            Entry::Enter(process) => (process.member, Some(process)),
            Entry::Leave(member) => (member, None),
            Entry::Readiness(process, is_ready) => {
                if self.listener(process).is_some_and(|listener| listener.entered_in.is_some()) {
                    self.shard_map.on_readiness(process.member, is_ready);
                    self.listeners.iter_mut().for_each(|it| it.applier.on_readiness(process.member, is_ready));
                }
                return;
            }
        };
        self.view += 1;
        self.listeners.retain(|Listener { process, .. }| {
            entering.is_none_or(|new| process.member != member || process.start >= new.start)
        });
        for listener in self.listeners.iter_mut().filter(|listener| listener.process.member == member) {
            listener.entered_in = (Some(listener.process) == entering).then_some(self.view);
        }
        let holder = |listener: &Listener| Some((listener.process.member, listener.entered_in?));
        let serving: Vec<_> = self.listeners.iter().filter_map(holder).collect();
        self.shard_map.on_view(&serving);
        self.listeners.iter_mut().for_each(|listener| listener.applier.on_view(&serving));
    }

    /// Whether the command takes effect.
    pub fn admits(&mut self, context: &mut Context, proposer: Proposer, command: &Command) -> bool {
        let is_in_view =
            |listener: &&mut Listener| listener.entered_in.is_some_and(|view| Some(view) == proposer.entered_in);
        let Some(listener) = self.listener(proposer.process).filter(is_in_view) else {
            context.count("command from outside the view");
            return false;
        };
        listener.durable = Some(proposer.count);
        let admits = self.shard_map.admits(proposer.process.member, proposer.map_version, command);
        if !admits {
            context.count("command for a conversation that has moved");
        }
        admits
    }

    /// For a command that was admitted. `proposer` is none for a client's.
    pub fn note(&mut self, proposer: Option<MemberProcess>, command: &Command, changes: &[Change]) {
        for listener in &mut self.listeners {
            let is_own = Some(listener.process) == proposer;
            // A client's message comes to one member, and the others have to load it.
            let is_taken_here = |message: &Outgoing| proposer.map_or(message.order.is_multiple_of(2), |_| is_own);
            let mut changes = changes.to_vec();
            for change in &mut changes {
                let Change::Accepted(admissions) = change else { continue };
                for admission in admissions {
                    if let Admission::New(message, content) = admission {
                        content.take_if(|_| !is_taken_here(message));
                    }
                }
            }
            let issuer = proposer.map_or(Issuer::Client { is_own }, |MemberProcess { member, .. }| Issuer::Member {
                member,
                map_version: u32::MAX,
                is_own,
            });
            let Ok(_) = listener.applier.apply(issuer, command, |_| Ok::<_, Infallible>(changes));
        }
    }

    pub fn end_batch(&mut self, context: &mut Context, tables: &MemoryTables) {
        for listener in &mut self.listeners {
            let (entered_in, now, header) = (listener.entered_in, context.clock(), tables.header);
            let load = |_: &dyn Fn(_) -> bool| Ok::<_, Infallible>(tables.stored());
            let Ok(mut applied) =
                listener.applier.end_members_batch(entered_in.map(|_| listener.process.member), now, header, load);
            listener
                .durable
                .take()
                .filter(|_| entered_in.is_some())
                .into_iter()
                .for_each(|it| applied.note_durable(it));
            listener.tell(context, MemberEvent::Applied { entered_in, applied: applied.into() });
        }
    }
}
