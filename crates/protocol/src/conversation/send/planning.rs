//! Finds how long the next train is, and the checked ledger that it travels under.

use super::boarding::Seat;
use super::queue::Queue;
use crate::Time;
use crate::conversation::context::{Context, Event, LinkHint};
use crate::conversation::peer_links::{Basis, PeerLinks};
use crate::conversation::routes::Routes;
use crate::job::Patch;
use crate::pacer::{bytes_in, time_to_send};
use crate::store::{Keying, Message};
use crate::wire::Manifest;
use splitmesh_flow::{Ahead, Checked, End, Ledger, Planner, Request, Slot, wire_bytes};
use splitmesh_sharing::{Envelope, Shape, SharingKind, Train, payload_len, signed_payload_len};
use std::borrow::Cow;

/// The first so many of the messages that could board, and how they travel.
pub(super) struct Plan {
    pub train: Train,
    pub checked: Checked,
    /// How many of its first shares are to begin with stock.
    pub stocked: usize,
}

impl Plan {
    pub fn share_bytes(&self) -> usize {
        usize::from(self.train.shape().n) * self.train.width()
    }
}

/// The boxes keep a quiet conversation small.
#[derive(Default, PartialEq, Eq)]
enum State {
    #[default]
    Ready,
    /// With the versions of the links and roster that had no plan.
    NoPlan(Box<[u64; 3]>),
    /// The first links are still being made.
    NotReady { until: Box<Time> },
    /// The next message's plan is wasteful, and it waits for a better one until then.
    AwaitingLinks { until: Time },
}

#[derive(Default)]
pub(super) struct Planning {
    state: State,
    /// When mail began to wait for the links that are missing. Small mail that passes meanwhile does not change it.
    waits_since: Option<Box<Time>>,
    /// Slots that seem live and have lost shares, in order, and until when plans do without them if they can.
    shunned: Option<Box<(Vec<Slot>, Time)>>,
}

pub(super) fn payload(message: &Message) -> usize {
    signed_payload_len(&message.content.envelope, message.content.body.len())
}

/// The most payload in one train, at a path's rate.
pub(super) fn train_limit(cx: &Context, kbit_s: u32) -> usize {
    bytes_in(cx.tuning.horizon, kbit_s).min(cx.tuning.train_bytes)
}

/// A train's messages wait for its end, and all behind it wait for its headers. For a backlog of B bytes and headers
/// of H, trains of √(2HB) make the sum of those waits least. Trains under half the limit would cost
/// more in bytes than they save in time, and so would those that a fast link sends within `key_lead`.
fn best_train_len(cx: &Context, backlog: usize, kbit_s: u32) -> usize {
    let headers = wire_bytes(0) * cx.links.ends().len().min(u8::MAX.into());
    let (best, longest) = (backlog.saturating_mul(2 * headers).isqrt(), train_limit(cx, kbit_s));
    best.max(longest / 2).max(bytes_in(cx.tuning.key_lead(), kbit_s)).min(longest)
}

/// As many of `shapes` as can travel together.
fn longest_train(shapes: impl Iterator<Item = Shape>) -> Option<Train> {
    let mut width = 0;
    let fits = |shape: &Shape| {
        let is_first = width == 0;
        width += shape.share_len as usize;
        is_first || width <= Train::widest(shape)
    };
    Train::new(shapes.take(Manifest::MAX_MESSAGES).take_while(fits).collect()).ok()
}

/// For messages that were keyed before, under one ledger. `None` if that cannot carry them under the present rules,
/// or to this recipient.
pub(super) fn stored_plan(cx: &Context, theirs: &PeerLinks, seats: &[Seat]) -> Option<Plan> {
    let keyings = seats.iter().map_while(|(_, message)| message.keying.as_ref());
    let Keying { ledger, shape, .. } = keyings.clone().next()?;
    let train = longest_train(keyings.map(|keying| keying.shape));
    let train = train.filter(|_| (ledger.n(), ledger.z(), ledger.k()) == (shape.n, shape.z, shape.k))?;
    let checked =
        (**ledger).clone().check(cx.links.roster().rules()).ok().filter(|_| theirs.allows(cx, shape.kind()))?;
    Some(Plan { train, checked, stocked: 0 })
}

/// Whether the shortest message could go now.
pub(super) fn has_safe_plan(cx: &mut Context, theirs: &PeerLinks, kbit_s: Option<u32>) -> bool {
    let load = (payload_len(&Envelope::default(), 0), kbit_s);
    let plan = |planner: &mut Planner, request: &Request, loss| Some((planner.plan_for_loss(request, loss).ok()?, ()));
    find_ledger(cx, theirs, load, (&[], 0), plan).or_else(|| ask_for_links(cx, theirs)).is_some()
}

