//! A train on its way: from its checked ledger, through the disk, to its shares on their lanes.

mod plight;

use super::cargo::Cargo;
use super::credit::Credit;
use super::keyings::Keyings;
use super::planning::Plan;
use super::rescue::Stuck;
use super::wave::Wave;
use crate::conversation::context::{Context, Event, LinkHint};
use crate::conversation::routes::Routes;
use crate::job::{Patch, PatchSecrets, Split, Work, purpose};
use crate::links::backoff;
use crate::store::{Command, Keying, Load, Message, PatchKeying};
use crate::wire::{
    Bits, Manifest, OutgoingFrame, Progress, ShareHead, Spend, Token, TransferAck, TransferId, UnsealedShare,
};
use crate::{MessageId, OfficeTuning, QueueId, Task, Time};
use splitmesh_flow::{Checked, Lane, Ledger, Permit, Slot, Unsynced};
use splitmesh_sharing::{Key, Priority, Shares, Stock, TagKey, Train};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How far its ledger has got. Only a permit lets a share leave.
enum Stage {
    /// With whether the keys are still to be drawn and stored.
    Checked(Checked, bool),
    Syncing(Unsynced),
    Permitted(Permit),
}

/// The shares are only a cache: the store can always make the same ones again.
enum Cache {
    /// With the messages of those queues that have been read, and how many have not.
    Loading {
        ticket: u64,
        messages: Vec<Message>,
        queues_left: usize,
    },
    Splitting {
        ticket: u64,
    },
    Whole(Arc<Shares>),
    /// By stripe and index, the few that a slow path will take soon.
    Some(BTreeMap<(usize, u16), Vec<u8>>),
}

/// After an eviction, sending the stripes again counts as gain. Past this many, a message that never fits is stalled.
const FORGIVEN_SETBACKS: u8 = 3;

/// The last share that left.
#[derive(Clone, Copy, Default)]
pub(super) struct LastSent {
    /// When word of it should be back, with no queue on the way.
    ack_due: Time,
    /// The count of the last control frame before it.
    pub count: u64,
    pub at: Time,
}

impl LastSent {
    /// For a recipient that now answers `lag` late.
    pub fn ack_due(&self, lag: Time) -> Time {
        self.ack_due + lag * 3 / 2
    }

    /// The same, or later if relays are.
    pub fn overdue_at(&self, cx: &Context, lag: Time) -> Time {
        self.ack_due(lag).max(self.ack_due + cx.links.patience(cx.now).min(cx.tuning.longest_patience()))
    }
}

pub(super) struct Transfer {
    pub id: TransferId,
    pub cargo: Cargo,
    /// Who can open the parcels that it takes to a mailbox.
    pub addressees: Vec<crate::mailbox::Addressee>,
    /// How many its messages have had, with any patches of this transfer.
    pub rescues: u8,
    /// What it carries, if not whole messages. No later ack changes that.
    pub patch: Option<Box<Patch>>,
    pub manifest: Manifest,
    encoded_manifest: Arc<[u8]>,
    /// The stock that it was keyed with. The nonce is filled in by the split, before any share can leave.
    spend: Option<Spend>,
    stage: Stage,
    cache: Cache,
    waves: Vec<Wave>,
    pub credit: Credit,
    /// Its place in the uplink's queue.
    pub turn: Time,
    pub last_sent: Option<LastSent>,
    slowest_lane: Time,
    /// The most shares that the recipient has had, and since when repairs have added none.
    most_arrived: usize,
    pub stalled_since: Option<Time>,
    /// How often the recipient has lost stripes that were complete.
    setbacks: u8,
    repairs_since_gain: u8,
    pub stuck: Option<Stuck>,
    /// The versions of the links by which that was judged, if no ack has come since. It is too dear for every step.
    pub judged_on: Option<[u64; 3]>,
}

/// A frame, the slot to hand it to, and its share's bytes.
pub(crate) struct ShareOut {
    pub first: Slot,
    pub frame: OutgoingFrame,
    pub is_repair: bool,
    pub(super) len: usize,
    /// Its lane, if it is of the first stripe's first wave.
    pub(super) opening_lane: Option<Lane>,
}

