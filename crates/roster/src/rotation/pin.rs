//! How the root hands a list from one key to the next.
//!
//! The charter that appoints the new key **pins** the list: it names, by hash, pages that hold what stands. Whatever else
//! earlier keys have signed may be from after their retirement, or may be a revocation that was published while the draft
//! was with the root. So it can take away and cannot give, until the handover is **closed**.

use super::encoding::{EncodedPage, EncodedPin};
use crate::bans::BansRank;
use crate::error::require;
use crate::keys::identity::{Statement, encode, short_hash};
use crate::keys::signed::Signed;
use crate::list::delta::{ListId, Mark};
use crate::list::item::Item;
use crate::update::Kind;
use crate::{Applied, Charter, Error, NetworkId, PublicKey, Signer};
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A page ends with the entry that passes this.
const PAGE_BYTES: usize = 24_000;
const RELAYS_A_PAGE: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPin", into = "EncodedPin")]
pub(crate) struct Pin {
    pub list: ListId,
    pub pages: Vec<[u8; 32]>,
    pub is_theft: bool,
    pub closed_by: ClosedBy,
    /// A successor had sealed the keys before this epoch. A closing drops that seal, and an attestation must not wake them.
    pub sealed_before: u32,
}

/// The new key can always close the handover too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClosedBy {
    Charter,
    NewKey,
    /// It signs the [`Closing`] that has this hash.
    Office {
        key: PublicKey,
        closing: [u8; 32],
    },
}

impl Charter {
    /// The key of the office through which the root's file can close this signer's handover.
    pub fn closers(&self, signer: Signer) -> BTreeSet<PublicKey> {
        let pins = self.terms.pins.iter().filter(|pin| pin.list.signer() == signer);
        pins.filter_map(|pin| if let ClosedBy::Office { key, .. } = pin.closed_by { Some(key) } else { None }).collect()
    }
}

/// What stands at one place.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Pinned<T> {
    pub item: Option<T>,
    pub decided: Mark,
    /// Besides those that the item voids. If it may have forgotten answers, all those stamps are here too, as keys.
    pub void_keys: Vec<PublicKey>,
    /// The root has brought it back, whatever keys before this epoch say.
    pub overrules: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedPage", into = "EncodedPage")]
pub(crate) struct Page {
    pub list: ListId,
    pub epoch: u32,
    pub(super) entries: Vec<u8>,
    pub(super) annex: Annex,
}

/// What a pin of the offices holds beside their entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Annex {
    /// Those whose receipts count in a [`proof`](super::proof).
    pub relays: Vec<(PublicKey, OperatorId)>,
    pub bans: Vec<PublicKey>,
    /// Of the list that those come from.
    pub bans_rank: Option<BansRank>,
    /// The hash of the attestation that a relay with no memory still goes by.
    pub attestation: Option<[u8; 32]>,
}

impl Annex {
    /// One for each page.
    fn parts(&self) -> impl Iterator<Item = Self> {
        let (mut relays, mut bans) = (self.relays.chunks(RELAYS_A_PAGE), self.bans.chunks(RELAYS_A_PAGE));
        let (mut bans_rank, mut attestation) = (self.bans_rank, self.attestation);
        let part = move || Self {
            relays: relays.next().unwrap_or_default().to_vec(),
            bans: bans.next().unwrap_or_default().to_vec(),
            bans_rank: bans_rank.take(),
            attestation: attestation.take(),
        };
        std::iter::repeat_with(part).take_while(|part| *part != Self::default())
    }
}

impl Page {
    pub fn all_of<T: Item>(list: ListId, epoch: u32, entries: &BTreeMap<u32, Pinned<T>>, annex: &Annex) -> Vec<Self> {
        let with = |annex| Self { list, epoch, entries: Vec::new(), annex };
        let mut pages = Vec::from_iter(annex.parts().map(with));
        for entry in entries {
            match pages.last_mut().filter(|page| page.entries.len() < PAGE_BYTES) {
                Some(page) => page.entries.extend(encode(&entry)),
                None => pages.push(Self { entries: encode(&entry), ..with(Annex::default()) }),
            }
        }
        pages
    }

