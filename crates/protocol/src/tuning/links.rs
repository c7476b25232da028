use crate::Time;

const fn ms(count: u64) -> Time {
    Time::from_millis(count)
}

const fn seconds(count: u64) -> Time {
    Time::from_secs(count)
}

/// An office's link manager.
#[derive(Clone, Debug)]
pub struct LinkTuning {
    /// How much a pacer hands over ahead of its link. More means fewer wake-ups, and a longer wait for urgent frames.
    pub pace_ahead: Time,
    /// A calm office works its list of live links out again no more often than this, since links come and go in bunches.
    pub refresh_pause: Time,
    pub rates: RateTuning,
    pub dialling: DialTuning,
    pub start: StartTuning,
    pub liveness: LivenessTuning,
    pub spares: SpareTuning,
    /// Between rounds of pings while the relays show another roster.
    pub confirmation: Backoff,
    /// How often the office checks that its card is true, and how long an operator is unreachable before it is listed.
    pub card_check: Time,
    /// The least time between cards that only bring good news, since every card goes to every office.
    pub card_pause: Time,
}

impl Default for LinkTuning {
    fn default() -> Self {
        Self {
            pace_ahead: ms(16),
            refresh_pause: ms(100),
            rates: RateTuning::default(),
            dialling: DialTuning::default(),
            start: StartTuning::default(),
            liveness: LivenessTuning::default(),
            spares: SpareTuning::default(),
            confirmation: Backoff { shortest: ms(250), percent: 100, longest: seconds(60) },
            card_check: seconds(15),
            card_pause: seconds(600),
        }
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

    pub(crate) fn at_most(self, longest: Time) -> Self {
        Self { longest: self.longest.min(longest), ..self }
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
    /// A ping follows this much sending time: while the rate is doubling, otherwise, and while it is the declared one.
    pub searching_interval: Time,
    pub tracking_interval: Time,
    pub declared_interval: Time,
    /// The fewest bytes between such pings, which holds their cost to about 2%.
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
    /// What the downlink carries is measured over at least this much.
    pub meter_bytes: u64,
    pub meter_time: Time,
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
            searching_interval: ms(4),
            tracking_interval: ms(30),
            declared_interval: ms(200),
            least_probe_bytes: 4096,
            short_queue: ms(30),
            long_queue: ms(120),
            longest_delay: seconds(1),
            steepest_fall: 4,
            loss_percent: 70,
            in_use_percent: 93,
            meter_bytes: 96 << 10,
            meter_time: ms(300),
        }
    }
}

/// Opening the standing links.
#[derive(Clone, Copy, Debug)]
pub struct DialTuning {
    /// A dial that takes longer has failed for now, unless those that succeed have been as slow.
    pub prompt: Time,
    /// An operator has this many dials under way, and two more for each live link. The first is for an unknown or
    /// thin uplink, and the second the most for a declared fast one.
    pub first_dials: [usize; 2],
    /// Dials run this far ahead of the uplink, which is how long the first message may wait behind them.
    pub ahead: Time,
    /// While shares wait, dials get one part in this many of the uplink.
    pub busy_parts: usize,
    /// With this many slots lost and none live, an operator is tried one slot at a time.
    pub failures_of_lost_operator: usize,
    /// A relay that was live keeps its place for up to this long. Most come back, and a stand-in
    /// costs a handshake. A link that has been silent for this long is always dialled afresh.
    pub grace: Time,
    /// Between dials of one slot that is down.
    pub retry: Backoff,
    /// A link that ends sooner than this has wasted its handshake, which is dear, and waits by `after_waste`.
    pub useful_life: Time,
    pub after_waste: Backoff,
    /// Between scouts: the dials of an operator's doubtful slots, one at a time.
    pub scouting: Backoff,
    /// The most for an office with no live link.
    pub longest_scouting_offline: Time,
    /// Between scouts of an operator that has never answered, and is probably blocked here. The longest also
    /// holds for one that has no live link.
    pub scouting_blocked: Backoff,
    /// The office is eager while it has fewer links than this, and for this long after a message found no plan.
    pub few_links: usize,
    pub eager_for: Time,
    /// The longest pause of an eager office between scouts. A slot waits at most twice that.
    pub eager_pause: Time,
    /// Between rounds of dialling. Each walks every link, so an office that has enough lets the work add up.
    pub shortest_pause: Time,
    pub calm_pause: Time,
    pub idle_pause: Time,
    /// While it lacks no more than one in this many of its links, an office dials one every few seconds.
    pub leisurely_parts: usize,
    /// Between dials in place of silent links, until one works.
    pub revival_pause: Time,
    /// If it is over this soon after it was noticed, TCP resends within as long again, so connections that outlived it are not replaced.
    pub short_cut: Time,
    /// Between dials of an operator's lasting address for a newer roster: with no link, and with too few.
    pub seed_pause_offline: Time,
    pub seed_pause: Time,
}

