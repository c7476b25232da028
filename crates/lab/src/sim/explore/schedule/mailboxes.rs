//! Faults for the seeds in which the first two offices take turns at being on, and their mailboxes misbehave.

use super::{Fault, Schedule, Undo};
use crate::sim::Sim;
use crate::workload::{Action, Node, Target};
use anyhow::Result;
use splitmesh_protocol::OfficeConfig;
use std::time::Duration;

/// They come on top of those that the seed has drawn.
pub(super) const MAILBOX_FAULTS: [(Fault, usize); 9] = [
    (Schedule::change_shift, 12),
    (Schedule::cancel_any, 2),
    (Schedule::cheat, 2),
    (Schedule::replay_parcels, 4),
    (Schedule::crash_mailbox, 1),
    (Schedule::keep_copy_of_mailbox, 1),
    (Schedule::lose_mailboxs_disk, 1),
    (Schedule::change_mailbox, 1),
    (Schedule::shrink_quota, 1),
];

fn process(office: usize) -> Target {
    Target::Node(Node::Office(office))
}

impl Schedule {
    fn mailbox(&mut self) -> usize {
        [2, 2, 3][self.random.usize(..3)]
    }

    /// One of the pair goes off and the other comes on, most often for long enough to find the first one away.
    fn change_shift(&mut self, sim: &mut Sim) -> Result<()> {
        let (on, off) = if self.random.bool() { (0, 1) } else { (1, 0) };
        let stop = if self.random.u8(..4) == 0 { Action::Kill } else { Action::Stop };
        self.lasting(sim, stop(process(off)), Action::Start(process(off)))?;
        sim.act(Action::Start(process(on)))?;
        (0..self.random.u8(..3)).for_each(|_| self.traffic.send(sim, &mut self.random));
        sim.run_for(Duration::from_millis(self.random.u64(..30_000)));
        Ok(())
    }

    /// A shift follows, or it would seldom have mail to cheat with.
    fn cheat(&mut self, sim: &mut Sim) -> Result<()> {
        let (mailbox, chance) = (self.mailbox(), [0.1, 0.4, 1.0][self.random.usize(..3)]);
        sim.set_faults(mailbox, |office| office.cheating = chance);
        self.undos.push(Undo::Machine(mailbox, |office| office.cheating = 0.0));
        self.change_shift(sim)
    }

    /// One that it kept back then comes out of order.
    fn replay_parcels(&mut self, sim: &mut Sim) -> Result<()> {
        let mailbox = self.mailbox();
        (0..self.random.u8(1..8)).for_each(|_| sim.replay_parcel(mailbox, None));
        Ok(())
    }

    fn crash_mailbox(&mut self, sim: &mut Sim) -> Result<()> {
        let mailbox = process(self.mailbox());
        self.lasting(sim, Action::Kill(mailbox), Action::Start(mailbox))?;
        if self.random.u8(..4) > 0 { sim.act(Action::Start(mailbox)) } else { Ok(()) }
    }

    fn keep_copy_of_mailbox(&mut self, sim: &mut Sim) -> Result<()> {
        sim.act(Action::Snapshot { office: self.mailbox() })
    }

    /// With no copy to go back to, it starts empty.
    fn lose_mailboxs_disk(&mut self, sim: &mut Sim) -> Result<()> {
        let office = self.mailbox();
        if self.random.bool() { sim.act(Action::Wipe { office }) } else { self.go_back(sim, office) }
    }

    fn change_mailbox(&mut self, sim: &mut Sim) -> Result<()> {
        let mailbox = Some(self.mailbox()).filter(|_| self.random.u8(..8) > 0);
        sim.set_mailbox(self.random.usize(..2), mailbox);
        Ok(())
    }

    /// A shift follows, or mail would seldom meet the quota.
    fn shrink_quota(&mut self, sim: &mut Sim) -> Result<()> {
        let (mailbox, quota) = (self.mailbox(), [0, 30_000, 500_000][self.random.usize(..3)]);
        self.undos.push(Undo::Quota(mailbox));
        set_quota(sim, mailbox, Some(quota))?;
        self.change_shift(sim)
    }
}

/// `None` is the default.
pub(super) fn set_quota(sim: &mut Sim, mailbox: usize, bytes: Option<u64>) -> Result<()> {
    sim.configure(mailbox, |it| it.mailbox_quota_bytes = bytes.unwrap_or(OfficeConfig::default().mailbox_quota_bytes));
    sim.act(Action::Stop(process(mailbox)))?;
    sim.act(Action::Start(process(mailbox)))
}
