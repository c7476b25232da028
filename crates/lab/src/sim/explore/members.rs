//! One or both offices of a pair run as several members, which fail one at a time or all together.

use super::fleet::Fleet;
use super::traffic::{Traffic, time_up_to};
use crate::check::Promise;
use crate::sim::{Impairment, Reader, Seat, Sim};
use crate::workload::{Action, Node, Target};
use anyhow::Result;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

/// A failover is no restart, rollback or copy, so it may bring none of these.
const FALSE_ALARMS: [&str; 8] = [
    "outbox_rolled_back",
    "inbox_rolled_back",
    "recipient_rolled_back",
    "outbox_lost",
    "sender_replaced",
    "standing_down",
    "twin_started",
    "undecodable",
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trouble {
    Dead,
    Paused,
    CutFromLog,
    CutFromRelays,
}

struct Trial<'a> {
    random: &'a mut Rng,
    traffic: Traffic,
    /// With whether the others have dropped it from the view.
    troubled: BTreeMap<Seat, (Trouble, bool)>,
}

pub fn play(sim: &mut Sim, fleet: &Fleet, random: &mut Rng) -> Result<()> {
    for office in [&[0][..], &[1], &[0, 1]][random.usize(..3)] {
        let lag = Duration::from_millis([0, 5, 300][random.usize(..3)]);
        sim.found_members(*office, random.u16(2..=4), lag);
    }
    let (traffic, loses_power) = (Traffic::draw(fleet, random), random.u8(..4) == 0);
    let mut trial = Trial { random, traffic, troubled: BTreeMap::new() };
    for _ in 0..trial.random.usize(20..160) {
        match trial.random.u8(..40) {
            0 if loses_power => trial.cut_all_power(sim)?,
            0..8 => trial.make_trouble(sim),
            8..13 => trial.notice_trouble(sim),
            13..18 => trial.end_trouble(sim),
            18 => trial.change_conditions(sim),
            19 | 20 => trial.traffic.cancel(sim, trial.random),
            21 => trial.traffic.send_with_deadline(sim, trial.random),
            22 | 23 => trial.traffic.earn_stock(sim),
            24..28 => trial.move_busy_conversations(sim),
            _ => trial.traffic.send(sim, trial.random),
        }
        let longest = if trial.random.u8(..10) == 0 { 60.0 } else { 3.0 };
        sim.run_for(time_up_to(trial.random, longest));
    }
    while !trial.troubled.is_empty() {
        trial.end_trouble(sim);
    }
    sim.set_impairment(Impairment::default());
    (0..fleet.offices).for_each(|office| sim.set_faults(office, |faults| *faults = Default::default()));
    sim.declare_faults_over();
    Ok(())
}

pub fn check_alarms(sim: &mut Sim) {
    if let Some(alarm) = FALSE_ALARMS.into_iter().find(|alarm| sim.counts().contains_key(alarm)) {
        sim.checker.breach(Promise::WholeRecord, format_args!("a failover was taken for {alarm}"));
    }
}

impl Trial<'_> {
    fn make_trouble(&mut self, sim: &mut Sim) {
        let seat = self.random.choice(sim.seats()).filter(|seat| !self.troubled.contains_key(seat));
        let Some(seat) = seat else { return };
        let trouble =
            [Trouble::Dead, Trouble::Paused, Trouble::CutFromLog, Trouble::CutFromRelays][self.random.usize(..4)];
        match trouble {
            Trouble::Dead => sim.kill_member(seat, self.random.bool()),
            Trouble::Paused => sim.pause_member(seat, true),
            Trouble::CutFromLog => sim.cut_member_from_log(seat, true),
            Trouble::CutFromRelays => sim.cut_member_from_relays(seat, true),
        }
        self.troubled.insert(seat, (trouble, false));
    }

    fn move_busy_conversations(&mut self, sim: &mut Sim) {
        self.traffic.send(sim, self.random);
        sim.run_for(time_up_to(self.random, 1.0));
        self.random.choice(sim.seats()).into_iter().for_each(|seat| sim.declare_unready(seat));
    }

    fn any_troubled(&mut self) -> Option<Seat> {
        self.random.choice(self.troubled.keys().copied())
    }

    /// One that has only lost the relays still answers the others.
    fn notice_trouble(&mut self, sim: &mut Sim) {
        if let Some(seat) = self.any_troubled()
            && let Some((trouble, is_dropped @ false)) = self.troubled.get_mut(&seat)
            && *trouble != Trouble::CutFromRelays
        {
            *is_dropped = true;
            sim.drop_from_view(seat);
        }
    }

    fn end_trouble(&mut self, sim: &mut Sim) {
        let Some((seat, (trouble, is_dropped))) =
            self.any_troubled().and_then(|seat| self.troubled.remove_entry(&seat))
        else {
            return;
        };
        match trouble {
            Trouble::Dead => return sim.restart_member(seat),
            Trouble::Paused => sim.pause_member(seat, false),
            Trouble::CutFromLog => sim.cut_member_from_log(seat, false),
            Trouble::CutFromRelays => sim.cut_member_from_relays(seat, false),
        }
        if is_dropped {
            sim.readmit(seat);
        }
    }

    fn cut_all_power(&mut self, sim: &mut Sim) -> Result<()> {
        let office = self.random.usize(..2);
        let seats: Vec<Seat> = sim.seats().into_iter().filter(|seat| seat.0 == office).collect();
        if seats.is_empty() {
            sim.cut_power(Node::Office(office));
            return sim.act(Action::Start(Target::Node(Node::Office(office))));
        }
        sim.cut_all_members(office);
        for seat in seats {
            sim.cut_member_from_relays(seat, false);
            self.troubled.insert(seat, (Trouble::Dead, true));
        }
        Ok(())
    }

    fn change_conditions(&mut self, sim: &mut Sim) {
        let [lose, repeat, put_off] = [(); 3].map(|()| [0.0, 0.0, 0.02, 0.3][self.random.usize(..4)]);
        let put_off_for = time_up_to(self.random, 60.0);
        sim.set_impairment(Impairment { lose, repeat, put_off, put_off_for, ..Impairment::default() });
        let slowness = if self.random.bool() { Duration::ZERO } else { time_up_to(self.random, 1.0) };
        let reader = [Reader::Collects, Reader::Picks, Reader::Away][self.random.usize(..3)];
        sim.set_faults(self.random.usize(..2), |faults| (faults.slowness, faults.reader) = (slowness, reader));
    }
}
