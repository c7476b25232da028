//! The list of every blob and its copies. The log changes it, so it is the same at every member.

use crate::manifest::{Manifest, Written};
use crate::members::{MemberId, Members, Room, Session};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Names a blob, and is never used again. It rises by each blob's length, so a store can treat it as an offset.
pub type Address = u64;

/// Above every offset in a file, and enough for a century at 1 GB/s.
pub const FIRST_ADDRESS: Address = 1 << 62;

/// A sealed body, key or document. All of its copies have the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub address: Address,
    pub len: u64,
    /// No other office has it, so it is repaired first.
    pub is_outgoing: bool,
    /// What the store needs to open it.
    pub label: Vec<u8>,
    pub copies: Vec<Location>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    pub member: MemberId,
    pub offset: u64,
}

impl Blob {
    pub fn offset_at(&self, member: MemberId) -> Option<u64> {
        self.copies.iter().find(|copy| copy.member == member).map(|copy| copy.offset)
    }

    pub(crate) fn has_other_holder(&self, member: MemberId, members: &Members) -> bool {
        self.copies.iter().any(|copy| copy.member != member && members.has(copy.member))
    }
}

/// The catalog's rows, within a transaction.
pub trait Table {
    type Error;

    fn get(&mut self, address: Address) -> Result<Option<Blob>, Self::Error>;
    fn put(&mut self, blob: &Blob) -> Result<(), Self::Error>;
    fn take(&mut self, address: Address) -> Result<Option<Blob>, Self::Error>;
}

/// The catalog's rows and a member's own copies, as they are now.
pub trait Shelf {
    type Error;

    /// The first `limit` from `from` on.
    fn list(&mut self, from: Address, limit: usize) -> Result<Vec<Blob>, Self::Error>;
    /// Above every address that is listed.
    fn end(&mut self) -> Result<Address, Self::Error>;
    fn read(&mut self, blob: &Blob, offset: u64) -> Result<Reading, Self::Error>;
}

/// What a member finds where the catalog lists its copy.
pub enum Reading {
    Sound(Bytes),
    /// The bytes there are not the blob's.
    Damaged,
    /// The disk gives an error, which may pass. So the copy is given up only for one that has just been read.
    Unreadable {
        is_sound_elsewhere: bool,
    },
}

/// What a member tells the others of its disk. It is stored by position, so new variants go at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// The manifest has further copies of these.
    Copied(Vec<Address>),
    /// Its copies of these, at these offsets, are damaged. Its others count again once it has read them all.
    Damaged(Vec<(Address, u64)>),
    /// It has read all of its copies in this session.
    Verified(Session),
    Room(Room),
    /// Its disk gives an error for a copy, so its copies count again only once it has read them all. It gives up the
    /// one that is named, unless that has become the last.
    Unreadable(Option<(Address, u64)>),
    /// The manifest has these again with a block of parity, which they lacked. Those copies replace all others.
    GivenParity(Vec<Address>),
}

/// What an entry did, for each member's [`Holder`](crate::Holder) and [`Census`](crate::Census).
#[derive(Clone, Debug)]
pub enum Event {
    /// `None` stands for a blob that is not listed.
    Moved { len: u64, before: Option<Vec<Location>>, after: Option<Vec<Location>> },
    /// No later entry names the bytes of this job, or of those below `below`.
    Passed { writer: Session, job: u64, below: u64 },
}

pub struct Catalog<'a, T> {
    pub table: T,
    pub members: &'a mut Members,
    pub events: &'a mut Vec<Event>,
}

impl<T: Table> Catalog<'_, T> {
    /// Whether the entry takes effect. Either way, call [`Self::end_entry`] after it.
    pub fn admit(&mut self, manifest: &Manifest) -> bool {
        self.members.admit(manifest)
    }

    pub fn end_entry(&mut self, manifest: &Manifest) {
        self.events.push(Event::Passed { writer: manifest.writer, job: manifest.job, below: manifest.passed_below });
    }

    pub fn insert(&mut self, written: Written, is_outgoing: bool) -> Result<Address, T::Error> {
        let (len, copies) = (written.len, written.locations().collect::<Vec<_>>());
        let blob = Blob { address: self.members.take_address(len), len, is_outgoing, label: written.label, copies };
        self.table.put(&blob)?;
        self.events.push(Event::Moved { len, before: None, after: Some(blob.copies) });
        Ok(blob.address)
    }

    pub fn remove(&mut self, address: Address) -> Result<(), T::Error> {
        let gone = |blob: Blob| Event::Moved { len: blob.len, before: Some(blob.copies), after: None };
        self.events.extend(self.table.take(address)?.map(gone));
        Ok(())
    }

    pub fn take_report(&mut self, manifest: &Manifest, report: &Report) -> Result<(), T::Error> {
        let from = manifest.writer.member;
        match report {
            Report::Copied(addresses) => {
                for (address, written) in addresses.iter().zip(&manifest.blobs) {
                    // It may have been given parity meanwhile.
                    if self.table.get(*address)?.is_some_and(|blob| blob.len != written.len) {
                        continue;
                    }
                    self.edit(*address, |copies| {
                        for new in written.locations() {
                            copies.extend(copies.iter().all(|copy| copy.member != new.member).then_some(new));
                        }
                    })?;
                }
            }
            Report::GivenParity(addresses) => {
                for (address, written) in addresses.iter().zip(&manifest.blobs) {
                    self.replace_copies(*address, written)?;
                }
            }
            Report::Damaged(damaged) => {
                for &(address, offset) in damaged {
                    // A read that raced with erasing looks like damage, and then names no copy.
                    if self.edit(address, |copies| copies.retain(|copy| *copy != Location { member: from, offset }))? {
                        self.members.set_verified(from, false);
                    }
                }
            }
            Report::Unreadable(copy) => {
                self.members.set_verified(from, false);
                let Some((address, offset)) = *copy else { return Ok(()) };
                if self.table.get(address)?.is_some_and(|blob| blob.has_other_holder(from, self.members)) {
                    self.edit(address, |copies| copies.retain(|copy| *copy != Location { member: from, offset }))?;
                }
            }
            Report::Verified(session) => self.members.set_verified(from, *session == manifest.writer),
            Report::Room(room) => self.members.set_room(from, *room),
        }
        Ok(())
    }

    fn replace_copies(&mut self, address: Address, written: &Written) -> Result<(), T::Error> {
        let (len, copies) = (written.len, Vec::from_iter(written.locations()));
        // A member may have joined since they were written.
        let are_enough = copies.len() >= self.members.copies_wanted();
        let Some(old) = self.table.get(address)?.filter(|old| old.len < len && are_enough) else { return Ok(()) };
        self.table.put(&Blob { len, copies: copies.clone(), ..old.clone() })?;
        self.events.push(Event::Moved { len: old.len, before: Some(old.copies), after: None });
        self.events.push(Event::Moved { len, before: None, after: Some(copies) });
        Ok(())
    }

    /// Says whether that changed anything.
    fn edit(&mut self, address: Address, edit: impl FnOnce(&mut Vec<Location>)) -> Result<bool, T::Error> {
        let Some(mut blob) = self.table.get(address)? else { return Ok(false) };
        let before = blob.copies.clone();
        edit(&mut blob.copies);
        if blob.copies == before {
            return Ok(false);
        }
        blob.copies.retain(|copy| self.members.has(copy.member));
        self.table.put(&blob)?;
        self.events.push(Event::Moved { len: blob.len, before: Some(before), after: Some(blob.copies) });
        Ok(true)
    }
}
