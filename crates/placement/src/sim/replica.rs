//! The log's entries, and a database that applies them as the node's does.

use crate::{Address, Blob, Catalog, Census, Event, Manifest, MemberId, Members, Report, Table, View};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::convert::Infallible;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// The first `repeats` of its blobs turn out not to be needed. An office's command has a number.
    Store {
        repeats: usize,
        command: Option<u64>,
    },
    Erase(Address),
    Report(Report),
}

#[derive(Clone, Default)]
pub struct Group {
    pub view: u32,
    pub incarnation: u64,
    /// Each with the view in which it entered, and its process.
    pub serving: BTreeMap<MemberId, (u32, u64)>,
    pub members: Vec<MemberId>,
    pub leaving: Vec<MemberId>,
    pub copies: u8,
    pub zones: BTreeMap<MemberId, String>,
}

pub enum Entry {
    View(Group),
    Proposal { process: u64, ticket: Option<u64>, manifest: Manifest, operation: Option<Operation> },
}

#[derive(Clone, Default)]
pub struct Database {
    pub applied: usize,
    pub members: Members,
    pub blobs: BTreeMap<Address, Blob>,
}

impl Table for &mut BTreeMap<Address, Blob> {
    type Error = Infallible;

    fn get(&mut self, address: Address) -> Result<Option<Blob>, Infallible> {
        Ok(BTreeMap::get(self, &address).cloned())
    }

    fn put(&mut self, blob: &Blob) -> Result<(), Infallible> {
        self.insert(blob.address, blob.clone());
        Ok(())
    }

    fn take(&mut self, address: Address) -> Result<Option<Blob>, Infallible> {
        Ok(self.remove(&address))
    }
}

impl Database {
    /// Says whether the entry took effect.
    pub fn apply(&mut self, entry: &Entry, events: &mut Vec<Event>) -> bool {
        self.applied += 1;
        let (manifest, operation) = match entry {
            Entry::View(Group { view, incarnation, serving, members, leaving, copies, zones }) => {
                let serving: Vec<_> = serving.iter().map(|(member, (since, _))| (*member, *since)).collect();
                let (number, incarnation, copies) = (*view, *incarnation, *copies);
                let (serving, zones) = (&serving[..], &Vec::from_iter(zones.clone())[..]);
                self.members.on_view(View {
                    number,
                    incarnation,
                    serving,
                    members,
                    leaving,
                    copies,
                    zones,
                    least_zones: 2,
                    slow: &[],
                });
                return true;
            }
            Entry::Proposal { manifest, operation, .. } => (manifest, operation),
        };
        let mut catalog = Catalog { table: &mut self.blobs, members: &mut self.members, events };
        let is_admitted = catalog.admit(manifest);
        let Ok(()) = match operation.as_ref().filter(|_| is_admitted) {
            Some(Operation::Store { repeats, command }) => {
                let mut needed = manifest.blobs.iter().skip(*repeats);
                needed.try_for_each(|written| catalog.insert(written.clone(), command.is_none()).map(drop))
            }
            Some(Operation::Erase(address)) => catalog.remove(*address),
            Some(Operation::Report(report)) => catalog.take_report(manifest, report),
            None => Ok(()),
        };
        catalog.end_entry(manifest);
        is_admitted
    }

    pub fn census(&self) -> Census {
        let mut census = Census::default();
        self.blobs.values().for_each(|blob| census.add(&blob.copies));
        census
    }
}
