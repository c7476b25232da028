//! What must hold, judged by the disks themselves.

use super::world::{Verdict, World};
use crate::{BLOCK, Blob, Location, Manifest, MemberId, Session};

impl World {
    fn keeps(&self, copy: &Location, len: u64) -> bool {
        self.machines[&copy.member].disk.keeps(copy.offset, len)
    }

    /// An entry that takes effect has all of its copies on disks, and a command comes straight after the last.
    pub fn check_entry(&mut self, writer: Session, manifest: &Manifest, command: Option<u64>) -> Verdict {
        for blob in &manifest.blobs {
            let held = blob.receipts.iter().filter(|it| {
                let copy = Location { member: it.holder.member, offset: it.offset };
                self.harmed.contains(&it.holder) || self.keeps(&copy, blob.len)
            });
            if held.count() < self.truth.members.copies_wanted() {
                return Err(format!("{blob:?} was logged with too few copies"));
            }
        }
        match command.and_then(|number| Some((number, self.last_commands.insert(writer, number)?))) {
            Some((number, last)) if number != last + 1 => Err(format!("command {number} follows {last}")),
            _ => Ok(()),
        }
    }

    /// A copy that the office counts, and that is not on its disk.
    pub fn miscounted(&self, is_excused: impl Fn(Session) -> bool) -> Option<(&Blob, &Location)> {
        let members = &self.truth.members;
        let is_counted = |id| members.is_verified(id) && !members.session_of(id).is_some_and(&is_excused);
        let mut copies = self.truth.blobs.values().flat_map(|blob| blob.copies.iter().map(move |copy| (blob, copy)));
        copies.find(|(blob, copy)| is_counted(copy.member) && !self.keeps(copy, blob.len))
    }

    /// Nothing is lost, and no copy is counted that is not there.
    pub fn check_copies(&self) -> Verdict {
        if let Some((blob, copy)) = self.miscounted(|session| self.harmed.contains(&session)) {
            return Err(format!("{copy:?} of {blob:?} is counted, and is not there"));
        }
        let is_lost = |blob: &&Blob| !blob.copies.iter().any(|it| self.keeps(it, blob.len));
        self.truth.blobs.values().find(is_lost).map_or(Ok(()), |blob| Err(format!("{blob:?} is lost")))
    }

    /// After a power cut at this instant, the member's database would name only bytes that are there.
    pub fn check_own_disk(&self, member: MemberId) -> Verdict {
        let machine = &self.machines[&member];
        let is_gone = |blob: &&Blob| blob.offset_at(member).is_some_and(|at| !machine.disk.keeps(at, blob.len));
        match machine.db.blobs.values().find(is_gone).filter(|_| !machine.was_harmed) {
            Some(blob) => Err(format!("a synced database names {blob:?}, which member {member} has overwritten")),
            None => Ok(()),
        }
    }

    /// All serve, nothing waits, every blob has its copies, and the disks hold nothing else.
    pub fn check_is_healed(&self) -> Verdict {
        let (members, census) = (&self.truth.members, self.truth.census());
        for id in &self.group.members {
            let machine = &self.machines[id];
            let process = machine.process.as_ref().filter(|it| it.is_in_view && it.db.applied == self.log.len());
            let process = process.ok_or(format!("member {id} does not serve"))?;
            let own = self.truth.blobs.values().filter(|blob| blob.offset_at(*id).is_some());
            if machine.disk.blocks_with_content() != own.map(|blob| blob.len.div_ceil(BLOCK)).sum::<u64>() {
                return Err(format!("member {id} has more or less on its disk than its copies"));
            }
            if !process.open_tickets.is_empty() || process.census != census || !members.is_verified(*id) {
                return Err(format!("member {id} still waits, or miscounts"));
            }
        }
        let fewest = usize::from(census.holdings(members).fewest_copies);
        if usize::from(census.holdings(members).fewest_zones) < members.zones_wanted() {
            return Err(format!("repair has left copies in one zone: {members:?}"));
        }
        if fewest < members.copies_wanted() || !self.group.leaving.is_empty() || self.miscounted(|_| false).is_some() {
            return Err(format!("repair has stopped at {fewest} copies: {members:?}"));
        }
        Ok(())
    }
}