impl Default for DialTuning {
    fn default() -> Self {
        Self {
            prompt: seconds(3),
            first_dials: [2, 8],
            ahead: ms(500),
            busy_parts: 4,
            failures_of_lost_operator: 4,
            grace: seconds(48),
            retry: Backoff { shortest: ms(250), percent: 12, longest: seconds(60) },
            useful_life: seconds(10),
            after_waste: Backoff { shortest: ms(250), percent: 100, longest: seconds(600) },
            scouting: Backoff { shortest: ms(250), percent: 25, longest: seconds(60) },
            longest_scouting_offline: seconds(8),
            scouting_blocked: Backoff { shortest: ms(400), percent: 100, longest: seconds(20) },
            few_links: 60,
            eager_for: seconds(30),
            eager_pause: seconds(2),
            shortest_pause: ms(20),
            calm_pause: seconds(1),
            idle_pause: seconds(20),
            leisurely_parts: 6,
            revival_pause: ms(700),
            short_cut: seconds(9),
            seed_pause_offline: seconds(10),
            seed_pause: seconds(60),
        }
    }
}

/// When an office that is linking begins to send.
#[derive(Clone, Copy, Debug)]
pub struct StartTuning {
    /// Small mail goes on the first links once linking has taken this long, and there are this many percent of the
    /// fewest that a safe plan needs.
    pub usable_after: Time,
    pub usable_percent: usize,
    /// Larger payloads wait for the rest, since a narrow plan doubles their cost.
    pub small_payload: usize,
    /// An office with most of its links waits this long for one more.
    pub lull: Time,
    /// The longest waits: for a missing operator, and for anything. Silent links get twice the first.
    pub operator_wait: Time,
    pub longest_wait: Time,
}

impl Default for StartTuning {
    fn default() -> Self {
        Self {
            usable_after: ms(1500),
            usable_percent: 175,
            small_payload: 64 << 10,
            lull: ms(500),
            operator_wait: seconds(2),
            longest_wait: seconds(30),
        }
    }
}

/// Finding silent relays, and telling peers of them.
#[derive(Clone, Copy, Debug)]
pub struct LivenessTuning {
    /// One ping, to the next operator in turn. It also compares rosters.
    pub ping_interval: Time,
    /// A pong may take one and a half round trips, and this much more. A link heard from so recently needs no ping.
    pub ping_grace: Time,
    /// If nothing at all is heard for this long after a ping that measures, a link is put in doubt.
    pub probe_wait: Time,
    /// Events this close together are taken to have one cause: losses, late pongs, or word from jammers alone.
    pub memory: Time,
    /// The most that is believed of a pong's lateness, beyond what was allowed for when its ping was sent.
    pub lateness_step: Time,
    /// With no word from anyone for this long after a ping, it is the office that is cut off.
    pub cut_off: Time,
    /// Between pings of every operator for missing shares.
    pub sweep_pause: Time,
    /// Late mail has each link pinged about once in this long, and so has the word of peers.
    pub doubt_pause: Time,
    /// Each site is timed again this long after the office settles.
    pub surveys: [Time; 7],
    /// Between reports of losses, which go to every recent peer. One that can wait goes at about the longest.
    pub announcing: Backoff,
}

impl Default for LivenessTuning {
    fn default() -> Self {
        Self {
            ping_interval: seconds(3),
            ping_grace: ms(200),
            probe_wait: seconds(1),
            memory: seconds(10),
            lateness_step: seconds(2),
            cut_off: seconds(3),
            sweep_pause: seconds(2),
            doubt_pause: seconds(60),
            surveys: [ms(500), seconds(2), seconds(6), seconds(15), seconds(18), seconds(90), seconds(93)],
            announcing: Backoff { shortest: ms(500), percent: 100, longest: seconds(30) },
        }
    }
}

/// Links beyond the standing ones, which are opened for repairs.
#[derive(Clone, Copy, Debug)]
pub struct SpareTuning {
    /// How long a demand for links lasts.
    pub demand_life: Time,
    /// The most slots in one demand. In a demand's life, one peer may ask for twice as many.
    pub most_demanded: usize,
    /// After a demand, silent links are worth a handshake for this long. It is longer than a pause between repairs.
    pub need_life: Time,
    /// An unwanted link leaves the report after the first. It is closed after the second, when peers have stopped using it.
    pub retire_after: Time,
    pub close_after: Time,
    /// An unwanted slot is not tried again, so its failure is believed only for this long.
    pub forget_after: Time,
}

impl Default for SpareTuning {
    fn default() -> Self {
        Self {
            demand_life: seconds(120),
            most_demanded: 64,
            need_life: seconds(12),
            retire_after: seconds(15),
            close_after: seconds(45),
            forget_after: seconds(600),
        }
    }
}
