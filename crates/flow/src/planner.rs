//! From two offices' links to a ledger.

use crate::classes::Classes;
use crate::program::{Flow, Program};
use crate::routes::{Route, Routes};
use crate::width::{Spread, Width};
use crate::{Ahead, Lane, Ledger, NoPlan, Prices, Request, width};
use std::collections::BTreeMap;

/// The cache is emptied when its programs have this many classes in all, which is about 300 KB.
const CACHED_CLASSES: usize = 16_384;

/// Plans messages, and remembers the programs that it has solved. What it remembers never changes a plan.
#[derive(Debug, Default)]
pub struct Planner {
    prices: Prices,
    solved: BTreeMap<Program, Flow>,
    cached_classes: usize,
    solves: u64,
}

impl Planner {
    pub fn with_prices(prices: Prices) -> Self {
        Self { prices, ..Self::default() }
    }

    /// Finds a plan whenever the two offices' links hold a safe one with one share a slot.
    pub fn plan(&mut self, request: &Request) -> Result<Ledger, NoPlan> {
        self.plan_for_loss(request, 0.0)
    }

    /// The same, with slack for the shares that TCP will have to resend on a path that loses this part of its packets.
    pub fn plan_for_loss(&mut self, request: &Request, loss: f64) -> Result<Ledger, NoPlan> {
        let plan = self.plan_with_stock(request, loss, &Ahead::default());
        plan.map(|(ledger, _)| ledger).ok_or_else(|| NoPlan::new(request.rules.policy, &Routes::between(request)))
    }

    /// The same, with how many of the first shares are to begin with stock. Their lanes are in the stock's order.
    pub fn plan_with_stock(&mut self, request: &Request, loss: f64, ahead: &Ahead) -> Option<(Ledger, usize)> {
        let (policy, prices) = (request.rules.policy.enforced(), self.prices);
        let priced = |stocked: &[Lane]| {
            let routes = Routes::with_stock(request, stocked);
            Some((width::choose(request, policy, prices, (loss, Spread::Full), (&routes, ahead.columns))?, routes))
        };
        let stocked = (!ahead.lanes.is_empty()).then(|| priced(&ahead.lanes)).flatten();
        // Stock that runs out ties the rest of its shares to far lanes, which a plan without it may beat.
        let is_ample = stocked.as_ref().is_some_and(|(width, _)| width.unstocked_len == 0 && width.cost.0 == 0);
        let fresh = if is_ample { None } else { priced(&[]) };
        let stocked = stocked.filter(|(width, _)| fresh.as_ref().is_none_or(|(fresh, _)| width.cost < fresh.cost));
        stocked
            .and_then(|it| self.fill(request, it, ahead))
            .or_else(|| self.fill(request, fresh.or_else(|| priced(&[]))?, ahead))
    }

    /// For a train of so many messages in short shares. `None` also if a safe plan needs more shares than those can have.
    pub fn plan_short(&mut self, request: &Request, loss: f64, messages: usize) -> Option<Ledger> {
        let (policy, routes) = (request.rules.policy.enforced(), Routes::between(request));
        let width = width::choose(request, policy, self.prices, (loss, Spread::Short { messages }), (&routes, 0))?;
        self.fill(request, (width, routes), &Ahead::default()).map(|(ledger, _)| ledger)
    }

    /// How many plans were not in the cache.
    pub fn solves(&self) -> u64 {
        self.solves
    }

    fn fill(&mut self, request: &Request, (width, routes): (Width, Routes), ahead: &Ahead) -> Option<(Ledger, usize)> {
        let policy = request.rules.policy.enforced();
        let classes = Classes::new(routes, &width, request.seed);
        let flow = self.solve(&classes.program)?;

        let z = flow.cap + policy.coalition_relays();
        let k = width::fragments(policy, width.first_wave, flow.cap, width.margin.slack)?;
        let mut fresh = classes.draw(flow, request.seed);
        let mut lanes: Vec<Lane> = fresh.extract_if(.., |route| route.is_stocked).map(|route| route.lane).collect();
        lanes.sort_by_cached_key(|lane| ahead.lanes.iter().position(|it| it == lane));
        let stocked = lanes.len();
        lanes.extend(in_sending_order(&fresh, width.first_wave - stocked, request.seed)?);
        let slots_of = |operator| request.rules.slots(operator);
        Some((Ledger::propose(z as u16, k as u16, width.first_wave as u16, lanes, slots_of), stocked))
    }

    fn solve(&mut self, program: &Program) -> Option<&Flow> {
        if !self.solved.contains_key(program) {
            if self.cached_classes >= CACHED_CLASSES {
                self.solved.clear();
                self.cached_classes = 0;
            }
            self.solves += 1;
            self.solved.insert(program.clone(), program.solve()?);
            self.cached_classes += program.classes.len();
        }
        self.solved.get(program)
    }
}

/// The nearest lanes, slowest first, so that the last share to leave has the shortest way. Then the rest, nearest first.
fn in_sending_order(routes: &[Route], first_wave: usize, seed: u64) -> Option<Vec<Lane>> {
    // Ties are broken at random, which leaves weak relays in the reserve. Positive floats sort as their bits do.
    let key = |(route, place): (&Route, u16)| {
        u64::from(route.delay_ms) << 44 | u64::from(route.weighted_draw(seed).to_bits() >> 4) << 16 | u64::from(place)
    };
    let mut order: Vec<u64> = routes.iter().zip(0..=u16::MAX).map(key).collect();
    order.sort_unstable();
    order.get_mut(..first_wave)?.reverse();
    Some(order.into_iter().map(|key| routes[usize::from(key as u16)].lane).collect())
}
