//! How each gateway has fared, and so which a dial tries first. It does no I/O. A gateway is known by its place in the list.
//!
//! Only dials are judged here. The link manager finds links that have fallen silent, and decides how many dials to spend.

use super::login_pace::LoginPace;
use rustc_hash::FxHashMap;
use splitmesh_protocol::Time;

/// One dial that another gateway won may only have lost a packet, or asked for a relay that this one does not allow yet.
const LOSSES_TO_FAIL: u8 = 3;
/// A tunnel's head start before any has been timed, and its bounds after that.
const FIRST_HEAD_START: Time = Time::from_secs(2);
const HEAD_STARTS: [Time; 2] = [Time::from_millis(500), Time::from_secs(5)];
/// Between checks of a gateway that fails: a quarter of how long it has, within these.
const CHECK_PAUSES: [Time; 2] = [Time::from_secs(2), Time::from_secs(300)];
const MOVE_PAUSE: Time = Time::from_secs(2);
const WARNING_PAUSE: Time = Time::from_secs(60);
/// Relays come and go for ever. To forget them costs only a dial's head start, or one more try at each gateway.
const MOST_TARGETS: usize = 4096;

#[derive(Default)]
pub struct Standings {
    each: Vec<Standing>,
    /// How long a tunnel takes to open, smoothed.
    open_time: Option<Time>,
    /// The addresses that a gateway has been asked for in vain, with the dials since.
    unreached: FxHashMap<String, usize>,
    /// The gateway that each address's last tunnel went through.
    last_ways: FxHashMap<String, usize>,
    next_move: Time,
    /// A link has been closed to move it, and no tunnel has opened since.
    is_moving: bool,
    checks: usize,
}

#[derive(Default)]
struct Standing {
    /// One for each dial that prefers it, and with its target one for each open tunnel.
    seats: Vec<Option<String>>,
    outage: Option<Outage>,
    /// Dials that it has lost, and its last refusal, since it last opened a tunnel.
    losses: u8,
    refusal: Option<String>,
    answered_at: Option<Time>,
    next_warning: Time,
    login: LoginPace,
}

struct Outage {
    why: String,
    since: Time,
    next_check: Time,
}

impl Standings {
    pub fn of(gateways: usize) -> Self {
        Self { each: (0..gateways).map(|_| Standing::default()).collect(), ..Self::default() }
    }

    pub fn seat(&mut self, gateway: usize, target: Option<String>) {
        self.each[gateway].seats.push(target);
    }

    pub fn unseat(&mut self, gateway: usize, target: &Option<String>) {
        let seats = &mut self.each[gateway].seats;
        seats.swap_remove(seats.iter().position(|seat| seat == target).expect("it was seated"));
    }

    /// Its links, and why it fails.
    pub fn report(&self, gateway: usize) -> (usize, Option<String>) {
        let Standing { seats, outage, refusal, .. } = &self.each[gateway];
        let links = seats.iter().flatten().count();
        (links, outage.as_ref().map(|outage| outage.why.clone()).or(refusal.clone().filter(|_| links == 0)))
    }

    pub fn login(&mut self, gateway: usize) -> &mut LoginPace {
        &mut self.each[gateway].login
    }

    /// It fails, and another does not.
    pub fn is_dispensable(&self, gateway: usize) -> bool {
        self.each[gateway].outage.is_some() && self.working().next().is_some()
    }

    fn working(&self) -> impl Iterator<Item = usize> {
        (0..self.each.len()).filter(|gateway| self.each[*gateway].outage.is_none())
    }

