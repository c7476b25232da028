//! Claims a new epoch for a store that is new, restored or found to be old.
//!
//! An incarnation counts an epoch as its own only once the relays hold the claim. Any later one then hears of it from
//! them, whatever store it starts on.

use crate::conversation::Events;
use crate::link_manager::LinkManager;
use crate::order::Lineage;
use crate::store::{Command, Epoch, EpochState, Start, Stored};
use crate::wire::Latest;
use crate::{Office, OfficeTuning, StoreId, Time};
use splitmesh_roster::{Identity, LoneSpell};

pub(super) struct Claims {
    epoch_state: EpochState,
    /// This incarnation has claimed one, so no peer's word can make it claim another.
    has_claimed: bool,
    /// The id for its next claim.
    next_id: u64,
    /// The store that it stays, if it claims only on a peer's word. A stolen peer can say that at every start, and
    /// would void all the sealed mail that waits for this office.
    stays: Option<u32>,
    started_at: Time,
    /// The epoch that this incarnation began in.
    first_epoch: u32,
    /// Its store began by taking itself for the office's latest, as none does that is new or restored.
    may_be_put_back: bool,
    is_lone_member: bool,
    /// While it is a member with no other.
    lone_spell: Option<LoneSpell>,
    has_heard_relays: bool,
    has_missed_a_start: bool,
    has_stored_unwitnessed: bool,
    /// The roster shows that the office has gone on with members of which this folder knows nothing.
    is_outgrown: bool,
    /// The roster has shown that another store had taken the place of this one.
    was_replaced: bool,
}

impl Office {
    /// For a member that knows of no other. Its new mail waits for the relays' word on its start, as a plain office's does.
    pub fn with_no_other_member(mut self, is_alone: bool) -> Self {
        self.claims.is_lone_member = is_alone;
        self
    }

    /// For a member. The roster keeps which lone spells are over, which the relays' memory of starts cannot tell if a
    /// folder is put back to the very last start, or they restart.
    pub fn on_lone_spell(&mut self, now: Time, spell: LoneSpell, is_over: bool) {
        self.claims.lone_spell = (!is_over).then_some(spell);
        self.claims.is_lone_member &= !is_over;
        let (roster, may_sign) = (self.links.roster(), self.lineage.is_current && self.owned.keeper_since().is_some());
        if is_over
            && may_sign
            && !roster.has_outgrown(self.lineage.office, spell)
            && let Ok(update) = roster.sign_outgrown(&self.identity, spell)
        {
            // If it is refused, the roster does not show it, and it is made again.
            let _ = self.links.submit_update(now, &update);
        }
    }

    /// Whether an honest relay holds the word that this spell is over. If that is not known, it asks.
    pub fn confirm_outgrown(&mut self, now: Time, spell: LoneSpell) -> bool {
        let is_signed = self.links.roster().has_outgrown(self.lineage.office, spell);
        let is_confirmed = self.links.roster_is_confirmed();
        if is_signed && !is_confirmed {
            self.links.confirm_roster(now);
        }
        is_signed && is_confirmed
    }

    /// Whether it is alone, and the relays have yet to say whether its folder is an old one.
    pub fn is_unchecked_lone_member(&self) -> bool {
        self.claims.is_lone_member && (!self.claims.has_heard_relays || self.claims.is_outdated())
    }

    /// Its store is new or restored, and can get an epoch. Mail that it accepted before that might fail at a restart.
    pub fn lacks_epoch(&self) -> bool {
        self.claims.is_unclaimed() && self.lineage.highest_epoch != Some(u32::MAX)
    }

    /// Whether it runs alone, plain or as a member, on an old folder of an office that may have gained members since.
    pub fn is_outdated_lone_member(&self) -> bool {
        self.claims.is_outdated()
    }

    /// Whether the relays or the roster have shown that its store lacks a later run. A peer's word does not count.
    pub fn has_gone_back(&self) -> bool {
        self.claims.has_missed_a_start || self.claims.is_outgrown || self.claims.was_replaced
    }
}

