//! One member of an office of several. It runs the office's machine on what it hears from the [log](super::office::Log).

use super::checker;
use super::context::{Context, Event, Line, Step};
use super::events::MILLISECOND;
use super::office::{Entry, MemberProcess, OfficeEvent, Proposal, Proposer, run_job};
use splitmesh_flow::Slot;
use splitmesh_protocol::store::{Applied, Load, Loaded, Stored};
use splitmesh_protocol::{Done, HeapScratch, Office, OfficeConfig, OwnedShards, StartError, Task, Time};
use splitmesh_roster::{Identity, Roster};

const LOOK_EVERY: u64 = 500 * MILLISECOND;

pub enum MemberEvent {
    Applied {
        entered_in: Option<u32>,
        applied: Box<Applied>,
    },
    Loaded(Load, Option<Loaded>),
    InboxRoom(u64),
    /// These two come from its own machine.
    Done(Box<Done>),
    CheckReadiness,
}

/// What a process needs at its start.
pub struct Briefing {
    pub stored: Stored,
    /// To the log, and the log's own start.
    pub line: Line,
    pub log_start: u32,
}

pub struct MemberNode {
    member: u16,
    config: OfficeConfig,
    pub briefing: Option<Briefing>,
    process: Option<Process>,
}

struct Process {
    office: Office,
    line: Line,
    log_start: u32,
    proposer: Proposer,
    owned: OwnedShards,
    /// While it is cut off from the other members: what waits to go, and to come.
    held: Option<(Vec<Proposal>, Vec<MemberEvent>)>,
}

impl MemberNode {
    pub fn new(member: u16, config: OfficeConfig) -> Self {
        Self { member, config, briefing: None, process: None }
    }

    pub fn office(&self) -> Option<&Office> {
        Some(&self.process.as_ref()?.office)
    }

    pub fn office_mut(&mut self) -> Option<&mut Office> {
        Some(&mut self.process.as_mut()?.office)
    }

    pub fn start(&mut self, context: &mut Context, identity: &Identity, roster: Roster) -> Result<(), StartError> {
        let Some(Briefing { stored, line, log_start }) = self.briefing.take() else { return Ok(()) };
        let living = stored.header.start.expect("the log has started an incarnation");
        let post = (living, self.member, context.random.u64(..));
        let office = Office::new_member(identity, roster, self.config.clone(), post, &stored, Time::ZERO)?
            .with_scratch(HeapScratch);
        let process = MemberProcess { member: self.member, start: context.starts + 1 };
        let proposer = Proposer { process, entered_in: None, map_version: 0, count: 0, heard_time: None };
        self.process = Some(Process { office, line, log_start, proposer, owned: OwnedShards::default(), held: None });
        context.events.after(LOOK_EVERY, Event::Member(process.start, MemberEvent::CheckReadiness));
        Ok(())
    }

    pub fn stop(&mut self) {
        self.process = None;
    }

    pub fn cut_from_log(&mut self, context: &mut Context, is_cut: bool) -> Step {
        let Some(process) = &mut self.process else { return Ok(()) };
        if is_cut {
            process.held.get_or_insert_default();
        } else if let Some((proposals, news)) = process.held.take() {
            proposals.into_iter().for_each(|proposal| process.propose(context, proposal));
            return news.into_iter().try_for_each(|news| process.hear(context, news));
        }
        Ok(())
    }

    pub fn hear(&mut self, context: &mut Context, news: MemberEvent) -> Step {
        self.process.as_mut().map_or(Ok(()), |process| process.hear(context, news))
    }

    pub fn take_tasks(&mut self, context: &mut Context) -> Step {
        self.process.as_mut().map_or(Ok(()), |process| process.take_tasks(context))
    }

    pub fn watch_frame(&self, context: &mut Context, first: Slot, frame: &[u8]) {
        let report = self.office().and_then(|office| checker::report_of_frame(office, first, frame, false));
        report.into_iter().for_each(|report| context.report(report));
    }
}

impl Process {
    fn propose(&mut self, context: &mut Context, proposal: Proposal) {
        match &mut self.held {
            Some((proposals, _)) => proposals.push(proposal),
            None => self.line.post(context, Event::Office(self.log_start, OfficeEvent::Proposed(proposal))),
        }
    }

    fn hear(&mut self, context: &mut Context, news: MemberEvent) -> Step {
        let (now, process) = (context.clock(), self.proposer.process);
        match (news, &mut self.held) {
            (MemberEvent::Done(done), _) => self.office.on_done(now, *done),
            (MemberEvent::CheckReadiness, _) => {
                // The last owner keeps all, so there is nothing to say.
                let (is_ready, is_last_owner) = (self.office.is_ready(), self.owned.shards() == u64::MAX);
                if self.proposer.entered_in.is_some() && is_ready == self.owned.is_empty() && !is_last_owner {
                    self.propose(context, Proposal::Entry(Entry::Readiness(process, is_ready)));
                }
                context.events.after(LOOK_EVERY, Event::Member(process.start, MemberEvent::CheckReadiness));
            }
            (news, Some((_, held))) => held.push(news),
            (MemberEvent::Applied { entered_in, applied }, _) => {
                let rest = applied.tell(&mut self.office, now);
                if let Some(owned) = rest.new_shards() {
                    self.take_tasks(context)?;
                    context.trace(|| {
                        format!("member {} holds {:x} in shard map {}", process.member, owned.shards(), owned.number())
                    });
                    (self.proposer.entered_in, self.proposer.map_version, self.owned) =
                        (entered_in, owned.number(), owned.clone());
                }
                rest.tell(&mut self.office, now);
            }
            (MemberEvent::Loaded(load, loaded), _) => self.office.on_loaded(now, &load, loaded),
            (MemberEvent::InboxRoom(bytes), _) => self.office.set_inbox_room(now, bytes),
        }
        Ok(())
    }

    fn take_tasks(&mut self, context: &mut Context) -> Step {
        while let Some(task) = self.office.poll_task() {
            context.step()?;
            match task {
                Task::Apply(command) => {
                    self.proposer.count += 1;
                    self.proposer.heard_time = self.office.heard_time();
                    self.propose(context, Proposal::Apply(self.proposer, Box::new(command)));
                }
                Task::Load(load) => self.propose(context, Proposal::Load(self.proposer.process, load)),
                Task::Work(job) => {
                    let (work, done) = run_job(job, Some(&mut context.random));
                    context.events.after(work, Event::Member(self.proposer.process.start, MemberEvent::Done(done)));
                }
            }
        }
        Ok(())
    }
}
