//! A replica that stores which proposals it has had, and shows the oracle all that it is given.

use super::disk::SimDisk;
use super::oracle::{Oracle, Stay};
use super::pause;
use super::store::{Event, Store, Tag};
use crate::codec::{decode, encode};
use crate::config::MemberId;
use crate::replica::{Delivery, Replica};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read, Write};
use std::sync::Arc;

pub fn parcel_of(tag: Tag) -> Bytes {
    tag.to_le_bytes().repeat(tag as usize % 5 * 9).into()
}

/// What one process has been told.
#[derive(Default)]
pub struct Told {
    pub stay: Option<Stay>,
    pub last_stay: Option<Stay>,
    pub tickets: BTreeSet<Tag>,
    /// The incarnation changed after it had served, which makes a node start afresh.
    pub must_restart: bool,
}

pub struct Toy {
    pub member: MemberId,
    pub disk: SimDisk,
    pub oracle: Arc<Mutex<Oracle>>,
    pub told: Mutex<Told>,
}

impl Toy {
    pub fn with_store<T>(&self, work: impl FnOnce(&mut Store) -> T) -> T {
        work(&mut self.disk.0.lock().image.store)
    }

    fn can_write(&self) -> bool {
        !self.disk.0.lock().is_full
    }

    fn take_on(&self, store: &mut Store, delivery: Delivery) {
        let (mut told, mut oracle) = (self.told.lock(), self.oracle.lock());
        let (event, now) = match delivery {
            Delivery::Entry { from, ticket, now, body, parcel } => {
                let tag = Tag::from_le_bytes(body[..].try_into().unwrap());
                oracle.note_entry(store, tag, from);
                let is_own = told.stay == Some(oracle.proposals[tag as usize].stay);
                assert_eq!(ticket, is_own.then_some(tag), "a wrong ticket");
                told.tickets.extend(ticket);
                assert!(parcel.is_some() || told.stay.is_none(), "{tag} is hollow on a process that serves");
                assert!(parcel.as_ref().is_none_or(|parcel| *parcel == parcel_of(tag)), "{tag} has a wrong parcel");
                store.missing.extend(parcel.is_none().then_some(tag));
                store.positions.insert(tag, store.len + 1);
                store.latest.entry(from).and_modify(|latest| *latest = tag.max(*latest)).or_insert(tag);
                (Event::Entry(tag), now)
            }
            Delivery::View { view, now } => {
                let entered = view.serving.iter().find(|&&(member, _)| member == self.member);
                let stay = view.is_own.then(|| (self.member, view.incarnation, entered.unwrap().1));
                assert!(stay.is_none() || stay == told.stay || stay != told.last_stay, "a stay is resumed");
                assert!(stay.is_none() || store.missing.is_empty(), "a replica serves that is not whole");
                told.must_restart |= told.last_stay.is_some_and(|(_, served, _)| served != view.incarnation);
                (told.stay, told.last_stay) = (stay, stay.or(told.last_stay));
                if view.number == store.view && !view.is_own {
                    return;
                }
                assert_eq!(view.number, store.view + 1, "a view is skipped");
                (store.view, store.incarnation, store.serving) = (view.number, view.incarnation, view.serving.clone());
                (Event::View(view.number, view.incarnation, view.serving), now)
            }
        };
        assert!(now >= store.now, "time goes back");
        let mut hasher = DefaultHasher::new();
        (store.digest, &event, now).hash(&mut hasher);
        (store.len, store.digest, store.now) = (store.len + 1, hasher.finish(), now);
        oracle.note_event(store, &event, told.stay.is_some());
    }
}

impl Replica for Toy {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        self.with_store(|store| store.checkpoint.clone())
    }

    async fn apply(&self, batch: Vec<Delivery>, checkpoint: Vec<u8>) {
        let mut next = self.with_store(|store| Store { checkpoint: Some(checkpoint), ..store.clone() });
        assert!(next.is_founded, "the log is applied to an empty replica");
        let work = self.disk.0.lock().entry_time * batch.len() as u32;
        batch.into_iter().for_each(|delivery| self.take_on(&mut next, delivery));
        if !work.is_zero() {
            tokio::time::sleep(work).await;
        }
        while !self.can_write() {
            pause(50..=100).await;
        }
        self.disk.sync().await;
        self.with_store(|store| {
            // Some may have been fetched meanwhile.
            next.missing.retain(|tag| store.missing.contains(tag) || !store.positions.contains_key(tag));
            *store = next;
        });
    }

    fn is_whole(&self) -> bool {
        self.can_write() && self.with_store(|store| store.missing.is_empty())
    }

    fn has_room(&self, _: usize) -> bool {
        self.disk.0.lock().has_room
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        out.write_all(&self.with_store(|store| encode(store)))
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        assert!(self.told.lock().stay.is_none(), "a snapshot is installed on a process that serves");
        let mut bytes = Vec::new();
        snapshot.read_to_end(&mut bytes)?;
        self.can_write().then_some(()).ok_or(io::ErrorKind::StorageFull)?;
        self.with_store(|store| *store = decode(&bytes).unwrap());
        Ok(())
    }

    /// Those of the tags whose parcels it holds.
    async fn answer(&self, _: MemberId, question: Bytes) -> Bytes {
        let mut tags: BTreeSet<Tag> = decode(&question).unwrap();
        self.with_store(|store| tags.retain(|tag| store.positions.contains_key(tag) && !store.missing.contains(tag)));
        encode(&tags).into()
    }
}
