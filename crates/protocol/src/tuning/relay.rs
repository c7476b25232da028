use crate::Time;

/// So many at once, and then one in each `interval`.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub burst: u32,
    pub interval: Time,
}

/// Relays, and what offices share with them: the table of links, and what is said on a link besides mail. Methods give
/// the values that follow from these.
#[derive(Clone, Debug)]
pub struct RelayTuning {
    /// A peer gets this long to prove its key, and to answer a ping or a request for updates.
    pub timeout: Time,
    /// Between a node's rounds of questions: a relay's pings and missing dials, and an office's inquiries for a twin.
    pub upkeep_pause: Time,
    /// How many relays, of its own operator and of the others, are told of an update at once. Pings catch the rest.
    pub fan_out: usize,
    /// Frames from one relay that an honest one seldom sends: a twin's questions and proofs, and pongs unasked.
    pub rare_frames: Rate,
    /// Between warnings of one kind that a peer can provoke at will.
    pub warning_pause: Time,
    /// How long a reading of a relay's clock counts. An ordinary crystal drifts by under a second in this time.
    pub clock_life: Time,
    /// A twin's proof keeps a copy down for this long from when its nonce was drawn. A link that has spoken within this
    /// time is not taken for dead. A machine needs longer to come back from a power cut.
    pub proof_life: Time,
    /// An office tells its relays of further deliveries no sooner, since that costs about 3 KB.
    pub deliveries_pause: Time,
    /// A relay leaves such news unsaved for no longer, whatever the office allows.
    pub longest_unsaved: Time,
    pub dials: DialTuning,
    pub table: TableTuning,
    pub spacing: SpacingTuning,
    pub gossip: GossipTuning,
    pub floods: FloodTuning,
}

impl Default for RelayTuning {
    fn default() -> Self {
        Self {
            timeout: Time::from_secs(20),
            upkeep_pause: Time::from_secs(4),
            fan_out: 4,
            rare_frames: Rate { burst: 8, interval: Time::from_secs(1) },
            warning_pause: Time::from_secs(10),
            clock_life: Time::from_secs(3600),
            proof_life: Time::from_secs(15),
            deliveries_pause: Time::from_secs(30),
            longest_unsaved: Time::from_secs(5),
            dials: DialTuning::default(),
            table: TableTuning::default(),
            spacing: SpacingTuning::default(),
            gossip: GossipTuning::default(),
            floods: FloodTuning::default(),
        }
    }
}

impl RelayTuning {
    /// For how long the anchor's answer confirms a relay. The rest of a testimony's life allows for its members' lag.
    pub fn anchor_life(&self) -> Time {
        self.gossip.testimony_life / 2
    }

    /// Between the pings of a quiet anchor, by all relays together.
    pub(crate) fn anchor_turn(&self) -> Time {
        self.upkeep_pause * 2
    }

    /// For a key that is not in the roster to hand over the update that enrols it. That takes one trip, where a
    /// handshake takes three.
    pub(crate) fn stranger_time(&self) -> Time {
        self.timeout * 3 / 10
    }

    /// A link that takes nothing for this long is closed, so that no share rests in a queue. An office that has heard
    /// nothing for as long has no link left, and yields to a twin that took over meanwhile.
    pub(crate) fn longest_blocked(&self) -> Time {
        self.timeout * 3
    }

    /// A node that has heard from no witness for three rounds has been cut off, and all that they said before is void.
    pub(crate) fn cut_off(&self) -> Time {
        self.upkeep_pause * 3
    }

    /// After a sender's tags turn from bad to good, frames under its old key may still be on their way for this long.
    pub(crate) fn key_change_time(&self) -> Time {
        self.timeout / 2
    }
}

/// A relay's budget for dials. It earns time, and a dial costs the lateness of its neighbours' answers.
#[derive(Clone, Debug)]
pub struct DialTuning {
    /// A round trip between relays is late by what it takes beyond this.
    pub prompt: Time,
    /// Of a late answer's weight.
    pub half_life: Time,
    /// Of a dial while answers are prompt.
    pub least_price: Time,
    /// The most that is saved up. Half of it pays for all the dials of a start.
    pub savings: Time,
    /// After a start, until enough neighbours have answered to tell how late they are.
    pub blind: Rate,
}

impl Default for DialTuning {
    fn default() -> Self {
        Self {
            prompt: Time::from_millis(400),
            half_life: Time::from_secs(4),
            least_price: Time::from_millis(5),
            savings: Time::from_secs(2),
            blind: Rate { burst: 16, interval: Time::from_millis(500) },
        }
    }
}

/// Admitting links, and queueing for them.
#[derive(Clone, Debug)]
pub struct TableTuning {
    /// Connections that are not yet admitted. A node that is short of sockets keeps one in 256 of these.
    pub most_strangers: usize,
    /// What a relay keeps for one office, besides one for each member: those of copies, and dead ones of earlier starts.
    pub links_an_office: usize,
    pub link_queue_bytes: usize,
    pub all_queues_bytes: usize,
}

