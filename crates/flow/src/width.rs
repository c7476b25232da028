//! How many shares suit a message, how far they may travel, and how much slack and reserve it can afford.
//!
//! More shares are smaller ones, so they save bytes and time on the uplink. But each costs a header and a frame's work,
//! and the nearest lanes run out. Every width is priced by counting lanes, in milliseconds of waiting.

use crate::routes::Routes;
use crate::{MAX_SHARES, Policy, Request};
use splitmesh_sharing::KEY_SHARE_LEN;

/// What a plan's costs are worth, in milliseconds of waiting. They choose among safe plans, and cannot make one unsafe.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Prices {
    /// A kilobyte on the sender's uplink, beyond the time that it takes.
    pub kilobyte: f64,
    /// A millisecond of the slower office link, which other mail may wait for. It makes thin links lean.
    pub link_time: f64,
    /// The whole message's length once more on the uplink. It keeps small messages lean, whose bytes cost little.
    pub copy: f64,
    /// The processor time that one share takes through one relay. A second relay adds half.
    pub frame: f64,
}

impl Default for Prices {
    fn default() -> Self {
        Self { kilobyte: 2.0, link_time: 2.5, copy: 40.0, frame: 1.5 }
    }
}

/// Assumed of an office that does not state its rate.
const UNKNOWN_KBIT_S: u32 = 100_000;

/// More shares than this need the slower code, whose extra work is a frame's for about every so many bytes.
const FAST_CODE_SHARES: usize = 256;
const SLOW_CODE_BYTES_PER_FRAME: f64 = 27_000.0;

/// First-wave shares beyond those that jammers can take.
const SLACK: usize = 2;
/// First-wave shares that should be in time beyond those that decode. The others are there for the worst case.
const LIKELY_LOST: usize = 2;
/// Slack, reserve and narrowness together may add this part to the least share bytes that are safe,
const MOST_ADDED: f64 = 0.15;
/// or this many bytes if that is more.
const BYTES_ALWAYS_AFFORDED: f64 = 131_072.0;

/// Slack for lost packets may take this part of the fragments of message.
const MOST_FOR_LOSS: f64 = 0.15;

/// Header, tag, TLS record and the first TCP/IP segment.
const SHARE_OVERHEAD: usize = 115;
const SEGMENT_OVERHEAD: usize = 52;
const SEGMENT: usize = 1448;

/// About how many bytes one share puts on an office's link.
pub fn wire_bytes(share_len: usize) -> usize {
    SHARE_OVERHEAD + share_len + (SHARE_OVERHEAD - SEGMENT_OVERHEAD + share_len) / SEGMENT * SEGMENT_OVERHEAD
}

/// How a payload is spread over its shares.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spread {
    Full,
    /// Each message of a train has a key of its own.
    Short {
        messages: usize,
    },
}

impl Spread {
    /// The fragments that hold payload. In short shares the key's do too.
    fn fragments(self, policy: Policy, first_wave: usize, cap: usize, slack: usize) -> Option<usize> {
        let k = fragments(policy, first_wave, cap, slack)?;
        Some(if self == Self::Full { k } else { k + cap + policy.coalition_relays() })
    }

    fn share_len(self, payload_len: usize, fragments: usize) -> usize {
        payload_len.div_ceil(fragments) + if let Self::Short { messages } = self { messages * KEY_SHARE_LEN } else { 0 }
    }

    fn most_shares(self) -> usize {
        if self == Self::Full { MAX_SHARES } else { FAST_CODE_SHARES }
    }
}

/// What a plan holds beyond what the policy demands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Margin {
    pub slack: usize,
    /// The reserve is this many shares short of the largest owner's. `None`: there is no reserve.
    pub reserve_short_by: Option<usize>,
}

