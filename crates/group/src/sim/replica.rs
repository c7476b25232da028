//! A replica that stores which proposals it has had, and shows the oracle all that it is given.

use super::disk::SimDisk;
use super::oracle::{Oracle, Stay};
use super::store::{Event, Store, Tag};
use super::{chance, pause};
use crate::agreed::checkpoint::Digest;
use crate::agreed::edition::Edition;
use crate::agreed::entry::{MemberId, Vote};
use crate::codec::{decode, encode};
use crate::replica::{Delivery, Holdings, Progress, Replica, Transfer};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};
use tokio::sync::watch;

/// What one process has been told.
#[derive(Default)]
pub struct Told {
    pub stay: Option<Stay>,
    pub last_stay: Option<Stay>,
    pub edition: Edition,
    pub tickets: BTreeSet<Tag>,
    /// The incarnation changed after it had served, which makes a node start afresh.
    pub must_restart: bool,
    pub has_met_damage: bool,
    /// Whether each batch that awaits its confirmation came out right.
    unconfirmed: BTreeMap<u64, bool>,
}

pub struct Toy {
    pub member: MemberId,
    pub knows: Edition,
    pub disk: SimDisk,
    pub oracle: Arc<Mutex<Oracle>>,
    pub told: Mutex<Told>,
    pub vote: OnceLock<watch::Receiver<Vote>>,
}

impl Toy {
    pub fn with_store<T>(&self, work: impl FnOnce(&mut Store) -> T) -> T {
        work(&mut self.disk.0.lock().image.store)
    }

    pub async fn sync_for_ever(self: Arc<Self>) {
        loop {
            pause(200..=1500).await;
            let store = self.with_store(|store| store.clone());
            self.disk.sync().await;
            let mut drive = self.disk.0.lock();
            let is_all = drive.image.store.checkpoint == store.checkpoint;
            if !drive.is_full
                && !drive.never_syncs_store
                && drive.synced_store.as_ref().is_some_and(|synced| synced.len <= store.len)
            {
                drive.synced_store = (!is_all).then_some(store);
            }
        }
    }

    fn can_write(&self) -> bool {
        !self.disk.0.lock().is_full
    }

    fn take_on(&self, store: &mut Store, delivery: Delivery) {
        let (mut told, mut oracle) = (self.told.lock(), self.oracle.lock());
        let (event, now) = match delivery {
            Delivery::Entry { from, ticket, now, body } => {
                let tag = Tag::from_le_bytes(body[..8].try_into().unwrap());
                oracle.note_entry(store, tag, from);
                assert!(oracle.proposals[tag as usize].edition <= self.knows, "{tag} is of an unknown kind");
                let is_own = told.stay == Some(oracle.proposals[tag as usize].stay);
                assert_eq!(ticket, is_own.then_some(tag), "a wrong ticket");
                told.tickets.extend(ticket);
                if store.has_flipped_bit && chance(30) {
                    store.wrong_since.get_or_insert((store.len + 1, fastrand::u64(1..)));
                }
                store.positions.insert(tag, store.len + 1);
                store.latest.entry(from).and_modify(|latest| *latest = tag.max(*latest)).or_insert(tag);
                (Event::Entry(tag), now)
            }
            Delivery::View { view, now } => {
                let entered = view.serving.iter().find(|&&(member, _)| member == self.member);
                let stay = view.is_own.then(|| (self.member, view.incarnation, entered.unwrap().1));
                assert!(stay.is_none() || stay == told.stay || stay != told.last_stay, "a stay is resumed");
                told.must_restart |= told.last_stay.is_some_and(|(_, served, _)| served != view.incarnation);
                (told.stay, told.last_stay) = (stay, stay.or(told.last_stay));
                told.edition = view.edition;
                if view.number == store.view && !view.is_own {
                    return;
                }
                if std::mem::replace(&mut store.edition, view.edition) < view.edition {
                    let knows = |member| oracle.known.get(member) >= Some(&view.edition);
                    assert!(view.members.iter().all(knows), "the edition has risen before all knew it");
                }
                assert_eq!(view.number, store.view + 1, "a view is skipped");
                (store.view, store.incarnation, store.serving) = (view.number, view.incarnation, view.serving.clone());
                if view.has_stopped {
                    oracle.note_stop(store);
                }
                (Event::View(view.number, view.incarnation, view.serving), now)
            }
        };
        assert!(now >= store.now, "time goes back");
        let mut hasher = DefaultHasher::new();
        (store.digest, &event, now).hash(&mut hasher);
        (store.len, store.digest, store.now) = (store.len + 1, hasher.finish(), now);
        let first_of_era = self.vote.get().unwrap().borrow().ballot.term.era.incarnation;
        let is_era_over = u16::try_from(store.incarnation.wrapping_sub(first_of_era)).is_err();
        oracle.note_event(store, &event, is_era_over && told.stay.is_none());
    }
}

