use crate::{Time, Tuning};
use splitmesh_flow::Policy;

const fn ms(count: u64) -> Time {
    Time::from_millis(count)
}

const fn seconds(count: u64) -> Time {
    Time::from_secs(count)
}

/// An office's link manager. Methods give the values that follow from these.
#[derive(Clone, Copy, Debug)]
pub struct LinkTuning {
    /// How much a pacer hands over ahead of its link. More means fewer wake-ups, and a longer wait for urgent frames.
    pub pace_ahead: Time,
    pub rates: RateTuning,
    pub budget: BudgetTuning,

    // Liveness.
    /// One ping, to the next operator in turn. It also compares rosters.
    pub ping_interval: Time,
    /// A pong may take one and a half round trips, and this much more. A link heard from so recently needs no ping.
    pub ping_grace: Time,
    /// A dial that takes longer has failed for now, and an office that hears nothing for this long after a ping is cut
    /// off. Both grow while relays are late.
    pub timeout: Time,
    /// Events this close together are taken to have one cause: losses, late pongs, a link's start and its end.
    pub memory: Time,
    /// Each site is timed again this long after the office settles.
    pub surveys: [Time; 7],
    /// Between reports of losses, which go to every recent peer. One that can wait goes at about the longest.
    pub announcing: Backoff,

    // Resting.
    /// After this long with no mail, beats take the place of pings.
    pub rest_after: Time,
    /// A beat is dated this much early, and may come this much late. Clocks that drift further only cost a new order.
    pub beat_slack: Time,

    // Dialling.
    /// Between tries of a slot or an operator that is down. Whatever is tried in vain is still tried at the longest.
    pub retry: Backoff,
    /// The longest pause between tries while mail is stuck.
    pub stuck_pause: Time,
    /// Mail counts as stuck for this long after it lacked a plan or a lane. It is longer than a pause between repairs.
    pub need_life: Time,
    /// A link keeps its place for this long after it was last of use. Most come back, and another costs a handshake.
    pub grace: Time,
    /// An operator has this many dials under way, and two more for each live link. The first is for an unknown or
    /// thin uplink, and the second the most for a declared fast one.
    pub first_dials: [usize; 2],
    /// Dials run this far ahead of the uplink, which is how long the first message may wait behind them.
    pub dial_ahead: Time,
    /// Between rounds of dialling. Each walks every link, so an office that has enough lets the work add up.
    pub shortest_pause: Time,
    pub calm_pause: Time,

    // Starting.
    /// Links are few while they are under this many percent of the fewest that a safe plan needs.
    pub usable_percent: usize,
    /// How long linking may hold up small mail, or any mail for the sake of one operator.
    pub linking_wait: Time,
}

impl Default for LinkTuning {
    fn default() -> Self {
        Self {
            pace_ahead: ms(16),
            rates: RateTuning::default(),
            budget: BudgetTuning::default(),

            ping_interval: seconds(3),
            ping_grace: ms(200),
            timeout: seconds(3),
            memory: seconds(10),
            surveys: [ms(500), seconds(2), seconds(6), seconds(15), seconds(18), seconds(90), seconds(93)],
            announcing: Backoff { shortest: ms(500), percent: 100, longest: seconds(30) },

            rest_after: seconds(30),
            beat_slack: ms(500),

            retry: Backoff { shortest: ms(250), percent: 25, longest: seconds(60) },
            stuck_pause: seconds(2),
            need_life: seconds(15),
            grace: seconds(48),
            first_dials: [2, 8],
            dial_ahead: ms(500),
            shortest_pause: ms(20),
            calm_pause: seconds(1),

            usable_percent: 175,
            linking_wait: seconds(2),
        }
    }
}

impl Tuning {
    /// A resting office asks its witnesses again when their word has so little time left.
    pub(crate) fn notice_at_rest(&self) -> Time {
        self.relay.upkeep_pause * 2
    }

    /// How long a relay's turn to beat lasts, and how many turns there are. Enough relays speak before the first one's
    /// word needs renewing, a missed beat is made good before the office counts as cut off, and no link waits for TCP's probe.
    pub(crate) fn turns_at_rest(&self, jammers: usize) -> (Time, usize) {
        let for_all = self.relay.gossip.testimony_life.saturating_sub(self.notice_at_rest() + self.links.timeout);
        let turn = (for_all / (jammers as u32 + 1)).min(self.relay.cut_off() * 7 / 12).max(seconds(1));
        (turn, ((LinkTuning::KEEPALIVE - self.links.timeout).as_millis() / turn.as_millis()) as usize)
    }
}

impl LinkTuning {
    /// TCP probes a link that has been idle for so long. Some address translators forget one after four minutes.
    pub const KEEPALIVE: Time = seconds(220);

    /// What a pong is allowed while relays are `late`. Under strain packets are lost, and TCP's pauses double, so it grows
    /// fast at first: a live link that is given up costs reports, a search and a dial.
    pub(crate) fn allowance(&self, late: Time) -> Time {
        late * 2 + (late.saturating_sub(self.budget.strain / 2) * 12).min(self.timeout)
    }

    /// Between verdicts on pongs that are overdue, and so between the bunches in which links are lost.
    pub(crate) fn check_pause(&self) -> Time {
        self.ping_grace / 2
    }

    /// If nothing at all is heard for this long after a ping that measures, a link is put in doubt.
    pub(crate) fn probe_wait(&self) -> Time {
        self.timeout / 3
    }