    pub fn hash(&self) -> [u8; 32] {
        blake3::derive_key("splitmesh roster 2 page", &encode(self))
    }

    pub fn entries<T: Item>(&self) -> Result<Vec<(u32, Pinned<T>)>, Error> {
        let (mut entries, mut rest) = (Vec::new(), &self.entries[..]);
        while !rest.is_empty() {
            let entry;
            (entry, rest) = postcard::take_from_bytes(rest).map_err(|_| Error::Damaged("a page cannot be read"))?;
            entries.push(entry);
        }
        Ok(entries)
    }
}

/// The root's word that earlier keys count no more. It is given in advance, and stays in the root's file until a quorum
/// has shown the charter and nothing that the pin lacks. The office that has seen that signs it, so the file alone closes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Closing {
    pub list: ListId,
    pub epoch: u32,
    pub secret: [u8; 32],
}

pub(crate) type SignedClosing = Arc<Signed<Closing>>;

impl Statement for Closing {
    const PURPOSE: &'static str = "splitmesh roster 2 release of a closing";
}

impl Closing {
    pub fn hash(&self) -> [u8; 32] {
        blake3::derive_key("splitmesh roster 2 closing", &encode(self))
    }
}

/// What the root's pins mean for a list, each as an epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Basis {
    /// Of the latest pin whose pages are all here.
    pub pinned: u32,
    /// Of the next pin, if there is one.
    pub awaited: Option<u32>,
    pub stolen_before: u32,
    pub sealed_before: u32,
    pub closed_before: u32,
    /// The root has dropped all that those keys signed, published or not.
    pub forgotten_before: u32,
}

/// How far a copy has come with a list's pins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pinned: u32,
    closings: Vec<u32>,
    /// The pages that it holds of later pins.
    arrived: Vec<u32>,
    /// A digest of the proofs of what the pin has missed.
    pub proofs: u64,
}

/// One list's pins, and the pages of the latest.
#[derive(Clone, Default)]
pub(crate) struct Pins {
    by_epoch: BTreeMap<u32, Pin>,
    pages: BTreeMap<(u32, [u8; 32]), Arc<Page>>,
    pinned: u32,
    /// The latest that is in effect, and any that wait for their pages.
    closings: BTreeMap<u32, SignedClosing>,
}

impl Pins {
    pub fn basis(&self) -> Basis {
        let latest = |holds: fn(&Pin) -> bool| {
            self.by_epoch.range(..=self.pinned).rfind(|(_, pin)| holds(pin)).map_or(0, |(epoch, _)| *epoch)
        };
        let forgotten_before = latest(|pin| pin.closed_by == ClosedBy::Charter);
        Basis {
            pinned: self.pinned,
            awaited: self.by_epoch.keys().copied().find(|epoch| *epoch > self.pinned),
            stolen_before: latest(|pin| pin.is_theft),
            sealed_before: self.by_epoch.get(&self.pinned).map_or(0, |pin| pin.sealed_before),
            closed_before: forgotten_before.max(self.closed()),
            forgotten_before,
        }
    }

    fn closed(&self) -> u32 {
        self.closings.range(..=self.pinned).next_back().map_or(0, |(epoch, _)| *epoch)
    }

    /// The one that is in effect.
    pub fn closing(&self) -> Option<&SignedClosing> {
        self.closings.get(&self.closed())
    }

    fn pinned_pages(&self) -> impl Iterator<Item = &Arc<Page>> {
        self.pages.values().filter(|page| page.epoch == self.pinned)
    }

    pub fn entries<T: Item>(&self) -> BTreeMap<u32, Arc<Pinned<T>>> {
        let entries = self.pinned_pages().flat_map(|page| page.entries().expect("it was read when it was taken"));
        entries.map(|(place, pinned)| (place, Arc::new(pinned))).collect()
    }

