//! Which relay saw which share, at eight bytes a sighting: a full run has 20 million of them.

use super::Stock;
use super::{RelayRef, SharingRef};
use crate::tap::{Observation, Sample, Spending, StockEvent};
use anyhow::Context;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use splitmesh_protocol::{Incarnation, MessageId};
use splitmesh_sharing::SharingKind;
use std::collections::{BTreeMap, BTreeSet};

/// One message under one key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sharing {
    pub id: String,
    pub sharing: String,
    pub z: u16,
    pub k: u16,
    /// How many shares there are. `observed.csv` has no such column, so it is kept in `sharings.csv`.
    pub n: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sighting {
    pub sharing: SharingRef,
    pub relay: RelayRef,
    pub index: u16,
}

/// What one stripe of a share held: see [`Observation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShareBytes {
    pub sharing: SharingRef,
    pub index: u16,
    pub stripe: u16,
    pub stocked: u16,
    pub digest: u32,
    pub head: Option<[u8; 8]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observed {
    relays: Vec<String>,
    sharings: Vec<Sharing>,
    /// By each rescue's id, that of its message.
    rescues: BTreeMap<String, String>,
    /// The `id` and `sharing` of each that is short.
    short: BTreeSet<(String, String)>,
    sightings: Vec<Sighting>,
    share_bytes: Vec<ShareBytes>,
    samples: Vec<Sample>,
    stock: Stock,
    #[serde(skip)]
    relay_refs: FxHashMap<String, RelayRef>,
    #[serde(skip)]
    sharing_refs: FxHashMap<Sharing, SharingRef>,
}

impl Observed {
    /// The same name always gives the same reference.
    pub fn relay(&mut self, name: &str) -> anyhow::Result<RelayRef> {
        if let Some(&known) = self.relay_refs.get(name) {
            return Ok(known);
        }
        let Ok(place) = u16::try_from(self.relays.len()) else { anyhow::bail!("a record holds 65,536 relays at most") };
        self.relays.push(name.to_owned());
        self.relay_refs.insert(name.to_owned(), RelayRef(place));
        Ok(RelayRef(place))
    }

    /// An equal sharing always gives the same reference.
    pub fn sharing(&mut self, sharing: &Sharing) -> SharingRef {
        if let Some(&known) = self.sharing_refs.get(sharing) {
            return known;
        }
        let new = SharingRef(self.sharings.len() as u32);
        self.sharings.push(sharing.clone());
        self.sharing_refs.insert(sharing.clone(), new);
        new
    }

    /// A rescue has an id of its own.
    pub fn sharing_of(
        &mut self,
        message: MessageId,
        keyed_by: Incarnation,
        rescue: u8,
        (kind, [n, z, k]): (SharingKind, [u16; 3]),
    ) -> SharingRef {
        let (id, sharing) = (message.name_of_rescue(rescue.into()), format!("{:016x}", keyed_by.0));
        if kind == SharingKind::Short {
            self.note_short(&id, &sharing);
        }
        if rescue > 0 {
            self.note_rescue(&id, &message.to_string());
        }
        self.sharing(&Sharing { id, sharing, z, k, n: Some(n) })
    }

    pub fn note_short(&mut self, id: &str, sharing: &str) {
        self.short.insert((id.to_owned(), sharing.to_owned()));
    }

    pub fn short(&self) -> &BTreeSet<(String, String)> {
        &self.short
    }

    pub fn note_rescue(&mut self, id: &str, of: &str) {
        self.rescues.insert(id.to_owned(), of.to_owned());
    }

    pub fn rescues(&self) -> &BTreeMap<String, String> {
        &self.rescues
    }

    /// The message that a sharing with this id carries.
    pub fn message_of<'a>(&'a self, id: &'a str) -> &'a str {
        self.rescues.get(id).map_or(id, String::as_str)
    }

    /// Repeats are kept, to count attempts.
    pub fn see(&mut self, sharing: SharingRef, relay: RelayRef, index: u16) {
        self.sightings.push(Sighting { sharing, relay, index });
    }

    /// As [`Self::see`], with what the share held.
    pub fn observe(&mut self, sharing: SharingRef, relay: RelayRef, seen: &Observation) {
        let Observation { index, stripe, stocked, digest, head, .. } = *seen;
        self.see(sharing, relay, index);
        self.see_bytes(ShareBytes { sharing, index, stripe, stocked, digest, head });
    }