impl Transfer {
    /// The messages are all unkeyed, or all keyed under this ledger.
    pub fn start(
        cx: &mut Context,
        cargo: Cargo,
        (manifest, checked): (Manifest, Checked),
        (messages, spent): (Vec<Message>, Option<(Spend, Stock)>),
        turn: Time,
    ) -> Self {
        let (rescues, is_new) = (messages[0].rescues, messages[0].keying.is_none());
        let (spend, stock) = spent.unzip();
        let cache = split(cx, (&manifest, checked.ledger()), messages, stock);
        Self {
            rescues: rescues.max(manifest.rescue),
            ..Self::new(cargo, (manifest, spend), (checked, is_new), cache, turn)
        }
    }

    pub fn start_patch(
        cx: &mut Context,
        cargo: Cargo,
        (patch, Plan { train, checked, .. }): (&Patch, Plan),
        (message, keying): (&Message, &Keying),
        turn: Time,
    ) -> Self {
        let cache =
            split_patch(cx, patch, (&train, checked.ledger()), (message.content.clone(), keying.key.clone(), None));
        let manifest = Manifest {
            incarnation: cargo.first_queue().incarnation,
            sharing: cx.incarnation(),
            rescue: message.rescues.saturating_add(1),
            patches: Some(patch.base()),
            seqs: vec![message.seq],
            train,
            waiver: None,
        };
        Self { patch: Some(patch.clone().into()), ..Self::new(cargo, (manifest, None), (checked, true), cache, turn) }
    }

    fn new(
        cargo: Cargo,
        (manifest, spend): (Manifest, Option<Spend>),
        (checked, is_new): (Checked, bool),
        cache: Cache,
        turn: Time,
    ) -> Self {
        let (encoded_manifest, ledger) = (manifest.encode(), checked.ledger());
        let waves = (0..manifest.train.stripes())
            .map(|stripe| {
                let whole = spend.filter(|it| it.stocked(0, stripe as u16) == manifest.train.columns(stripe).len());
                Wave::new(ledger.n(), ledger.first_wave(), whole.map_or(0, |spend| spend.shares()))
            })
            .collect();
        Self {
            id: TransferId::of(&encoded_manifest),
            cargo,
            rescues: manifest.rescue,
            patch: None,
            manifest,
            encoded_manifest: encoded_manifest.into(),
            spend,
            stage: Stage::Checked(checked, is_new),
            cache,
            waves,
            credit: Credit::default(),
            turn,
            last_sent: None,
            slowest_lane: Time::ZERO,
            most_arrived: 0,
            stalled_since: None,
            addressees: Vec::new(),
            setbacks: 0,
            repairs_since_gain: 0,
            stuck: None,
            judged_on: None,
        }
    }

    pub fn priority(&self) -> Priority {
        self.cargo.first_queue().stream.priority()
    }

    pub fn message_ids(&self, from: splitmesh_roster::OfficeId) -> impl Iterator<Item = MessageId> {
        let QueueId { peer: to, incarnation, .. } = self.cargo.first_queue();
        self.manifest.seqs.iter().map(move |&seq| MessageId { from, to, incarnation, seq })
    }

    pub fn permit(&self) -> Option<&Permit> {
        if let Stage::Permitted(permit) = &self.stage { Some(permit) } else { None }
    }

    pub fn is_stalled(&self, now: Time, tuning: &OfficeTuning) -> bool {
        self.stalled_since.is_some_and(|since| now >= since + tuning.stalled_after)
    }

    pub fn is_patch(&self) -> bool {
        self.patch.is_some()
    }

    pub fn is_syncing(&self) -> bool {
        matches!(self.stage, Stage::Syncing(_))
    }

    /// All its shares.
    pub fn whole_bytes(&self) -> usize {
        usize::from(self.manifest.train.shape().n) * self.manifest.train.width()
    }