impl Replica for Toy {
    fn checkpoint(&self) -> Option<Vec<u8>> {
        let drive = self.disk.0.lock();
        drive.synced_store.as_ref().unwrap_or(&drive.image.store).checkpoint.clone()
    }

    async fn apply(&self, batch: Vec<Delivery>, progress: Progress) -> Option<Vec<Digest>> {
        if self.is_damaged() || self.disk.0.lock().image.has_bad_page && chance(30) {
            let mut told = self.told.lock();
            told.has_met_damage = true;
            if batch.iter().any(|delivery| matches!(delivery, Delivery::View { view, .. } if !view.is_own)) {
                told.stay = None;
            }
            return None;
        }
        let mut next = self.with_store(|store| store.clone());
        assert!(next.is_founded, "the log is applied to an empty replica");
        let work = self.disk.0.lock().entry_time * batch.len() as u32;
        let outcome = |delivery| {
            self.take_on(&mut next, delivery);
            next.digest ^ next.wrong_since.map_or(0, |(_, error)| error)
        };
        let digests: Vec<_> = batch.into_iter().map(outcome).collect();
        next.checkpoint = Some(progress.checkpoint(&digests));
        self.told.lock().unconfirmed.insert(progress.batch, next.wrong_since.is_none());
        if !work.is_zero() {
            tokio::time::sleep(work).await;
        }
        while !self.can_write() {
            pause(50..=100).await;
        }
        let mut drive = self.disk.0.lock();
        let next = Store { has_flipped_bit: drive.image.store.has_flipped_bit, ..next };
        let before = std::mem::replace(&mut drive.image.store, next);
        drive.synced_store.get_or_insert(before);
        Some(digests)
    }

    fn confirm(&self, batch: u64) {
        let unconfirmed = &mut self.told.lock().unconfirmed;
        let is_right = unconfirmed.extract_if(..=batch, |_, _| true).all(|(_, is_right)| is_right);
        assert!(is_right, "a wrong outcome is confirmed");
    }

    fn holdings(&self) -> Holdings {
        let view = self.with_store(|store| store.view);
        self.disk.0.lock().holdings.unwrap_or(Holdings::none)(view)
    }

    async fn is_intact(&self) -> bool {
        !self.with_store(|store| store.is_corrupt()) || self.disk.0.lock().hides_damage
    }

    fn proves_the_key(&self) -> bool {
        true
    }

    fn is_whole(&self) -> bool {
        self.can_write() && !self.is_damaged()
    }

    fn is_damaged(&self) -> bool {
        self.told.lock().has_met_damage
    }

    fn write_snapshot(&self, out: &mut dyn Write) -> io::Result<()> {
        if self.disk.0.lock().image.has_bad_page {
            return Err(io::ErrorKind::InvalidData.into());
        }
        out.write_all(&self.with_store(|store| encode(store)))
    }

    fn install(&self, snapshot: &mut dyn Read) -> io::Result<()> {
        assert!(self.told.lock().stay.is_none(), "a snapshot is installed on a process that serves");
        let mut bytes = Vec::new();
        snapshot.read_to_end(&mut bytes)?;
        self.can_write().then_some(()).ok_or(io::ErrorKind::StorageFull)?;
        self.with_store(|store| *store = decode(&bytes).unwrap());
        self.disk.0.lock().synced_store = None;
        self.disk.0.lock().image.has_bad_page = false;
        let mut told = self.told.lock();
        told.unconfirmed.clear();
        told.has_met_damage = false;
        Ok(())
    }

    /// It takes a second for each byte.
    async fn answer(&self, _: MemberId, question: Bytes) -> Bytes {
        tokio::time::sleep(std::time::Duration::from_secs(question.len() as u64)).await;
        question
    }

    async fn answer_transfer(&self, _: MemberId, request: Transfer) -> Transfer {
        request
    }
}