impl Margin {
    /// From the fullest to none. The second still survives any owner with every jammer at work, the third with none.
    fn all(policy: Policy) -> [Self; 6] {
        let reserves = [Some(0), Some(SLACK), Some(SLACK + usize::from(policy.jammers))];
        let [a, b, c] = reserves.map(|reserve_short_by| Self { slack: SLACK, reserve_short_by });
        let [d, e, f] = [SLACK, 1, 0].map(|slack| Self { slack, reserve_short_by: None });
        [a, b, c, d, e, f]
    }

    fn reserve(self, cap: usize) -> usize {
        self.reserve_short_by.map_or(0, |short| cap.saturating_sub(short))
    }
}

/// A width that the lanes are known to support.
#[derive(Clone, Copy, Debug)]
pub struct Width {
    pub first_wave: usize,
    /// This many of the first wave, besides the stock, are to take no longer than `horizon_ms`.
    pub timely: usize,
    pub horizon_ms: u32,
    /// Shares on any one owner that are enough for this width.
    pub cap: usize,
    /// The least under which all the stock can be spent.
    pub lowest_cap: usize,
    pub margin: Margin,
    /// How many fuller margins it cannot afford, and its price. Less is better.
    pub cost: (usize, f64),
    /// The bytes of a stocked share that are still to be sent.
    pub unstocked_len: usize,
}

/// The lanes whose shares have gone ahead.
#[derive(Clone, Copy, Default)]
struct Stocked {
    lanes: usize,
    columns: usize,
    delay_ms: u32,
    lowest_cap: usize,
}

impl Stocked {
    fn of(routes: &Routes, columns: usize, policy: Policy) -> Self {
        let mut all = Self { columns, ..Self::default() };
        for route in routes.all.iter().filter(|route| route.is_stocked) {
            all.lanes += 1;
            all.delay_ms = all.delay_ms.max(route.delay_ms);
            all.lowest_cap = all.lowest_cap.max(route.level as usize);
        }
        // Only key shares can go ahead.
        Self { lowest_cap: all.lowest_cap.max(all.lanes.saturating_sub(policy.coalition_relays())), ..all }
    }
}

/// The cheapest width with the fullest margin that the message can afford. `None` if no width is safe.
pub fn choose(
    request: &Request,
    policy: Policy,
    prices: Prices,
    (loss, spread): (f64, Spread),
    (routes, stock_columns): (&Routes, usize),
) -> Option<Width> {
    let payload_len = request.payload_len.max(1);
    let least_bytes = least_copies(policy, spread, routes)? * payload_len as f64;
    let two_relay = routes.all.iter().filter(|route| route.lane.second.is_some()).count();
    let ms_per_byte_sent = 8.0 / f64::from(request.kbit_s.unwrap_or(UNKNOWN_KBIT_S).max(1));
    let search = Search {
        policy,
        bands: Bands::of(routes)?,
        stocked: Stocked::of(routes, stock_columns, policy),
        payload_len,
        spread,
        loss,
        most_share_bytes: least_bytes + (least_bytes * MOST_ADDED).max(BYTES_ALWAYS_AFFORDED),
        ms_per_byte_sent,
        ms_per_byte_spent: prices.link_time * ms_per_byte_sent
            + prices.kilobyte / 1000.0
            + prices.copy / payload_len as f64,
        ms_per_frame: prices.frame * (1.0 + 0.5 * two_relay as f64 / routes.all.len() as f64),
        slow_code_ms: prices.frame * payload_len as f64 / SLOW_CODE_BYTES_PER_FRAME,
    };
    Margin::all(policy).into_iter().enumerate().find_map(|(rank, margin)| search.cheapest(rank, margin))
}

/// The fragments of message that a first wave carries with `cap` shares on its largest owner, if any.
pub fn fragments(policy: Policy, first_wave: usize, cap: usize, slack: usize) -> Option<usize> {
    first_wave.checked_sub(cap + slack + policy.lanes_needed()).map(|spare| spare + 1)
}