    /// After this long an office stops counting on a large outage to end, and makes the best of what is left.
    pub(crate) fn lasting_outage(&self) -> Time {
        self.memory / 2
    }

    /// An operator that has never answered is told by the card after this long, and a link that is unwanted leaves the
    /// report. Peers then have the rest of its grace to stop using it.
    pub(crate) fn notice(&self) -> Time {
        self.grace / 3
    }

    /// With two rounds of first dials failed and no link live, an operator is tried one slot at a time.
    pub(crate) fn failures_of_lost_operator(&self) -> usize {
        self.first_dials[0] * 2
    }

    /// With fewer live links an office is eager for more, and sends nothing yet if it is starting.
    pub(crate) fn few_links(&self, policy: Policy) -> usize {
        (policy.lanes_needed() * self.usable_percent).div_ceil(100)
    }
}

/// A pause that is a share of how long the trouble has lasted. It needs no count of tries, and the end of the trouble
/// is noticed within that share of its length. At 100 percent it doubles with each try.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub shortest: Time,
    pub percent: u32,
    pub longest: Time,
}

impl Backoff {
    pub(crate) fn pause_after(self, lasted: Time) -> Time {
        (lasted.saturating_mul(self.percent) / 100).max(self.shortest).min(self.longest)
    }

    /// For tries that are dear, or unlikely to fare better than the last.
    pub(crate) fn doubling(self) -> Self {
        Self { percent: 100, ..self }
    }

    pub(crate) fn at_most(self, longest: Time) -> Self {
        Self { longest: self.longest.min(longest), ..self }
    }
}

/// The account that pays for what an office sends because of trouble.
#[derive(Clone, Copy, Debug)]
pub struct BudgetTuning {
    /// It holds so many frames for each link, and for at least so many links: enough to search them all and tell peers.
    pub frames_a_link: usize,
    pub fewest_links: usize,
    /// Time alone fills it in this long.
    pub refill: Time,
    /// The traffic that earns one, with its headers.
    pub bytes_for_a_frame: usize,
    /// Relays that are this late are taken to be short of something. A frame then costs five, and never more than the highest.
    pub strain: Time,
    pub highest_price: u32,
    /// The pings for rates that time alone allows, and the traffic that earns one more: before that strain, and under it.
    pub probes: super::Rate,
    pub bytes_for_a_probe: [usize; 2],
}

impl Default for BudgetTuning {
    fn default() -> Self {
        Self {
            frames_a_link: 2,
            fewest_links: 32,
            refill: seconds(60),
            bytes_for_a_frame: 4096,
            strain: ms(100),
            highest_price: 200,
            probes: super::Rate { burst: 32, interval: ms(333) },
            bytes_for_a_probe: [2048, 32_768],
        }
    }
}

impl BudgetTuning {
    pub fn depth_for(&self, links: usize) -> usize {
        self.frames_a_link * links.max(self.fewest_links)
    }
}

/// Measuring the access link.
#[derive(Clone, Copy, Debug)]
pub struct RateTuning {
    /// What a handshake puts on the access link, each way.
    pub handshake_bytes: usize,
    /// A run of handshakes shows the link's limit only if most of its dials lasted as long as this many handshakes take.
    pub handshakes_in_flight: u32,
    /// Handshakes that finish slower than this are taken to fill the link. Above it they give only a lower bound.
    pub thin_kbit_s: u32,
    /// A downlink starts at this many times such a bound, unless that is `fast_kbit_s` or more: then it has no rate.
    pub asymmetry: u32,
    pub fast_kbit_s: u32,
    /// No measurement sets a rate below this.
    pub least_kbit_s: u32,
    /// The fewest bytes between pings that measure, which holds their cost to about 2%.
    pub least_probe_bytes: u64,
    /// A queue of the office's own that is longer than this is congestion: under `fast_kbit_s`, where many modems
    /// hold only 50 ms, and on a faster link or one whose rate is declared.
    pub short_queue: Time,
    pub long_queue: Time,
    /// Sending pauses while a whole round of pings is later than this, which bounds the queue after a sudden fall.
    pub longest_delay: Time,
    /// One fall divides a rate by at most this, so that a wrong one is soon made good.
    pub steepest_fall: u32,
    /// A link that loses packets of most frames is taken to carry this share of the rate.
    pub loss_percent: u32,
    /// With this share of a rate delivered, the link is keeping up with it.
    pub in_use_percent: u32,
    /// Frames that arrive closer together than this do not show that a downlink has slowed. They may be waiting for a
    /// processor, and the window of work bounds their queue either way.
    pub dense_frames_gap: Time,
    /// A rate that fell and is not the limit returns after this long: at first, and where returns keep failing.
    pub comeback: [Time; 2],
}

impl Default for RateTuning {
    fn default() -> Self {
        Self {
            handshake_bytes: 1800,
            handshakes_in_flight: 4,
            thin_kbit_s: 1500,
            asymmetry: 3,
            fast_kbit_s: 50_000,
            least_kbit_s: 16,
            least_probe_bytes: 4096,
            short_queue: ms(30),
            long_queue: ms(120),
            longest_delay: seconds(1),
            steepest_fall: 4,
            loss_percent: 70,
            in_use_percent: 93,
            dense_frames_gap: Time::from_micros(500),
            comeback: [seconds(3), seconds(600)],
        }
    }
}

impl RateTuning {
    /// Traffic is measured over about a round of pings.
    pub(crate) fn meter_time(&self) -> Time {
        self.short_queue * 10
    }
}
