//! Gets messages ready to fly: plans them, splits them, and waits until their ledgers are durable.

use super::flight::{Flight, Plan, Stage, Wave};
use super::{ALLOWANCE, Outbound};
use crate::office::bundle::Bundle;
use crate::office::driver::{Content, Corrupt, Keying, Reason, Task, Write};
use crate::office::job::{Input, Ticket};
use crate::office::pipe::time_to_send;
use crate::office::routes::Routes;
use crate::office::shared::{MAX_CHARGE, Shared, charge};
use crate::office::view::{Basis, View};
use crate::{MessageId, Time, Warning};
use splitmesh_flow::{End, Request};
use splitmesh_sharing::{Error, Key, Shape, Shares};
use std::collections::btree_map::Entry;

const MAX_FLIGHTS: usize = 256;
/// Messages are keyed only this far ahead of the uplink, so that their plans are fresh and they can still be cancelled.
const KEY_AHEAD: Time = Time::from_millis(50);
/// With `keys_late`: enough to cover a read, a split and a sync.
const KEY_JUST_AHEAD: Time = Time::from_millis(10);
/// A message gives way to smaller ones that come up to this many times its own sending time later.
const PATIENCE: u32 = 4;
/// Orders the queue of an uplink whose rate is not known.
const NOMINAL_KBIT_S: u32 = 100_000;
const RANDOMNESS_RETRY: Time = Time::from_secs(1);

impl Outbound {
    fn kbit_s(&self, shared: &Shared) -> Option<u32> {
        [shared.uplink.kbit_s, self.downlink.kbit_s].into_iter().flatten().min()
    }

    pub(super) fn launch(&mut self, now: Time, shared: &mut Shared, view: &View) {
        let may_launch = now >= self.launch_after && (self.accounted || self.backlog.is_all_new(shared.run));
        let mut unsent: usize = self.flights.values().map(Flight::unsent_bytes).sum();
        let rate = self.kbit_s(shared);
        let (bytes, time) = if shared.config.keys_late { (0, KEY_JUST_AHEAD) } else { (ALLOWANCE, KEY_AHEAD) };
        let is_far_ahead = |unsent| unsent > bytes && rate.is_some_and(|rate| time_to_send(unsent, rate) > time);
        while let Some((id, message)) = self.backlog.next_to_launch(shared.id) {
            let no_plan = !message.keyed && self.no_plan == Some(view.versions(shared));
            if !may_launch
                || no_plan
                || view.basis == Basis::Guess
                || self.flights.len() >= MAX_FLIGHTS
                || is_far_ahead(unsent)
            {
                break;
            }
            let (bundle, payload_len) = self.backlog.bundle_from(id, message, shared.config.bundle_bytes);
            let estimate = (payload_len as usize * self.expansion_percent / 100).min(MAX_CHARGE);
            let Some(memory) = shared.sending.request(self.to, estimate) else { return };
            let plan = (!message.keyed).then(|| self.plan(now, shared, view, payload_len));
            self.no_plan = matches!(plan, Some(None)).then(|| view.versions(shared));
            if self.no_plan.is_some() {
                shared.sending.release(memory);
                break;
            }
            let urgency = now + time_to_send(estimate, shared.uplink.kbit_s.unwrap_or(NOMINAL_KBIT_S)) * PATIENCE;
            let stage = Stage::Loading(plan.flatten());
            self.flights.insert(
                message.order,
                Flight {
                    bundle,
                    payload_len,
                    keyed: message.keyed,
                    stage,
                    memory,
                    charge: estimate,
                    granted: false,
                    urgency,
                },
            );
            self.backlog.mark_launched(bundle.last);
            self.note_progress(now);
            unsent += estimate;
            let at_hand = |id| self.at_hand.iter().find(|(accepted, _)| *accepted == id).map(|at| at.1.clone());
            match bundle.ids().map(at_hand).collect() {
                Some(contents) => self.on_loaded(shared, bundle.last, Ok((Bundle::pack(contents), None))),
                None => self.load(shared, bundle),
            }
        }
        shared.sending.withdraw(self.to);
    }

    /// One load at a time for a message, or an answer from before its keying could pass for a later one.
    fn load(&mut self, shared: &mut Shared, bundle: Bundle) {
        if let Entry::Vacant(entry) = self.loading.entry(bundle.last) {
            entry.insert(bundle);
            shared.tasks.push_back(if bundle.members == 1 {
                Task::Load(bundle.last)
            } else {
                Task::LoadBundle(bundle)
            });
        }
    }

    pub(super) fn plan(&self, now: Time, shared: &mut Shared, view: &View, payload_len: u32) -> Option<Plan> {
        let theirs = Routes { reach: &shared.reach, theirs: &view.report }.their_ends();
        // The peer may not have noticed yet what this office has.
        let trusted = |end: &End| !shared.reach.is_known_dead(end.slot) && shared.reach.has_operator(end.slot.operator);
        let sure: Vec<End> = theirs.iter().copied().filter(trusted).collect();
        let on_card = view.basis == Basis::Card;
        let choices = match shared.reach.lost_operators().count() {
            _ if on_card || sure.len() == theirs.len() => vec![&sure],
            0..=2 => vec![&sure, &theirs],
            _ => vec![&theirs],
        };
        let (rules, sender) = (shared.links.roster().rules(), shared.reach.ends());
        let (payload_len, kbit_s, seed) = (payload_len as usize, self.kbit_s(shared), shared.rng.u64(..));
        let ledger = choices.into_iter().find_map(|recipient| {
            shared.planner.plan(&Request { rules, sender, recipient, payload_len, kbit_s, seed }).ok()
        });
        // A card is not reissued for the loss of one operator, so a plan on a card must survive that.
        let plan = ledger.filter(|ledger| !on_card || ledger.survives_any_operator(rules)).and_then(|ledger| {
            let shape = Shape::new(ledger.n(), ledger.z(), ledger.k(), payload_len).ok()?;
            Some(Plan { checked: ledger.check(rules).ok()?, shape, sharing: shared.run })
        });
        let plan = plan.filter(|plan| charge(&plan.shape) <= MAX_CHARGE);
        if plan.is_none() && !on_card {
            shared.reach.be_eager(now);
        }
        plan
    }