/// The least share bytes per message byte of any safe plan.
fn least_copies(policy: Policy, spread: Spread, routes: &Routes) -> Option<f64> {
    let copies = routes.up_to_each_level().into_iter().zip(1..).filter_map(|(lanes, cap)| {
        let shares = lanes.min(spread.most_shares());
        Some(shares as f64 / spread.fragments(policy, shares, cap, 0)? as f64)
    });
    copies.min_by(f64::total_cmp)
}

/// Lanes without stock, counted by level and by band of delay. Bands are 8 ms wide at first, and wider farther out.
struct Bands {
    /// The longest delay in each band that has a lane, nearest first.
    delays_ms: Vec<u32>,
    /// A row for each level: the lanes up to that level and up to each band.
    lanes: Vec<usize>,
}

impl Bands {
    fn of(routes: &Routes) -> Option<Self> {
        let fresh = || routes.all.iter().filter(|route| !route.is_stocked);
        let nearest = fresh().map(|route| route.delay_ms).min()?;
        let step_of = |delay_ms: u32| {
            let detour = delay_ms - nearest + 64;
            let doublings = detour.ilog2() - 6;
            (doublings * 8 + (detour >> (doublings + 3)) - 8) as usize
        };
        let mut longest = [None; 128];
        for route in fresh() {
            let step = step_of(route.delay_ms);
            longest[step] = longest[step].max(Some(route.delay_ms));
        }
        let mut delays_ms = Vec::new();
        let band_of_step = longest.map(|delay_ms| {
            let band = delays_ms.len();
            delays_ms.extend(delay_ms);
            band
        });

        let bands = delays_ms.len();
        let levels = routes.all.iter().map(|route| route.level as usize).max().unwrap_or(0);
        let mut lanes = vec![0; levels * bands];
        for route in fresh() {
            lanes[(route.level as usize - 1) * bands + band_of_step[step_of(route.delay_ms)]] += 1;
        }
        for level in 0..levels {
            let mut in_level = 0;
            for place in level * bands..(level + 1) * bands {
                in_level += lanes[place];
                lanes[place] = in_level + place.checked_sub(bands).map_or(0, |below| lanes[below]);
            }
        }
        Some(Self { delays_ms, lanes })
    }
}

struct Search {
    policy: Policy,
    bands: Bands,
    stocked: Stocked,
    payload_len: usize,
    spread: Spread,
    /// The part of the packets that are lost, and resent.
    loss: f64,
    most_share_bytes: f64,
    ms_per_byte_sent: f64,
    ms_per_byte_spent: f64,
    ms_per_frame: f64,
    slow_code_ms: f64,
}

impl Search {
    fn cheapest(&self, rank: usize, margin: Margin) -> Option<Width> {
        let late = (usize::from(self.policy.jammers) + margin.slack).saturating_sub(LIKELY_LOST);
        let (mut best, mut best_price) = (None, f64::INFINITY);
        let mut widest_below = 0;
        let Stocked { lanes: stocked, lowest_cap, columns, .. } = self.stocked;
        // Only the fast code takes stock.
        let most_shares = if stocked > 0 { FAST_CODE_SHARES } else { self.spread.most_shares() };
        let levels = self.bands.lanes.chunks(self.bands.delays_ms.len()).zip(1..);
        for (lanes, cap) in levels.filter(|(_, cap)| *cap >= lowest_cap) {
            let widest = (stocked + lanes[lanes.len() - 1]).min(most_shares).saturating_sub(margin.reserve(cap));
            // Each band filled, all lanes, and, where a level adds many lanes, steps down to the level before.
            let band_ends = lanes.iter().map(|timely| stocked + timely + late).take_while(|&width| width < widest);
            let steps = std::iter::successors(Some(widest), |width| Some(width * 7 / 8).filter(|&w| w > widest_below));
            // Short shares cost little even in the narrowest plan, so those steps go up from there too.
            let narrowest = (self.spread != Spread::Full).then_some(cap + margin.slack + self.policy.lanes_needed());
            let narrow = std::iter::successors(narrowest, |width| Some(width + width.div_ceil(8)));
            for first_wave in band_ends.chain(steps).chain(narrow.take_while(|&width| width < widest)) {
                let Some(k) = self.spread.fragments(self.policy, first_wave, cap, margin.slack) else { continue };
                let timely = first_wave - late - stocked;
                let code_ms = if first_wave + margin.reserve(cap) > FAST_CODE_SHARES { self.slow_code_ms } else { 0.0 };
                if let Some((price, horizon_ms)) = self.price(lanes, first_wave, timely, k, best_price - code_ms) {
                    // A short plan can be too narrow to spare that slack, and then gives way to a wider one.
                    let for_loss = self.slack_for_loss(first_wave - stocked, k);
                    let slack = match fragments(self.policy, first_wave, cap, margin.slack + for_loss) {
                        Some(_) => margin.slack + for_loss,
                        None if first_wave < widest => continue,
                        None => margin.slack,
                    };
                    let margin = Margin { slack, ..margin };
                    best_price = price + code_ms;
                    let (cost, unstocked_len) =
                        ((rank, best_price), self.payload_len.div_ceil(k).saturating_sub(columns));
                    best = Some(Width { first_wave, timely, horizon_ms, cap, lowest_cap, margin, cost, unstocked_len });
                }
            }
            widest_below = widest;
        }
        best
    }