/// The narrowest plan has the fewest key shares, so every message can spend all the rows of a stock that is cut to it.
pub(super) fn ledger_for_stock(
    cx: &mut Context,
    theirs: &PeerLinks,
    kbit_s: Option<u32>,
    seed: u64,
) -> Option<Checked> {
    let load = (payload_len(&Envelope::default(), 0), kbit_s);
    let plan =
        |planner: &mut Planner, request: &Request, _| Some((planner.plan(request).ok()?.for_stock(request)?, ()));
    find_ledger(cx, theirs, load, (&[], seed), plan).map(|(checked, ())| checked)
}

/// A checked ledger for so much payload, on the links that both offices are known to have. `propose` is also given the
/// path's loss.
fn find_ledger<T>(
    cx: &mut Context,
    theirs: &PeerLinks,
    (payload_len, kbit_s): (usize, Option<u32>),
    (shunned, seed): (&[Slot], u64),
    propose: impl Fn(&mut Planner, &Request, f64) -> Option<(Ledger, T)>,
) -> Option<(Checked, T)> {
    let (links, on_card) = (cx.links, theirs.basis == Basis::Card);
    let reported = Routes::new(cx, &theirs.report).their_ends();
    // The peer may not have noticed yet what this office has. Both lists are by slot, and a live link needs no look-up.
    let mut live = links.ends().iter().map(|end| end.slot.rank()).peekable();
    let is_trusted = |end: &End| {
        while live.next_if(|live| *live < end.slot.rank()).is_some() {}
        live.peek() == Some(&end.slot.rank()) || !links.is_known_dead(end.slot) && links.has_operator(end.slot.operator)
    };
    let mut sure = reported.clone();
    sure.retain(is_trusted);
    if on_card && links.sees_scattered_outage() && !sure.iter().all(|end| links.is_live(end.slot)) {
        return None;
    }
    let choices = match links.lost_operators().count() {
        _ if on_card || sure.len() == reported.len() => vec![&sure],
        0..=2 => vec![&sure, &reported],
        _ => vec![&reported],
    };
    let (rules, sender) = (links.roster().rules(), &*without(links.ends(), shunned));
    let loss = [links.report(), &theirs.report].map(|it| f64::from(it.loss_per_mille.unwrap_or(0)) / 1e3).iter().sum();
    let plan = |recipient: &Vec<End>| {
        let recipient = &*without(recipient, shunned);
        propose(cx.planner, &Request { rules, sender, recipient, payload_len, kbit_s, seed }, loss)
    };
    let (ledger, more) = choices.into_iter().find_map(plan)?;
    // A card is not reissued for the loss of one operator, so a plan on a card must survive that.
    let checked = ledger.check(rules).ok().filter(|it| !on_card || it.ledger().survives_any_operator(rules))?;
    Some((checked, more))
}

/// Mail has no plan, which more links may mend.
fn ask_for_links<T>(cx: &mut Context, theirs: &PeerLinks) -> Option<T> {
    if theirs.basis != Basis::Card {
        cx.emit(Event::Links(LinkHint::NeedMore));
    }
    None
}

fn without<'a>(ends: &'a [End], shunned: &[Slot]) -> Cow<'a, [End]> {
    if shunned.is_empty() {
        return ends.into();
    }
    ends.iter().filter(|end| shunned.binary_search(&end.slot).is_err()).copied().collect()
}

impl Planning {
    pub fn shun(&mut self, cx: &Context, mut slots: Vec<Slot>) {
        slots.extend(self.shunned.take().into_iter().flat_map(|shunned| shunned.0));
        slots.sort_unstable();
        slots.dedup();
        self.shunned = Some(Box::new((slots, cx.now + cx.tuning.path_memory)));
    }

    /// The fault may have been the recipient's, so no slot is shunned at the price of a wasteful plan.
    fn find_plan(
        &mut self,
        cx: &mut Context,
        theirs: &PeerLinks,
        (lens, kbit_s): (&[usize], Option<u32>),
        (ahead, seed): (&Ahead, u64),
    ) -> Option<Plan> {
        let (load, may_be_short) = ((lens.iter().sum(), kbit_s), theirs.kind(cx) == SharingKind::Short);
        let propose = |planner: &mut Planner, request: &Request, loss| {
            let short = may_be_short.then(|| planner.plan_short(request, loss, lens.len())).flatten();
            short.map(|ledger| (ledger, (SharingKind::Short, 0))).or_else(|| {
                let (ledger, stocked) = planner.plan_with_stock(request, loss, ahead)?;
                Some((ledger, (SharingKind::Full, stocked)))
            })
        };
        let plan_without = |cx: &mut Context, shunned: &[Slot]| {
            let (checked, (kind, stocked)) = find_ledger(cx, theirs, load, (shunned, seed), propose)?;
            let counts = [Ledger::n, Ledger::z, Ledger::k].map(|count| count(checked.ledger()));
            let train = longest_train(lens.iter().map_while(|len| Shape::of_kind(kind, counts, *len).ok()))?;
            Some(Plan { train, checked, stocked })
        };
        let shunned = self.shunned.as_deref().filter(|(_, until)| cx.now < *until);
        let wary = shunned.and_then(|(slots, _)| plan_without(cx, slots)).filter(|plan| {
            let copies = usize::from(plan.checked.ledger().first_wave()) / plan.train.shape().payload_fragments();
            load.0 <= cx.tuning.small_message || copies < cx.tuning.wasteful_copies
        });
        wary.or_else(|| {
            self.shunned = None;
            plan_without(cx, &[]).or_else(|| ask_for_links(cx, theirs))
        })
    }