impl Claims {
    pub fn new(now: Time, stored: &Stored, first_epoch: u32, seed: u64) -> Self {
        let (has_claimed, stays, is_lone_member, has_heard_relays, has_missed_a_start) = Default::default();
        let epoch_state = stored.header.epoch_state;
        Self {
            epoch_state,
            has_claimed,
            next_id: seed,
            stays,
            started_at: now,
            first_epoch,
            may_be_put_back: stored.is_copy || epoch_state.is_held(),
            is_lone_member,
            lone_spell: None,
            has_heard_relays,
            has_missed_a_start,
            has_stored_unwitnessed: false,
            is_outgrown: false,
            was_replaced: false,
        }
    }

    pub fn has_missed_a_start(&self) -> bool {
        self.has_missed_a_start
    }

    pub fn keeps_its_store(&self) -> bool {
        self.stays.is_some() || self.epoch_state.is_held() && !self.has_claimed
    }

    fn is_outdated(&self) -> bool {
        self.is_outgrown || self.is_lone_member && self.has_missed_a_start
    }

    /// Until when new mail waits, if it does. Mail that was accepted without a claim could not be shown to be the later
    /// after a restart, and a copy that stands down sends none. An office that reaches no relay must still answer, so the wait is bounded.
    pub fn awaited_until(
        &self,
        now: Time,
        needs_relays: bool,
        links: &LinkManager,
        tuning: &OfficeTuning,
    ) -> Option<Time> {
        let patience = if links.outnumber_jammers() { tuning.claim_wait_online } else { tuning.claim_wait_offline };
        let needs_relays = needs_relays || self.is_lone_member && !self.has_heard_relays;
        Some(self.started_at + patience).filter(|until| (self.is_unclaimed() || needs_relays) && now < *until)
    }

    fn is_unclaimed(&self) -> bool {
        !self.epoch_state.is_held()
    }

    /// A peer has had mail from an incarnation that this store does not know.
    pub fn on_unknown_incarnation(&mut self, latest: Latest, lineage: &mut Lineage, events: &mut Events) {
        let era = lineage.living.era;
        let is_provably_earlier = latest.era.key != era.key || latest.era.epoch < era.epoch;
        if !is_provably_earlier && !self.has_claimed && self.epoch_state.is_held() {
            self.stays = self.held_store();
            self.set(EpochState::Old, events);
        }
    }

    /// A member's commands count only while it holds conversations, so call it only then.
    pub fn store_if_unwitnessed(&mut self, lineage: &Lineage, events: &mut Events) {
        if lineage.living.is_unwitnessed && !std::mem::replace(&mut self.has_stored_unwitnessed, true) {
            events.apply(Command::MarkUnwitnessed);
        }
    }

    /// A member's conversations have changed, and its last commands may never be applied.
    pub fn on_stored_start(&mut self, start: Option<Start>, lineage: &mut Lineage) {
        self.has_stored_unwitnessed = start.is_some_and(|start| start.is_unwitnessed);
        lineage.living.is_unwitnessed |= self.has_stored_unwitnessed;
    }

    /// Takes the epoch state that another member has stored.
    pub fn adopt(&mut self, epoch_state: EpochState, lineage: &mut Lineage) {
        self.epoch_state = epoch_state;
        self.has_claimed |= matches!(epoch_state, EpochState::Claiming(_));
        if let EpochState::Holding(epoch) = epoch_state {
            lineage.living.era.epoch = epoch.number;
        }
    }

    fn held_store(&self) -> Option<u32> {
        match self.epoch_state {
            EpochState::First => Some(Epoch::store(None)),
            EpochState::Holding(epoch) => Some(Epoch::store(Some(epoch))),
            EpochState::New | EpochState::Old | EpochState::Claiming(_) => self.stays,
        }
    }

    pub fn store(&self, identity: &Identity) -> Option<StoreId> {
        self.held_store().map(|store| StoreId::new(identity.public(), store))
    }