impl Default for TableTuning {
    fn default() -> Self {
        Self { most_strangers: 4096, links_an_office: 4, link_queue_bytes: 8 << 20, all_queues_bytes: 24 << 20 }
    }
}

/// The pauses between writes on a busy office's links.
#[derive(Clone, Debug)]
pub struct SpacingTuning {
    /// The most that an office can ask of a relay.
    pub longest: Time,
    /// This much fills its packets by itself, and waits for nothing.
    pub full_write_bytes: usize,
    /// Over which frames are counted.
    pub window: Time,
    /// Frames a second, in and out together. Headquarters has 19,000 at the mission's load.
    pub busy_rate: u64,
    /// Spacing ends after this long under three quarters of that.
    pub calm_for: Time,
    /// What a busy office aims for, each way, over all its links.
    pub writes_a_second: u32,
}

impl Default for SpacingTuning {
    fn default() -> Self {
        Self {
            longest: Time::from_millis(40),
            full_write_bytes: 32 << 10,
            window: Time::from_millis(200),
            busy_rate: 32_000,
            calm_for: Time::from_secs(5),
            writes_a_second: 20_000,
        }
    }
}

/// Spreading the roster. Every update that is taken goes to every node, and to its disk.
#[derive(Clone, Debug)]
pub struct GossipTuning {
    /// Between requests for updates, so that an office with 240 links fetches each update once.
    pub sync_pause: Time,
    /// A member that asks for updates waits as if they had gone at this rate, so that asking cannot fill an uplink.
    pub sync_bytes_a_second: u64,
    /// The first page of an answer, and the largest. Each is twice the one before.
    pub page_bytes: [u64; 2],
    /// For how long a relay's word counts that it holds no newer charter or revocation.
    pub testimony_life: Time,
    /// Claims of an epoch by one office. Its cards come as often, with no burst, and are counted apart since its mail
    /// may wait for a claim.
    pub epoch_claims: Rate,
    /// An operator may sign this many updates for each of its slots at once, and as many again in `period`.
    /// Two allow for a change of its key while its relays are replaced. A small operator counts as having more slots.
    pub updates_a_slot: u32,
    pub fewest_slots: u16,
    /// An office may hand over one card in this long.
    pub period: Time,
    /// Updates from one member that fail their check, since each costs a signature's verification.
    pub invalid_updates: Rate,
}

impl Default for GossipTuning {
    fn default() -> Self {
        Self {
            sync_pause: Time::from_secs(1),
            sync_bytes_a_second: 512,
            page_bytes: [8 << 10, 128 << 10],
            testimony_life: Time::from_secs(60),
            epoch_claims: Rate { burst: 4, interval: Time::from_secs(10) },
            updates_a_slot: 2,
            fewest_slots: 20,
            period: Time::from_secs(600),
            invalid_updates: Rate { burst: 64, interval: Time::from_secs(1) },
        }
    }
}

/// Floods of useless frames, and the mutes that end them.
#[derive(Clone, Debug)]
pub struct FloodTuning {
    /// Over which useless bytes are counted. A lane is muted for as long.
    pub window: Time,
    /// Useless bytes in a window are a flood past a second of the downlink, within these bounds.
    pub least_flood_bytes: u64,
    pub most_flood_bytes: u64,
    /// One lane floods with this fraction of that, and so does an office whose mute has just ended.
    pub lane_fraction: u64,
    /// A first relay is muted once bad tags have come through it in the names of more offices than this.
    pub forged_names: usize,
    /// Counted at once.
    pub most_sources: usize,
    pub most_lanes: usize,
    /// An office's first mute is short, since stale mail after a restart can look like a flood, but outlasts the
    /// queue that a flood has built. Each next one is far longer, since every gap lets that queue build again.
    pub first_mute: Time,
    pub mute_growth: u32,
    pub longest_mute: Time,
    /// Mutes of lanes that an office asks of one relay.
    pub lane_mutes: Rate,
    /// A relay that floods with pongs is shut out, but for too short a time to strand a share.
    pub shun: Time,
    /// What a relay keeps for one office.
    pub mutes_an_office: usize,
}

impl Default for FloodTuning {
    fn default() -> Self {
        Self {
            window: Time::from_secs(20),
            least_flood_bytes: 32 << 10,
            most_flood_bytes: 1 << 20,
            lane_fraction: 4,
            forged_names: 8,
            most_sources: 32,
            most_lanes: 4096,
            first_mute: Time::from_secs(8),
            mute_growth: 8,
            longest_mute: Time::from_secs(600),
            lane_mutes: Rate { burst: 16, interval: Time::from_secs(1) },
            shun: Time::from_secs(60),
            mutes_an_office: 256,
        }
    }
}
