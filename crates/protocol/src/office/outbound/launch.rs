//! Gets messages ready to fly: plans them, splits them, and waits until their ledgers are durable.

use super::Outbound;
use super::backlog::Message;
use super::flight::{Flight, Plan, Stage, Wave};
use crate::office::driver::{Content, Corrupt, Keying, Reason, Task, Write};
use crate::office::job::{Input, Ticket};
use crate::office::routes::Routes;
use crate::office::shared::{ALLOWANCE, MAX_CHARGE, SURE_GRANT, Shared, charge};
use crate::office::view::{Basis, View};
use crate::pacer::time_to_send;
use crate::{MessageId, Time, Warning};
use splitmesh_flow::{End, Request};
use splitmesh_sharing::{Error, Key, Shape, Shares};

const MAX_FLIGHTS: usize = 256;
/// Messages are keyed only this far ahead of the uplink, so that their plans are fresh and they can still be cancelled.
const KEY_AHEAD: Time = Time::from_millis(50);
/// A message gives way to smaller ones that come up to this many times its own sending time later.
const PATIENCE: u32 = 4;
/// Orders the queue of an uplink whose rate is not known.
const NOMINAL_KBIT_S: u32 = 100_000;
/// Shares' bytes for each hundred of payload, with about 45 links.
const WASTEFUL_PERCENT: usize = 600;
const LONGEST_WAIT_FOR_LINKS: Time = Time::from_secs(30);
const RANDOMNESS_RETRY: Time = Time::from_secs(1);

/// The place in the uplink's queue of `bytes` that are ready now.
pub(super) fn urgency(now: Time, shared: &Shared, bytes: usize) -> Time {
    now + time_to_send(bytes, shared.links.uplink().kbit_s().unwrap_or(NOMINAL_KBIT_S)) * PATIENCE
}

/// The bytes of all its shares, and how many that is for each hundred of payload.
fn expansion(shape: &Shape, payload_len: u32) -> (usize, usize) {
    let bytes = usize::from(shape.n) * shape.share_len as usize;
    (bytes, (100 * bytes).div_ceil(payload_len.max(1) as usize).max(100))
}

impl Outbound {
    pub(super) fn kbit_s(&self, shared: &Shared) -> Option<u32> {
        [shared.links.uplink().kbit_s(), self.downlink.kbit_s].into_iter().flatten().min()
    }

    pub(super) fn launch(&mut self, now: Time, shared: &mut Shared, view: &View) {
        let may_launch = now >= self.launch_after && (self.accounted || self.backlog.is_all_new(shared.run));
        let mut unsent: usize = self.flights.values().map(Flight::unsent_bytes).sum();
        let rate = self.kbit_s(shared);
        let is_far_ahead =
            |unsent| unsent > ALLOWANCE && rate.is_some_and(|rate| time_to_send(unsent, rate) > KEY_AHEAD);
        self.room_needed = None;
        while let Some((id, message)) = self.backlog.next_to_launch(shared.id) {
            let no_plan = !message.keyed && self.no_plan == Some(view.versions(shared));
            if !may_launch
                || no_plan
                || view.basis == Basis::Guess
                || !shared.links.is_ready_for(message.payload_len as usize)
                || self.flights.len() >= MAX_FLIGHTS
                || is_far_ahead(unsent)
            {
                break;
            }
            let estimate = (message.payload_len as usize * self.expansion_percent).div_ceil(100).min(MAX_CHARGE);
            let Some(mut memory) = shared.sending.request(self.to, estimate) else { return };
            let plan = (!message.keyed).then(|| self.plan(now, shared, view, message.payload_len));
            self.no_plan = matches!(plan, Some(None)).then(|| view.versions(shared));
            let awaits_links = matches!(&plan, Some(Some(plan)) if self.awaits_links(now, shared, plan, message));
            self.room_needed = plan.as_ref().and_then(|plan| self.room_to_ask_for(plan.as_ref()?));
            if self.no_plan.is_some() || awaits_links || self.room_needed.is_some() {
                shared.sending.release(memory);
                break;
            }
            if let Some(Some(plan)) = &plan {
                let bytes;
                (bytes, self.expansion_percent) = expansion(&plan.shape, message.payload_len);
                if shared.sending.is_outgrown(&memory, bytes) && estimate < MAX_CHARGE {
                    // It asks again, at its true size.
                    shared.sending.release(memory);
                    continue;
                }
                shared.sending.resize(&mut memory, bytes);
            }
            let estimate = memory.bytes();
            let urgency = urgency(now, shared, estimate);
            let stage = Stage::Loading(plan.flatten());
            self.flights.insert(message.order, Flight { id, stage, memory, charge: estimate, granted: false, urgency });
            self.backlog.mark_launched(id);
            self.note_progress(now);
            unsent += estimate;
            match self.at_hand.iter().position(|(accepted, _)| *accepted == id) {
                Some(at) => {
                    let (_, content) = self.at_hand.swap_remove(at);
                    self.on_loaded(shared, id, Ok((content, None)));
                }
                // One load at a time for a message, or an answer from before its keying could pass for a later one.
                None if self.loading.insert(id) => shared.tasks.push_back(Task::Load(id)),
                None => {}
            }
        }
        shared.sending.withdraw(self.to);
    }