    /// Enough to cover the shares that lose a packet, five times in six. None if that would cost too much, as on a long
    /// message, where a resend is a small part of the wait.
    fn slack_for_loss(&self, first_wave: usize, k: usize) -> usize {
        let packets = wire_bytes(self.spread.share_len(self.payload_len, k)).div_ceil(SEGMENT + SEGMENT_OVERHEAD);
        let resent = first_wave as f64 * packets as f64 * self.loss;
        let slack = (resent + resent.sqrt()).round();
        if slack <= k as f64 * MOST_FOR_LOSS { slack as usize } else { 0 }
    }

    /// The price and horizon of the `first_wave` nearest lanes, if they are affordable and cheaper than `to_beat`.
    fn price(&self, lanes: &[usize], first_wave: usize, timely: usize, k: usize, to_beat: f64) -> Option<(f64, u32)> {
        if self.payload_len as f64 * first_wave as f64 > self.most_share_bytes * k as f64 {
            return None;
        }
        let (share_len, stocked) = (self.spread.share_len(self.payload_len, k), self.stocked.lanes);
        let price_of = |shares: usize, bytes: f64| shares as f64 * (bytes * self.ms_per_byte_spent + self.ms_per_frame);
        let (bytes, ahead) = (wire_bytes(share_len) as f64, share_len.min(self.stocked.columns));
        // Stock that is spent is sent anew, so its bytes cost as much as any.
        let mut spent = price_of(first_wave - stocked, bytes) + (stocked * ahead) as f64 * self.ms_per_byte_spent;
        let (mut wait_ms, mut start_ms, mut nearer) = (0.0_f64, 0.0, 0);
        // What the stock does not cover goes first, on the stock's own lanes.
        if stocked > 0 && ahead < share_len {
            let rest = wire_bytes(share_len - ahead) as f64;
            spent += price_of(stocked, rest);
            start_ms = stocked as f64 * rest * self.ms_per_byte_sent;
            wait_ms = start_ms + f64::from(self.stocked.delay_ms);
        }
        // The slowest lanes are sent first, so a band's last share leaves when only nearer bands are left.
        for (&delay_ms, &up_to_band) in self.bands.delays_ms.iter().zip(lanes) {
            if up_to_band > nearer {
                let left_ms = start_ms + (timely - nearer) as f64 * bytes * self.ms_per_byte_sent;
                wait_ms = wait_ms.max(left_ms + f64::from(delay_ms));
            }
            if spent + wait_ms >= to_beat {
                return None;
            }
            if up_to_band >= timely {
                return Some((spent + wait_ms, delay_ms));
            }
            nearer = up_to_band;
        }
        None
    }
}