    /// Whether the roster shows that the office has gone on without this folder, which is alone.
    fn is_behind(&self, is_plain: bool, links: &LinkManager, lineage: &Lineage) -> bool {
        let (roster, office) = (links.roster(), lineage.office);
        let is_behind_members = || {
            self.lone_spell.is_some_and(|spell| roster.has_outgrown(office, spell))
                || roster.epoch(office).is_some_and(|epoch| epoch.number > lineage.living.era.epoch)
        };
        if is_plain { roster.has_gained_members(office) } else { self.is_lone_member && is_behind_members() }
    }

    fn set(&mut self, epoch_state: EpochState, events: &mut Events) {
        self.epoch_state = epoch_state;
        events.apply(Command::SetEpochState(epoch_state));
    }

    /// Of an office's members, only the one with `signer` claims.
    pub fn advance(
        &mut self,
        now: Time,
        (signer, is_plain): (Option<&Identity>, bool),
        links: &mut LinkManager,
        lineage: &mut Lineage,
        events: &mut Events,
    ) {
        lineage.living.is_unwitnessed |= links.is_unwitnessed();
        let is_ready_to_ask = signer.is_some() && (self.lone_spell.is_some() || !self.is_lone_member);
        let hears_relays_first =
            !self.has_heard_relays && is_ready_to_ask && links.can_reach_roster() && links.roster_is_confirmed();
        self.has_heard_relays |= hears_relays_first;
        if self.may_be_put_back && signer.is_some() && lineage.living.era.epoch == self.first_epoch {
            self.is_outgrown |= hears_relays_first && self.is_behind(is_plain, links, lineage);
            // A snapshot leaves no trace on the disk that it rolls back. Only the relays have seen the starts that it undid.
            self.has_missed_a_start |= links.has_missed_a_start();
            if (self.is_outgrown || self.has_missed_a_start) && self.epoch_state.is_held() {
                self.set(EpochState::Old, events);
            }
        }
        let in_roster = links.roster().epoch(lineage.office);
        let highest = in_roster.map_or(0, |epoch| epoch.number).max(lineage.living.era.epoch);
        let is_current = match self.epoch_state {
            EpochState::First => in_roster.is_none(),
            EpochState::Holding(epoch) => in_roster == Some(epoch),
            EpochState::New | EpochState::Old | EpochState::Claiming(_) => false,
        };
        lineage.highest_epoch = lineage.highest_epoch.map(|known| known.max(highest));
        lineage.is_current = is_current && lineage.highest_epoch.is_some();
        if lineage.is_current || !links.can_reach_roster() || !links.is_member() {
            return;
        }
        if !links.roster_is_confirmed() {
            return links.confirm_roster(now);
        }
        (lineage.highest_epoch, lineage.is_current) = (Some(highest), is_current);
        // A claim takes the members' word out of the roster, so that is heard first.
        let Some(identity) = signer.filter(|_| self.has_heard_relays && !self.is_outdated()) else { return };
        match self.epoch_state {
            _ if is_current => {}
            EpochState::Claiming(epoch) if in_roster == Some(epoch) => {
                lineage.living.era.epoch = epoch.number;
                self.set(EpochState::Holding(epoch), events);
            }
            // A thief who has claimed the last number leaves none, until the key is replaced.
            _ if highest == u32::MAX => {}
            _ => {
                // If the roster names another store, this one was copied back.
                self.was_replaced |= self.held_store().is_some_and(|store| store != Epoch::store(in_roster));
                self.stays = self.stays.filter(|store| *store == Epoch::store(in_roster));
                let id = self.stays.map_or(self.next_id, |store| u64::from(store) << 32 | self.next_id >> 32);
                let epoch = Epoch { number: highest + 1, id };
                (self.has_claimed, self.next_id) = (true, self.next_id.wrapping_add(1 << 32));
                self.set(EpochState::Claiming(epoch), events);
                if let Ok(update) = links.roster().sign_epoch(identity, epoch) {
                    // If it is refused, the roster does not show it, and it is made again.
                    let _ = links.submit_update(now, &update);
                }
            }
        }
    }
}

impl EpochState {
    /// Whether the store takes itself for its office's latest.
    pub fn is_held(self) -> bool {
        matches!(self, Self::First | Self::Holding(_))
    }
}