    pub fn bytes_to_split(&self) -> usize {
        self.whole_bytes() + self.patch.as_deref().map_or(0, Patch::working_bytes)
    }

    pub fn payload_bytes(&self) -> usize {
        self.manifest.train.payload_bytes()
    }

    pub fn arrived_bytes(&self) -> usize {
        let bytes = |(stripe, wave): (usize, &Wave)| wave.arrived() * self.manifest.train.columns(stripe).len();
        self.waves.iter().enumerate().map(bytes).sum()
    }

    pub fn memory(&self) -> usize {
        match &self.cache {
            Cache::Some(shares) => shares.values().map(Vec::len).sum(),
            Cache::Whole(_) => self.whole_bytes(),
            Cache::Loading { .. } | Cache::Splitting { .. } => self.bytes_to_split(),
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        let bytes = |(stripe, wave): (usize, &Wave)| wave.upcoming().len() * self.manifest.train.columns(stripe).len();
        self.waves.iter().enumerate().map(bytes).sum()
    }

    /// The most that its next share can take.
    pub fn next_len(&self) -> usize {
        self.next().map_or(0, |(stripe, _)| self.manifest.train.columns(stripe).len())
    }

    fn arrived(&self) -> usize {
        self.waves.iter().map(Wave::arrived).sum()
    }

    pub fn is_complete(&self) -> bool {
        self.waves.iter().all(Wave::is_complete)
    }

    /// The stripe and index of the next share.
    fn next(&self) -> Option<(usize, u16)> {
        self.waves.iter().enumerate().find_map(|(stripe, wave)| Some((stripe, wave.upcoming().next()?)))
    }

    pub fn has_unsent(&self) -> bool {
        self.next().is_some()
    }

    /// The first stripe that the recipient lacks has shares that wait to leave.
    pub fn awaits_its_turn(&self) -> bool {
        self.waves.iter().find(|wave| !wave.is_complete()).is_some_and(|wave| wave.upcoming().len() > 0)
    }

    fn share(&self, (stripe, index): (usize, u16)) -> Option<&[u8]> {
        match &self.cache {
            Cache::Whole(shares) => Some(&shares.get(index)[self.manifest.train.columns(stripe)]),
            Cache::Some(shares) => shares.get(&(stripe, index)).map(Vec::as_slice),
            _ => None,
        }
    }

    pub fn can_send(&self) -> bool {
        self.permit().is_some() && self.next().is_some_and(|next| self.share(next).is_some())
    }

    pub fn needs_reload(&self) -> bool {
        matches!(self.cache, Cache::Some(_)) && self.next().is_some_and(|next| self.share(next).is_none())
    }

    pub fn reload(&mut self, cx: &mut Context) {
        let ticket = cx.ticket();
        self.cache = Cache::Loading { ticket, messages: Vec::new(), queues_left: self.cargo.parts().len() };
        for part in self.cargo.parts() {
            let positions = part.positions.iter().copied().collect();
            cx.emit(Event::Task(Task::Load(Load { ticket, queue: part.queue, positions, bytes: usize::MAX })));
        }
    }

    pub fn awaits(&self, awaited: u64) -> bool {
        matches!(self.cache, Cache::Loading { ticket, .. } | Cache::Splitting { ticket } if ticket == awaited)
    }

    /// For the messages of one queue. Returns false if they are no longer those that it was made of.
    pub fn on_reloaded(&mut self, cx: &mut Context, loaded: Vec<Message>) -> bool {
        let Cache::Loading { messages, queues_left, .. } = &mut self.cache else { return false };
        messages.extend(loaded);
        *queues_left -= 1;
        if *queues_left > 0 {
            return true;
        }
        let mut messages = std::mem::take(messages);
        messages.sort_by_key(|message| message.seq);
        // A rescue's key may have the same shape, and must never serve under this ledger.
        let of = self.patch.as_ref().map_or(&self.manifest, |patch| &patch.of);
        let is_own = |keying: &&Keying| {
            (keying.sharing, keying.rescue) == (of.sharing, of.rescue) && !keying.key.as_bytes().is_empty()
        };
        let shapes = messages.iter().map(|message| message.keying.as_ref().filter(is_own).map(|keying| &keying.shape));
        if !shapes.eq(of.train.shapes().iter().map(Some)) {
            return false;
        }
        let ledger = match &self.stage {
            Stage::Checked(checked, _) => checked.ledger(),
            Stage::Syncing(unsynced) => unsynced.ledger(),
            Stage::Permitted(permit) => permit.ledger(),
        };
        self.cache = match (&self.patch, &messages[..]) {
            (None, _) => split(cx, (&self.manifest, ledger), messages, None),
            (
                Some(patch),
                [Message { content, keying: Some(Keying { key, patch_key: own @ Some(_), .. }), rescues, .. }],
            ) if *rescues == self.manifest.rescue => {
                split_patch(cx, patch, (&self.manifest.train, ledger), (content.clone(), key.clone(), own.clone()))
            }
            (Some(_), _) => return false,
        };
        true
    }

    /// Keeps only the next `keep` bytes of shares, if that frees most of what it holds.
    pub fn shed(&mut self, keep: usize) {
        let has_shares = matches!(self.cache, Cache::Whole(_) | Cache::Some(_));
        if self.permit().is_none() || !has_shares || keep.min(self.unsent_bytes()) * 2 >= self.memory() {
            return;
        }
        let upcoming =
            self.waves.iter().enumerate().flat_map(|(stripe, wave)| wave.upcoming().map(move |index| (stripe, index)));
        let kept = upcoming.take(keep.div_ceil(self.manifest.train.columns(0).len()));
        self.cache = Cache::Some(kept.filter_map(|next| Some((next, self.share(next)?.to_vec()))).collect());
    }

    /// Stores new keys, and notes that in `stored`.
    pub fn on_split(mut self, cx: &mut Context, (keys, shares, nonce): Split, stored: &mut Keyings) -> Self {
        if let Some((spend, nonce)) = self.spend.as_mut().zip(nonce) {
            spend.nonce = nonce;
        }
        self.cache = Cache::Whole(Arc::new(shares));
        let mut command = 0;
        if let Stage::Checked(checked, true) = &self.stage
            && let Some(id) = self.message_ids(cx.lineage.office).next().filter(|_| self.is_patch())
            && let [of_message, own] = &keys[..]
        {
            let Manifest { sharing, rescue, ref train, .. } = self.manifest;
            let own_key_at = of_message.as_bytes().len() as u32;
            let keys = Key::from_bytes([of_message.as_bytes(), own.as_bytes()].concat());
            let patch = PatchKeying {
                sharing,
                rescue,
                shape: *train.shape(),
                ledger: checked.ledger().clone(),
                keys,
                own_key_at,
            };
            command = cx.apply(Command::KeyPatch(id, patch));
            stored.on_keyed(command);
        } else if let Stage::Checked(checked, true) = &self.stage {
            let (ledger, sharing) = (Arc::new(checked.ledger().clone()), self.manifest.sharing);
            let rescue = self.manifest.rescue;
            let keying =
                |(key, &shape)| Keying { sharing, rescue, patch_key: None, shape, ledger: ledger.clone(), key };
            let keyings = keys.into_iter().zip(self.manifest.train.shapes()).map(keying);
            let keyings = self.message_ids(cx.lineage.office).zip(keyings).collect();
            command = cx.apply(Command::Key { keyings, exposure: ledger.exposure(cx.links.roster().rules()) });
            stored.on_keyed(command);
        }
        self.stage = match self.stage {
            Stage::Checked(checked, _) => Stage::Syncing(checked.written_as(command)),
            other => other,
        };
        self
    }

    pub fn take_permit(mut self, durable: u64) -> Self {
        if let Stage::Syncing(unsynced) = self.stage {
            self.stage = unsynced.synced(durable).map_or_else(Stage::Syncing, Stage::Permitted);
        }
        self
    }

    /// The next frame, unless the shares that are left have no lanes or are not in memory.
    pub fn next_frame(
        &mut self,
        (routes, token): (&Routes, Token),
        key: &TagKey,
        rng: &mut fastrand::Rng,
    ) -> Option<ShareOut> {
        loop {
            let next @ (stripe, _) = self.next().filter(|next| self.share(*next).is_some())?;
            let Stage::Permitted(permit) = &self.stage else { return None };
            let Some(clearance) = self.waves[stripe].take_next(permit, routes, rng) else { continue };
            self.slowest_lane = self.slowest_lane.max(routes.delay(clearance.lane()));
            let spend = self.spend.filter(|spend| stripe == 0 && names_stock(permit.ledger(), spend, next.1));
            let stocked = spend.filter(|_| !self.waves[0].is_repair()).map_or(0, |spend| spend.stocked(next.1, 0));
            let data = &self.share(next)?[stocked..];
            let progress = Progress { token, offset: self.credit.offset_after(data.len()) };
            let head = ShareHead::new(&clearance, (stripe as u16, spend), self.cargo.first_queue().peer, progress);
            let frame = if let Cache::Whole(shares) = &self.cache {
                let (whole, manifest) = (self.manifest.train.columns(stripe), self.encoded_manifest.clone());
                let (shares, index, columns) = (shares.clone(), next.1, whole.start + stocked..whole.end);
                OutgoingFrame::Share(UnsealedShare { head, manifest, shares, index, columns, key: key.clone() })
            } else {
                head.seal(&self.encoded_manifest, data, key).into()
            };
            let out = ShareOut {
                first: clearance.lane().first,
                frame,
                is_repair: self.waves[stripe].is_repair(),
                len: data.len(),
                opening_lane: (stripe == 0 && !self.waves[0].is_repair()).then_some(clearance.lane()),
            };
            if let Cache::Some(shares) = &mut self.cache {
                shares.remove(&next);
            }
            return Some(out);
        }
    }

    /// Its shares so far will have left by `at`. A share that is missing may only be late, so each time that one is
    /// sent again doubles the wait for the next.
    pub fn note_sent(&mut self, at: Time, count: u64, tuning: &OfficeTuning) {
        let resends = self.waves.iter().map(Wave::resends).max().unwrap_or(0);
        let wait = self.slowest_lane * 2 + tuning.receipt_grace();
        let ack_due = at + backoff(wait, resends.into(), wait.max(tuning.heartbeat));
        self.last_sent = Some(LastSent { ack_due, count, at });
    }

    /// An answer has shown that `last` may still arrive. It is asked after again `pause` after a round trip.
    pub fn wait_longer(&mut self, now: Time, last: LastSent, pause: Time) {
        self.last_sent = Some(LastSent { ack_due: now + self.slowest_lane * 2 + pause, ..last });
    }

    /// After a wave that ran out of lanes: the slots that hold the shares left over, for this office and for the peer.
    pub fn links_needed(&mut self, routes: &Routes, rng: &mut fastrand::Rng) -> (Vec<Slot>, Vec<Slot>) {
        let mut shares = self.waves.iter_mut().map(Wave::take_shortfall).max_by_key(Vec::len).unwrap_or_default();
        let Some(permit) = self.permit() else { return Default::default() };
        rng.shuffle(&mut shares);
        let needed: Vec<_> = shares.into_iter().map(|index| routes.links_needed(permit, index, rng)).collect();
        (needed.iter().filter_map(|(own, _)| *own).collect(), needed.iter().filter_map(|(_, theirs)| *theirs).collect())
    }

    pub fn top_up(&mut self, routes: &Routes) {
        if let Stage::Permitted(permit) = &self.stage {
            self.waves.iter_mut().for_each(|wave| wave.top_up(permit, routes, self.manifest.train.shape().needed()));
        }
    }

    /// `None` if the recipient has none of it.
    pub fn on_ack(&mut self, ack: Option<&TransferAck>) {
        self.judged_on = None;
        let complete = |waves: &[Wave]| waves.iter().filter(|wave| wave.is_complete()).count();
        let (nothing, before) = (Bits::default(), complete(&self.waves));
        (0..).zip(&mut self.waves).for_each(|(stripe, wave)| wave.on_ack(have(ack, stripe, &nothing)));
        if complete(&self.waves) < before && self.setbacks < FORGIVEN_SETBACKS {
            (self.most_arrived, self.setbacks) = (self.arrived(), self.setbacks + 1);
        }
    }

    /// Ends a stall, and returns true, if the recipient has more shares than it has had.
    pub fn note_gain(&mut self) -> bool {
        let has_gained = self.arrived() > self.most_arrived;
        if has_gained {
            (self.most_arrived, self.stalled_since, self.repairs_since_gain) = (self.arrived(), None, 0);
        }
        has_gained
    }

    /// Goes on from what the recipient already has, from before a restart or a cut.
    pub fn resume(&mut self, ack: &TransferAck, spare: usize) {
        let (nothing, needed) = (Bits::default(), self.manifest.train.shape().needed());
        self.on_ack(Some(ack));
        for (stripe, wave) in (0..).zip(&mut self.waves) {
            have(Some(ack), stripe, &nothing)
                .filter(|have| have.count() > 0)
                .into_iter()
                .for_each(|have| wave.repair(have, needed, spare));
        }
    }

    /// Nothing more is arriving. Sends again for each stripe whose wave is over, and returns whether there was one.
    pub fn repair(&mut self, cx: &mut Context, ack: Option<&TransferAck>, spare: usize) -> bool {
        let Stage::Permitted(permit) = &self.stage else { return false };
        let (nothing, needed, mut is_repaired) = (Bits::default(), self.manifest.train.shape().needed(), false);
        for (stripe, wave) in (0..).zip(&mut self.waves) {
            let Some(have) = have(ack, stripe, &nothing) else { continue };
            let suspects = wave.suspects(permit, have);
            // If none arrived, the recipient had no room, and the lanes are not at fault.
            if have.count() > 0 && !suspects.is_empty() {
                cx.emit(Event::Links(LinkHint::Suspect(suspects)));
            }
            if wave.upcoming().len() == 0 || have.count() == 0 && wave.has_begun() {
                wave.repair(have, needed, spare);
                is_repaired = true;
            }
        }
        self.last_sent = None;
        self.repairs_since_gain = self.repairs_since_gain.saturating_add(is_repaired.into());
        is_repaired
    }
}

/// Fewer shares leave the stock unnamed than it takes to finish the stripe with it.
fn names_stock(ledger: &Ledger, spend: &Spend, index: u16) -> bool {
    let lacking = ledger.z() + ledger.k() - spend.shares();
    !(ledger.first_wave() - (lacking - 1)..ledger.first_wave()).contains(&index)
}

fn split(
    cx: &mut Context,
    (manifest, ledger): (&Manifest, &Ledger),
    messages: Vec<Message>,
    stock: Option<Stock>,
) -> Cache {
    let messages =
        messages.into_iter().map(|message| (message.content, message.keying.map(|keying| keying.key))).collect();
    let of = Box::new((manifest.clone(), cx.author(), purpose(cx.peer, ledger)));
    Cache::Splitting { ticket: cx.start_job(Work::Split(of, messages, stock)) }
}

fn split_patch(cx: &mut Context, patch: &Patch, (train, ledger): (&Train, &Ledger), secrets: PatchSecrets) -> Cache {
    let of = Box::new((patch.clone(), train.clone(), secrets));
    Cache::Splitting { ticket: cx.start_job(Work::SplitPatch(of, purpose(cx.peer, ledger))) }
}

/// The shares that the recipient has of a stripe. `None` if they are enough.
fn have<'a>(ack: Option<&'a TransferAck>, stripe: u16, nothing: &'a Bits) -> Option<&'a Bits> {
    let listed = ack.and_then(|ack| ack.incomplete.iter().find(|(listed, _)| *listed == stripe));
    (!ack.is_some_and(|ack| ack.complete.contains(stripe))).then(|| listed.map_or(nothing, |(_, have)| have))
}