    pub fn relays(&self) -> impl Iterator<Item = (PublicKey, OperatorId)> {
        self.pinned_pages().flat_map(|page| page.annex.relays.iter().copied())
    }

    pub fn bans(&self) -> impl Iterator<Item = PublicKey> {
        self.pinned_pages().flat_map(|page| page.annex.bans.iter().copied())
    }

    pub fn bans_rank(&self) -> Option<BansRank> {
        self.pinned_pages().find_map(|page| page.annex.bans_rank)
    }

    pub fn attestation(&self) -> Option<[u8; 32]> {
        self.pinned_pages().find_map(|page| page.annex.attestation)
    }

    pub fn judge_page(&self, page: &Page) -> Result<Applied, Error> {
        let hash = page.hash();
        let is_named = self.by_epoch.get(&page.epoch).is_some_and(|pin| pin.pages.contains(&hash));
        require!(is_named, "no charter names this page");
        if page.epoch < self.pinned {
            return Err(Error::Outdated { signer: Signer::Root, version: page.epoch });
        }
        Ok(if self.pages.contains_key(&(page.epoch, hash)) { Applied::Known } else { Applied::New })
    }

    pub fn closer_of(&self, offered: &Closing) -> Option<PublicKey> {
        let ClosedBy::Office { key, closing } = self.by_epoch.get(&offered.epoch)?.closed_by else { return None };
        (closing == offered.hash()).then_some(key)
    }

    pub fn judge_closing(&self, signed: &SignedClosing, network: NetworkId) -> Result<Applied, Error> {
        let closer =
            self.closer_of(&signed.body).ok_or_else(|| Error::Invalid("no charter names this closing".into()))?;
        if signed.body.epoch <= self.closed() || self.closings.contains_key(&signed.body.epoch) {
            return Ok(Applied::Known);
        }
        signed.verify(network, closer, Signer::Root).map(|()| Applied::New)
    }

    pub fn insert_pin(&mut self, epoch: u32, pin: &Pin) {
        self.by_epoch.insert(epoch, pin.clone());
        self.advance_to(epoch);
    }

    pub fn insert_page(&mut self, page: &Arc<Page>) {
        if page.epoch > self.pinned {
            self.pages.insert((page.epoch, page.hash()), page.clone());
            self.advance_to(page.epoch);
        }
    }

    pub fn insert_closing(&mut self, closing: &SignedClosing) {
        self.closings.insert(closing.body.epoch, closing.clone());
        self.forget_earlier_closings();
    }

    pub fn drop_closings(&mut self) {
        self.closings.clear();
    }

    fn forget_earlier_closings(&mut self) {
        self.closings = self.closings.split_off(&self.closed());
    }

    fn advance_to(&mut self, epoch: u32) {
        let is_whole = |pin: &Pin| pin.pages.iter().all(|hash| self.pages.contains_key(&(epoch, *hash)));
        if self.by_epoch.get(&epoch).is_some_and(is_whole) {
            self.pinned = epoch;
            self.pages.retain(|(of, _), _| *of >= epoch);
            self.forget_earlier_closings();
        }
    }

    pub fn progress(&self, proofs: u64) -> Progress {
        let arrived = self.pages.keys().filter(|(epoch, _)| *epoch > self.pinned);
        let arrived = arrived.map(|(_, hash)| short_hash(*hash) as u32).collect();
        Progress { pinned: self.pinned, closings: self.closings.keys().copied().collect(), arrived, proofs }
    }

    pub fn lacked_by(&self, theirs: &Progress) -> impl Iterator<Item = Kind> {
        let pages = self.pages.iter().filter(|((epoch, hash), _)| {
            *epoch > theirs.pinned && !theirs.arrived.contains(&(short_hash(*hash) as u32))
        });
        let closing = self.closings.values().filter(|closing| !theirs.closings.contains(&closing.body.epoch)).cloned();
        pages.map(|(_, page)| Kind::Page(page.clone())).chain(closing.map(Kind::Closing))
    }
}