    pub fn has_no_plan(&self) -> bool {
        matches!(self.state, State::NoPlan(_))
    }

    /// It should be tried again when the links change.
    pub fn awaits_links(&self) -> bool {
        self.state != State::Ready
    }

    /// A smaller message than the last might go at once.
    pub fn awaits_leaner_plan(&self) -> bool {
        matches!(self.state, State::AwaitingLinks { .. })
    }

    pub fn is_futile(&self, cx: &Context, theirs: &PeerLinks) -> bool {
        matches!(&self.state, State::NoPlan(versions) if **versions == theirs.versions(cx.links))
    }

    pub fn retry_at(&self) -> Time {
        match &self.state {
            State::NotReady { until } => **until,
            State::AwaitingLinks { until } => *until,
            _ => Time::MAX,
        }
    }

    /// For messages that need a new key.
    pub fn plan(
        &mut self,
        cx: &mut Context,
        theirs: &PeerLinks,
        (queues, seats): (&[Queue], &[Seat]),
        kbit_s: Option<u32>,
        (ahead, seed): (&Ahead, u64),
    ) -> Option<Plan> {
        let (&(lead, first), rate) = (seats.first()?, kbit_s.unwrap_or(cx.tuning.nominal_kbit_s));
        let backlogs = seats.chunk_by(|a, b| a.0 == b.0).map(|run| queues[run[0].0].backlog_bytes());
        let limit = best_train_len(cx, backlogs.fold(0, usize::saturating_add), rate);
        let mut total = 0;
        let joins = |len: &usize| {
            let joins = total == 0 || total + len <= limit;
            total += if joins { *len } else { 0 };
            joins
        };
        let (keying, patch) = (queues[lead].next_keying(first), queues[lead].patch_for(first));
        let len_of = |(_, message): &Seat| patch.map_or_else(|| payload(message), Patch::payload_len);
        let lens: Vec<usize> = seats.iter().map(len_of).take_while(joins).collect();
        if !cx.links.is_ready_for(total, &theirs.report) {
            self.waits_since.get_or_insert_with(|| cx.now.into());
            self.state = State::NotReady { until: (cx.now + cx.tuning.retry_pause).into() };
            return None;
        }
        // Each byte holds up the mail for all others too, so a bulletin takes leaner plans than a lone message.
        let others = cx.room.recipients.saturating_sub(1).max(1) as u32;
        let kbit_s = kbit_s.into_iter().chain(cx.links.uplink().kbit_s().map(|kbit_s| kbit_s / others)).min();
        let Some(plan) = self.find_plan(cx, theirs, (&lens, kbit_s), (ahead, seed)) else {
            self.state = State::NoPlan(theirs.versions(cx.links).into());
            return None;
        };
        // A ledger is final, and links that are lost are usually on their way back. So a wasteful plan waits for them,
        // for as long as it would take to send.
        let shape = plan.train.shape();
        let (copies, reports) = (usize::from(shape.n) / shape.payload_fragments(), [cx.links.report(), &theirs.report]);
        let is_short = reports.iter().any(|report| report.is_short);
        // Shares are made whole, so one that would take most of the office's memory waits for as long as any may.
        let is_too_large = copies > 2 && plan.share_bytes() > cx.room.most_for_shares;
        // Lost links are not made again in the time that a short message takes.
        let is_slow = time_to_send(plan.share_bytes(), rate) > cx.tuning.heartbeat;
        let lacks_links = is_short || reports.iter().any(|report| report.is_partial);
        let is_wasteful = copies >= cx.tuning.wasteful_copies && is_slow && is_short && cx.links.is_settled()
            || is_too_large && lacks_links;
        let since = self.waits_since.as_deref().copied().unwrap_or(cx.now);
        self.waits_since =
            if is_wasteful { Some(since.into()) } else { self.waits_since.take().filter(|_| lacks_links) };
        // A rescue has waited for them already.
        let longest = if keying > Some(0) { cx.tuning.rescue_pauses[1] } else { Time::MAX };
        let worth = if is_too_large { Time::MAX } else { time_to_send(plan.share_bytes(), rate).min(longest) };
        let until = since + worth.min(cx.tuning.longest_wait_for_links());
        self.state = if is_wasteful { State::AwaitingLinks { until } } else { State::Ready };
        (!is_wasteful || cx.now >= until).then_some(plan)
    }
}