    /// For a new dial: the emptiest first, and those that fail last. A link that has ended may have done so with its
    /// gateway, so it tries the others first. For a target that was not reached, they take turns.
    pub fn order(&mut self, target: &str) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.each.len());
        let turn = self.unreached.get_mut(target).map(|dials| std::mem::replace(dials, *dials + 1));
        order.rotate_left(turn.unwrap_or(0) % self.each.len());
        let last_way = self.last_ways.get(target).copied();
        let rank = |gateway: usize| turn.is_none().then(|| (last_way == Some(gateway), self.each[gateway].seats.len()));
        order.sort_by_key(|gateway| (self.each[*gateway].outage.is_some(), rank(*gateway)));
        order
    }

    /// It is probably dead, so a dial asks only the first gateway that answers.
    pub fn was_unreached(&self, target: &str) -> bool {
        self.unreached.contains_key(target)
    }

    /// How long a tunnel has to itself, before the next is begun beside it.
    pub fn head_start(&self) -> Time {
        self.open_time.map_or(FIRST_HEAD_START, |time| (time * 2).clamp(HEAD_STARTS[0], HEAD_STARTS[1]))
    }

    /// The gateway has answered, and is being asked for `target`.
    pub fn on_asked(&mut self, now: Time, gateway: usize, target: &str) {
        self.each[gateway].answered_at = Some(now);
        if self.unreached.len() >= MOST_TARGETS {
            self.unreached.clear();
        }
        self.unreached.entry(target.to_owned()).or_default();
    }

    pub fn has_answered_since(&self, gateway: usize, since: Time) -> bool {
        self.each[gateway].answered_at.is_some_and(|at| at >= since)
    }

    /// Returns whether it was failing.
    pub fn on_open(&mut self, now: Time, gateway: usize, target: &str, took: Time) -> bool {
        // Relays that hold a connection back cannot lengthen it by much.
        let took = took.min(self.head_start());
        self.open_time = Some(self.open_time.map_or(took, |time| (time * 7 + took) / 8));
        self.unreached.remove(target);
        if self.last_ways.len() >= MOST_TARGETS {
            self.last_ways.clear();
        }
        self.last_ways.insert(target.to_owned(), gateway);
        self.is_moving = false;
        let standing = &mut self.each[gateway];
        (standing.losses, standing.refusal) = (0, None);
        standing.login.on_accepted(now, target);
        standing.outage.take().is_some()
    }

    pub fn on_refusal(&mut self, gateway: usize, why: String) {
        self.each[gateway].refusal = Some(why);
    }

    /// Another gateway has opened a tunnel that this one was asked for first. Returns whether it now counts as failing.
    pub fn on_loss(&mut self, gateway: usize) -> bool {
        let standing = &mut self.each[gateway];
        standing.losses = standing.losses.saturating_add(1);
        standing.losses >= LOSSES_TO_FAIL
    }

    /// Returns whether it is time to warn of it.
    pub fn on_failure(&mut self, now: Time, gateway: usize, why: String) -> bool {
        let standing = &mut self.each[gateway];
        let new = Outage { why: String::new(), since: now, next_check: now + CHECK_PAUSES[0] };
        standing.outage.get_or_insert(new).why = why;
        let is_due = now >= standing.next_warning;
        standing.next_warning = if is_due { now + WARNING_PAUSE } else { standing.next_warning };
        is_due
    }

    /// When a gateway is next to be checked, or a link to be moved.
    pub fn due(&self) -> Time {
        let checks = self.each.iter().filter_map(|standing| Some(standing.outage.as_ref()?.next_check));
        checks.chain(self.crowded().map(|_| self.next_move)).min().unwrap_or(Time::MAX)
    }

    /// A failing gateway whose turn it is, and an address to ask it for: one that another gateway has a tunnel to. While
    /// there is none, the office's own dials try every gateway.
    pub fn take_check(&mut self, now: Time) -> Option<(usize, String)> {
        let targets = Vec::from_iter(self.working().flat_map(|gateway| self.each[gateway].seats.iter().flatten()));
        let target = targets.get(self.checks % targets.len().max(1)).map(|target| target.to_string());
        self.each.iter_mut().enumerate().find_map(|(gateway, standing)| {
            let outage = standing.outage.as_mut().filter(|outage| now >= outage.next_check)?;
            outage.next_check = now + (now.saturating_sub(outage.since) / 4).clamp(CHECK_PAUSES[0], CHECK_PAUSES[1]);
            self.checks += 1;
            Some((gateway, target.clone()?))
        })
    }

    /// One with over twice another's links, as after an outage of that one. Its own outage would take nearly all.
    fn crowded(&self) -> Option<usize> {
        let load = |gateway: &usize| self.each[*gateway].seats.len();
        let (fullest, emptiest) = (self.working().max_by_key(load)?, self.working().min_by_key(load)?);
        (!self.is_moving && load(&fullest) > 2 * load(&emptiest) + 2).then_some(fullest)
    }

    /// `find` picks a link of the crowded gateway, which the caller closes. No other follows until a tunnel has opened.
    pub fn take_move<T>(&mut self, now: Time, find: impl FnOnce(usize) -> Option<T>) -> Option<T> {
        let gateway = self.crowded().filter(|_| now >= self.next_move)?;
        let link = find(gateway);
        (self.next_move, self.is_moving) = (now + MOVE_PAUSE, link.is_some());
        link
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Time = Time::from_secs(1);

    fn link(standings: &mut Standings, now: Time) -> usize {
        let gateway = standings.order("new:1")[0];
        standings.on_open(now, gateway, "relay:1", SECOND / 10);
        standings.seat(gateway, Some("relay:1".into()));
        gateway
    }

    fn links(standings: &Standings) -> Vec<usize> {
        (0..standings.each.len()).map(|gateway| standings.report(gateway).0).collect()
    }

    #[test]
    fn links_spread_over_those_that_work_and_one_at_a_time_to_one_that_is_back() {
        let mut standings = Standings::of(3);
        standings.on_failure(Time::ZERO, 1, "down".into());
        (0..60).for_each(|_| _ = link(&mut standings, Time::ZERO));
        assert_eq!((links(&standings), standings.order("other:1")), (vec![30, 0, 30], vec![0, 2, 1]));
        assert_eq!(standings.take_move(SECOND, Some), None);

        assert!(standings.on_open(SECOND, 1, "relay:1", SECOND));
        while standings.due() < Time::MAX {
            let now = standings.due();
            let from = standings.take_move(now, Some).unwrap();
            standings.unseat(from, &Some("relay:1".into()));
            assert_eq!(standings.take_move(now + MOVE_PAUSE * 9, Some), None);
            assert_eq!(link(&mut standings, now), 1);
        }
        assert_eq!(links(&standings), [24, 12, 24]);
    }

    #[test]
    fn a_gateway_that_fails_for_a_day_is_checked_ever_more_rarely() {
        let (mut standings, mut checks) = (Standings::of(2), Vec::new());
        standings.on_failure(Time::ZERO, 0, "down".into());
        assert_eq!(standings.take_check(standings.due()), None);
        link(&mut standings, Time::ZERO);
        while standings.due() < SECOND * 86_400 {
            let now = standings.due();
            assert_eq!(standings.take_check(now), Some((0, "relay:1".into())));
            standings.on_failure(now, 0, "down".into());
            checks.push(now.as_secs());
        }
        assert!(checks.starts_with(&[4, 6, 8, 10, 12]) && (288..320).contains(&checks.len()), "{checks:?}");
    }

    #[test]
    fn a_link_is_dialled_again_through_another_gateway_unless_that_fails() {
        let mut standings = Standings::of(2);
        standings.seat(1, None);
        standings.on_open(SECOND, 0, "relay:1", SECOND);
        assert_eq!(standings.order("relay:1"), [1, 0]);
        standings.on_failure(SECOND, 1, "down".into());
        assert_eq!(standings.order("relay:1"), [0, 1]);
    }

    #[test]
    fn gateways_take_turns_at_a_relay_that_was_not_reached() {
        let mut standings = Standings::of(3);
        standings.on_asked(SECOND, 0, "dead:1");
        assert_eq!([0; 4].map(|_| standings.order("dead:1")[0]), [0, 1, 2, 0]);
        standings.on_open(SECOND, 2, "dead:1", SECOND);
        assert!(!standings.was_unreached("dead:1"));
    }
}