    pub fn on_loaded(
        &mut self,
        shared: &mut Shared,
        id: MessageId,
        loaded: Result<(Content, Option<Keying>), Corrupt>,
    ) {
        let asked_for = self.loading.remove(&id);
        let Some(&mut Flight { stage: Stage::Loading(ref mut new_plan), bundle, keyed, payload_len, .. }) =
            self.flight(id)
        else {
            return;
        };
        if asked_for.is_some_and(|asked_for| asked_for != bundle) {
            return self.load(shared, bundle);
        }
        let rules = shared.links.roster().rules();
        let (content, plan, key) = match (loaded, new_plan.take()) {
            (Ok((content, Some(Keying { sharing, shape, ledger, key, members }))), _) => {
                if (ledger.n(), ledger.z(), ledger.k(), members) != (shape.n, shape.z, shape.k, bundle.members) {
                    return self.give_up_as_damaged(shared, id);
                }
                let Ok(checked) = ledger.check(rules) else {
                    return self.give_up_flight(shared, id, Reason::PolicyTightened);
                };
                (content, Plan { checked, shape, sharing }, Some(key))
            }
            (Ok((content, None)), Some(plan)) if !keyed => (content, plan, None),
            _ if !keyed && bundle.members > 1 => {
                self.backlog.break_up(bundle);
                return self.ground(shared);
            }
            _ => return self.give_up_as_damaged(shared, id),
        };
        let Some(flight) = self.flights.values_mut().find(|flight| flight.bundle == bundle) else { return };
        let bytes = usize::from(plan.shape.n) * plan.shape.share_len as usize;
        shared.sending.resize(&mut flight.memory, bytes);
        self.expansion_percent = (100 * bytes / payload_len.max(1) as usize).max(100);
        flight.charge = charge(&plan.shape);
        let is_new = key.is_none();
        let ticket = shared.start_job(id, plan.shape, Input::Split(content, key));
        flight.stage = Stage::Splitting { ticket, plan, is_new };
    }

    fn give_up_as_damaged(&mut self, shared: &mut Shared, id: MessageId) {
        shared.links.warn(Warning::Damaged(id));
        self.give_up_flight(shared, id, Reason::Corrupt);
    }

    pub fn on_split(&mut self, now: Time, shared: &mut Shared, ticket: Ticket, split: Result<(Key, Shares), Error>) {
        let id = ticket.id;
        let Some(flight) = self.flights.values_mut().find(|flight| flight.bundle.last == id) else {
            return;
        };
        let (plan, is_new) = match std::mem::replace(&mut flight.stage, Stage::Loading(None)) {
            Stage::Splitting { ticket: number, plan, is_new } if number == ticket.number => (plan, is_new),
            other => return flight.stage = other,
        };
        let (key, shares) = match split {
            Ok(split) => split,
            Err(error @ Error::Entropy { .. }) => {
                shared.links.warn_sparingly(now, Warning::KeyingFailed(id, error.to_string()));
                self.launch_after = now + RANDOMNESS_RETRY;
                return self.ground(shared);
            }
            Err(_) => return self.give_up_as_damaged(shared, id),
        };
        let mut wave = Wave::new(flight.bundle, &plan, shares);
        if is_new {
            let ledger = plan.checked.ledger().clone();
            let exposure = ledger.exposure(shared.links.roster().rules());
            let keying =
                Keying { sharing: plan.sharing, shape: plan.shape, ledger, key, members: flight.bundle.members };
            self.last_key_write = shared.write(Write::Key { id, keying, exposure });
            flight.bundle.ids().for_each(|id| self.backlog.mark_keyed(id));
            self.backlog.keep_bundle(flight.bundle, flight.payload_len);
            flight.keyed = true;
            shared.counters.messages_keyed += u64::from(flight.bundle.members);
        } else if self.grounded_since.is_some() || self.begun.contains(&(id.run, id.seq)) {
            wave.await_account(now, self.grounded_since.unwrap_or(0));
        }
        flight.stage = Stage::Syncing(plan.checked.written_as(self.last_key_write), wave);
    }

    /// Returns whether any flight is still waiting for the disk.
    pub(super) fn take_permits(&mut self, shared: &Shared) -> bool {
        let mut waiting = false;
        for flight in self.flights.values_mut().filter(|flight| matches!(flight.stage, Stage::Syncing(..))) {
            if let Stage::Syncing(unsynced, wave) = std::mem::replace(&mut flight.stage, Stage::Loading(None)) {
                flight.stage = match unsynced.synced(shared.writes_durable) {
                    Ok(permit) => Stage::Flying(permit, wave),
                    Err(unsynced) => Stage::Syncing(unsynced, wave),
                };
            }
            waiting |= flight.wave().is_none();
        }
        waiting
    }
}
