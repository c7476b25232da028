//! Faults. A disk is lost only when the office says that it can bear that.

use super::world::{Machine, Verdict, World};
use crate::{MemberId, blocks};
use std::time::Duration;

impl World {
    pub fn draw_fault(&mut self) -> Verdict {
        self.check_copies()?;
        let Some(member) = self.rng.choice(&self.group.members).copied() else { return Ok(()) };
        let longest = [1_000, 5_000, 45_000][self.rng.usize(..3)];
        let back_at = self.now + Duration::from_millis(self.rng.u64(..longest));
        if self.has_zones && self.rng.u8(..3) == 0 {
            self.move_or_lose_zone(member, back_at);
            return Ok(());
        }
        match self.rng.u8(..16) {
            0 | 1 => self.cut_power(member, back_at),
            2 => (self.machine(member).process, self.machine(member).back_at) = (None, back_at),
            3 | 4 => self.machine(member).back_at = back_at,
            5 => {
                self.group.members.clone().into_iter().for_each(|member| self.cut_power(member, self.now));
                self.group.incarnation += 1;
                self.group.serving.clear();
                self.log_view();
            }
            6 => self.machine(member).is_full ^= true,
            7 if self.machines.len() < 10 => {
                self.add_member();
                self.choose_copies();
                self.log_view();
            }
            8 if self.group.members.len() > self.group.leaving.len() + 1 && !self.group.leaving.contains(&member) => {
                self.group.leaving.push(member);
                self.log_view();
            }
            9 => {
                let machine = self.machine(member);
                machine.old_image = Some((machine.disk.clone(), machine.db.clone()));
            }
            _ => {
                let mut victims = self.group.members.clone();
                self.rng.shuffle(&mut victims);
                victims.truncate(self.rng.usize(1..=2).min(self.losses_to_spare()));
                victims.into_iter().for_each(|member| self.lose_disk(member, back_at));
            }
        }
        Ok(())
    }

    fn move_or_lose_zone(&mut self, member: MemberId, back_at: Duration) {
        let members = self.truth.members.clone();
        let zones = usize::from(self.truth.census().holdings(&members).fewest_zones).min(members.zones_wanted());
        if self.rng.bool() {
            self.group.zones.insert(member, self.rng.char('a'..='c').into());
            self.log_view();
        } else if zones > 1 && !self.has_unnoticed_loss() {
            self.reached.insert("zone lost");
            let zone = members.ids().filter(|id| members.zone_of(*id) == members.zone_of(member));
            zone.for_each(|member| self.lose_disk(member, back_at));
        }
    }

    fn machine(&mut self, member: MemberId) -> &mut Machine {
        self.machines.get_mut(&member).expect("every member has one")
    }

    fn cut_power(&mut self, member: MemberId, back_at: Duration) {
        let mut rng = self.rng.fork();
        let machine = self.machine(member);
        machine.disk.lose_power(&mut rng);
        // The kernel may have written the database though nobody asked.
        if let Some(process) = machine.process.take().filter(|_| rng.u8(..4) == 0) {
            machine.db = process.db;
        }
        machine.back_at = back_at;
    }

    fn has_unnoticed_loss(&self) -> bool {
        let has_died = |id| self.machines[&id].process.as_ref().is_none_or(|it| self.group.serving[&id].1 != it.id);
        self.truth.members.sessions().any(|session| self.harmed.contains(&session) && has_died(session.member))
            || self.miscounted(|_| false).is_some()
    }

    /// The office's own figure, once it has had the chance to notice the last loss.
    fn losses_to_spare(&self) -> usize {
        let members = &self.truth.members;
        if self.has_unnoticed_loss() {
            return 0;
        }
        let fewest = usize::from(self.truth.census().holdings(members).fewest_copies);
        fewest.min(members.copies_wanted()).saturating_sub(1)
    }

    fn lose_disk(&mut self, member: MemberId, back_at: Duration) {
        self.harmed.extend(self.truth.members.session_of(member));
        self.machine(member).was_harmed = true;
        let kind = self.rng.u8(..7);
        if kind == 0 {
            let own = self.truth.blobs.values().filter_map(|it| it.offset_at(member).map(|at| blocks(at..at + it.len)));
            return own.collect::<Vec<_>>().into_iter().for_each(|blocks| self.machine(member).disk.zero(blocks));
        }
        self.cut_power(member, back_at);
        let (disk, db) = self.machine(member).old_image.clone().filter(|_| kind > 2).unwrap_or_default();
        match kind {
            1 if self.group.members.len() > self.group.leaving.len() + 1 => {
                self.remove_member(member);
                self.add_member();
                self.log_view();
            }
            3 => self.machine(member).disk = disk,
            4 => self.machine(member).db = db,
            _ => (self.machine(member).disk, self.machine(member).db) = (disk, db),
        }
    }

    pub fn remove_member(&mut self, member: MemberId) {
        self.group.members.retain(|id| *id != member);
        self.group.leaving.retain(|id| *id != member);
        self.group.serving.remove(&member);
        *self.machine(member) = Machine::default();
        self.choose_copies();
        self.log_view();
    }

    pub fn heal(&mut self) {
        self.bad_percent = 0;
        for machine in self.machines.values_mut() {
            (machine.back_at, machine.is_full) = (machine.back_at.min(self.now), false);
        }
    }
}