    pub fn see_bytes(&mut self, bytes: ShareBytes) {
        self.share_bytes.push(bytes);
    }

    pub fn note_stock(&mut self, relay: RelayRef, event: StockEvent) {
        self.stock.note(relay, event);
    }

    pub fn add_sample(&mut self, sample: Sample) {
        self.samples.push(sample);
    }

    /// Adds all that `other` holds.
    pub fn absorb(&mut self, other: &Self) -> anyhow::Result<()> {
        let relays = other.relays.iter().map(|name| self.relay(name)).collect::<Result<Vec<_>, _>>()?;
        let sharings: Vec<_> = other.sharings.iter().map(|sharing| self.sharing(sharing)).collect();
        for seen in &other.sightings {
            let known = sharings.get(seen.sharing.0 as usize).zip(relays.get(usize::from(seen.relay.0)));
            let Some((&sharing, &relay)) = known else { anyhow::bail!("a sighting names no known relay or sharing") };
            self.see(sharing, relay, seen.index);
        }
        for bytes in &other.share_bytes {
            let &sharing = sharings.get(bytes.sharing.0 as usize).context("a share's bytes name no known sharing")?;
            self.see_bytes(ShareBytes { sharing, ..*bytes });
        }
        for (row, relay) in &other.stock.rows {
            self.stock.rows.insert((*row, *relays.get(usize::from(relay.0)).context("stock names no known relay")?));
        }
        self.stock.spendings.extend(other.stock.spendings.iter().cloned());
        self.short.extend(other.short.clone());
        self.rescues.extend(other.rescues.clone());
        self.samples.extend_from_slice(&other.samples);
        Ok(())
    }

    /// Adds a sighting for each row of stock that became a share, unless its relay has seen that share since.
    fn list_stock_under_its_messages(&mut self) {
        let (stock, mut spent) = (std::mem::take(&mut self.stock), FxHashSet::default());
        for spending @ &Spending { id, sharing, n, z, k, .. } in &stock.spendings {
            let sharing = self.sharing_of(id, sharing, 0, (SharingKind::Full, [n, z, k]));
            spent.extend(stock.seen_of(spending).map(|(relay, index)| Sighting { sharing, relay, index }));
        }
        self.sightings.iter().for_each(|seen| _ = spent.remove(seen));
        self.sightings.extend(spent);
        self.stock = stock;
    }

    /// Completes the sightings, and orders everything by message: that is quick to read back and small to compress.
    pub fn sort(&mut self) {
        self.list_stock_under_its_messages();
        self.sharings.sort_unstable();
        let mut renumbered = vec![SharingRef(0); self.sharings.len()];
        for (place, sharing) in self.sharings.iter().enumerate() {
            if let Some(known) = self.sharing_refs.get_mut(sharing) {
                renumbered[known.0 as usize] = SharingRef(place as u32);
                *known = SharingRef(place as u32);
            }
        }
        self.sightings.iter_mut().for_each(|seen| seen.sharing = renumbered[seen.sharing.0 as usize]);
        self.sightings.sort_unstable();
        self.share_bytes.iter_mut().for_each(|bytes| bytes.sharing = renumbered[bytes.sharing.0 as usize]);
        self.share_bytes.sort_unstable();
        self.share_bytes.dedup();
        self.samples.sort_unstable();
        self.samples.dedup();
    }

    /// By [`RelayRef`].
    pub fn relays(&self) -> &[String] {
        &self.relays
    }

    /// By [`SharingRef`].
    pub fn sharings(&self) -> &[Sharing] {
        &self.sharings
    }

    pub fn sightings(&self) -> &[Sighting] {
        &self.sightings
    }

    pub fn share_bytes(&self) -> &[ShareBytes] {
        &self.share_bytes
    }

    pub fn stock(&self) -> &Stock {
        &self.stock
    }

    pub fn samples(&self) -> &[Sample] {
        &self.samples
    }

    pub(super) fn set_widths(&mut self, mut n: impl FnMut(&Sharing) -> Option<u16>) {
        self.sharings.iter_mut().for_each(|sharing| sharing.n = n(sharing));
        self.sharing_refs = self.sharings.iter().cloned().zip((0..).map(SharingRef)).collect();
    }
}