    /// A ledger is final, and links that are few are usually on their way back. So a wasteful plan first asks for the
    /// recipient's links afresh, and waits for as long as it would take to send.
    fn awaits_links(&mut self, now: Time, shared: &Shared, plan: &Plan, message: Message) -> bool {
        let (bytes, percent) = expansion(&plan.shape, message.payload_len);
        let could_be_wider = usize::from(plan.shape.n) < shared.links.fleet().ends().len();
        if percent < WASTEFUL_PERCENT || !could_be_wider {
            self.starved_since = None;
            return false;
        }
        self.backlog.offer_outdated |= self.starved_since.is_none();
        let sending_time = time_to_send(bytes, self.kbit_s(shared).unwrap_or(NOMINAL_KBIT_S));
        self.replan_at = *self.starved_since.get_or_insert(now) + sending_time.min(LONGEST_WAIT_FOR_LINKS);
        now < self.replan_at
    }

    /// The recipient may never have room for a plan this large, so it is asked before the ledger is final.
    fn room_to_ask_for(&self, plan: &Plan) -> Option<usize> {
        Some(charge(&plan.shape)).filter(|charge| *charge > SURE_GRANT.max(self.grant))
    }

    pub(super) fn plan(&self, now: Time, shared: &mut Shared, view: &View, payload_len: u32) -> Option<Plan> {
        let theirs = Routes { reach: &shared.links, theirs: &view.report }.their_ends();
        // The peer may not have noticed yet what this office has.
        let trusted = |end: &End| !shared.links.is_known_dead(end.slot) && shared.links.has_operator(end.slot.operator);
        let sure: Vec<End> = theirs.iter().copied().filter(trusted).collect();
        let on_card = view.basis == Basis::Card;
        let choices = match shared.links.lost_operators().count() {
            _ if on_card || sure.len() == theirs.len() => vec![&sure],
            0..=2 => vec![&sure, &theirs],
            _ => vec![&theirs],
        };
        let (rules, sender) = (shared.links.roster().rules(), shared.links.ends());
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
            shared.links.be_eager(now);
        }
        plan
    }

    pub fn on_loaded(
        &mut self,
        shared: &mut Shared,
        id: MessageId,
        loaded: Result<(Content, Option<Keying>), Corrupt>,
    ) {
        self.loading.remove(&id);
        let Some(Message { order, keyed, payload_len, .. }) = self.backlog.get(id) else { return };
        let Some(Flight { stage: Stage::Loading(new_plan), .. }) = self.flights.get_mut(&order) else { return };
        let rules = shared.links.roster().rules();
        let (content, plan, key) = match (loaded, new_plan.take()) {
            (Ok((content, Some(Keying { sharing, shape, ledger, key }))), _) => {
                if (ledger.n(), ledger.z(), ledger.k()) != (shape.n, shape.z, shape.k) {
                    return self.give_up_as_damaged(shared, id);
                }
                let Ok(checked) = ledger.check(rules) else { return self.give_up(shared, id, Reason::PolicyTightened) };
                (content, Plan { checked, shape, sharing }, Some(key))
            }
            (Ok((content, None)), Some(plan)) if !keyed => (content, plan, None),
            _ => return self.give_up_as_damaged(shared, id),
        };
        let Some(flight) = self.flights.get_mut(&order) else { return };
        let bytes;
        (bytes, self.expansion_percent) = expansion(&plan.shape, payload_len);
        shared.sending.resize(&mut flight.memory, bytes);
        flight.charge = charge(&plan.shape);
        let is_new = key.is_none();
        let ticket = shared.start_job(id, plan.shape, Input::Split(content, key));
        flight.stage = Stage::Splitting { ticket, plan, is_new };
    }

    fn give_up_as_damaged(&mut self, shared: &mut Shared, id: MessageId) {
        shared.links.warn(Warning::Damaged(id));
        self.give_up(shared, id, Reason::Corrupt);
    }

    pub fn on_split(&mut self, now: Time, shared: &mut Shared, ticket: Ticket, split: Result<(Key, Shares), Error>) {
        let id = ticket.id;
        let Some(flight) = self.backlog.get(id).and_then(|message| self.flights.get_mut(&message.order)) else {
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
        let mut wave = Wave::new(id, &plan, shares);
        if is_new {
            let ledger = plan.checked.ledger().clone();
            let exposure = ledger.exposure(shared.links.roster().rules());
            let keying = Keying { sharing: plan.sharing, shape: plan.shape, ledger, key };
            self.last_key_write = shared.write(Write::Key { id, keying, exposure });
            self.backlog.mark_keyed(id);
            shared.counters.messages_keyed += 1;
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
