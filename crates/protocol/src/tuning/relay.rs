use crate::Time;

/// So many at once, and then one in each `interval`.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub burst: u32,
    pub interval: Time,
}

/// Relays, and what offices share with them: the table of links, and what is said on a link besides mail.
#[derive(Clone, Debug, Default)]
pub struct RelayTuning {
    pub table: TableTuning,
    pub mesh: MeshTuning,
    pub spacing: SpacingTuning,
    pub gossip: GossipTuning,
    pub clock: ClockTuning,
    pub twins: TwinTuning,
    pub floods: FloodTuning,
}

/// Admitting links, and queueing for them.
#[derive(Clone, Debug)]
pub struct TableTuning {
    /// To connect and prove a key.
    pub handshake_time: Time,
    /// For a key that is not in the roster to hand over the update that enrols it.
    pub stranger_time: Time,
    /// Connections that are not yet admitted: the most, and the fewest that a node keeps when it is short of sockets.
    pub most_strangers: usize,
    pub fewest_strangers: usize,
    /// A link that takes nothing for this long is closed, so that no share rests in a queue.
    pub longest_blocked: Time,
    pub link_queue_bytes: usize,
    pub all_queues_bytes: usize,
    /// Between warnings of one kind that a peer can provoke at will.
    pub warning_pause: Time,
}

impl Default for TableTuning {
    fn default() -> Self {
        Self {
            handshake_time: Time::from_secs(20),
            stranger_time: Time::from_secs(6),
            most_strangers: 4096,
            fewest_strangers: 16,
            longest_blocked: Time::from_secs(60),
            link_queue_bytes: 8 << 20,
            all_queues_bytes: 24 << 20,
            warning_pause: Time::from_secs(10),
        }
    }
}

/// A relay's links to other relays.
#[derive(Clone, Debug)]
pub struct MeshTuning {
    /// Between rounds of pings and any missing dials.
    pub upkeep_pause: Time,
    pub pong_time: Time,
    /// How many relays, of its own operator and of the others, are told of an update at once. Pings catch the rest.
    pub fan_out: usize,
    /// After a failed dial. It doubles up to the second if a frame wants the link, and else up to the third.
    pub redial_pause: Time,
    pub longest_redial_pause_in_use: Time,
    pub longest_redial_pause: Time,
}

impl Default for MeshTuning {
    fn default() -> Self {
        Self {
            upkeep_pause: Time::from_secs(4),
            pong_time: Time::from_secs(20),
            fan_out: 4,
            redial_pause: Time::from_millis(250),
            longest_redial_pause_in_use: Time::from_secs(4),
            longest_redial_pause: Time::from_secs(60),
        }
    }
}

/// The pauses between writes on a busy office's links.
#[derive(Clone, Debug)]
pub struct SpacingTuning {
    /// The most that an office can ask of a relay.
    pub longest: Time,
    /// Each change costs a frame on every link.
    pub step_ms: u8,
    /// This much fills its packets by itself, and waits for nothing.
    pub full_write_bytes: usize,
    /// Over which frames are counted.
    pub window: Time,
    /// Frames a second, in and out together. Headquarters has 19,000 at the mission's load.
    pub busy_rate: u64,
    /// Spacing ends after `calm_for` under this rate.
    pub calm_rate: u64,
    pub calm_for: Time,
    /// What a busy office aims for, each way, over all its links.
    pub writes_a_second: u32,
}

impl Default for SpacingTuning {
    fn default() -> Self {
        Self {
            longest: Time::from_millis(40),
            step_ms: 5,
            full_write_bytes: 32 << 10,
            window: Time::from_millis(200),
            busy_rate: 32_000,
            calm_rate: 24_000,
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
    /// Between requests to one member, so that jammers who claim another roster leave most turns to honest relays.
    pub sync_pause_with_one: Time,
    /// A member that asks for updates waits as if they had gone at this rate, so that asking cannot fill an uplink.
    pub sync_bytes_a_second: u64,
    /// The first page of an answer, and the largest. Each is twice the one before.
    pub page_bytes: [u64; 2],
    /// For how long a relay's word counts that it holds no newer charter or revocation.
    pub testimony_life: Time,
    /// A node that has heard from no witness for this long has been cut off, and all that they said before is void.
    pub cut_off: Time,
    /// Cards that an office hands over, and cards of one office that come through relays.
    pub cards_borne: Rate,
    pub cards_signed: Rate,
    /// Claims of an epoch by one office. Its mail may wait for them, so they never queue behind its cards.
    pub epoch_claims: Rate,
    /// An operator may sign this many updates for each of its slots at once, and as many again in `operator_period`.
    /// Two allow for a change of its key while its relays are replaced. A small operator counts as having more slots.
    pub updates_a_slot: u32,
    pub fewest_slots: u16,
    pub operator_period: Time,
    /// Updates from one member that fail their check, since each costs a signature's verification.
    pub invalid_updates: Rate,
}

impl Default for GossipTuning {
    fn default() -> Self {
        Self {
            sync_pause: Time::from_secs(1),
            sync_pause_with_one: Time::from_secs(20),
            sync_bytes_a_second: 512,
            page_bytes: [8 << 10, 128 << 10],
            testimony_life: Time::from_secs(60),
            cut_off: Time::from_secs(12),
            cards_borne: Rate { burst: 1, interval: Time::from_secs(600) },
            cards_signed: Rate { burst: 1, interval: Time::from_secs(10) },
            epoch_claims: Rate { burst: 4, interval: Time::from_secs(10) },
            updates_a_slot: 2,
            fewest_slots: 20,
            operator_period: Time::from_secs(600),
            invalid_updates: Rate { burst: 64, interval: Time::from_secs(1) },
        }
    }
}

/// Network time.
#[derive(Clone, Debug)]
pub struct ClockTuning {
    /// How long a relay's reading counts. An ordinary crystal drifts by under a second in this time.
    pub fresh_for: Time,
    /// A slower pong is not read. Network time is behind by less than this.
    pub longest_round_trip: Time,
}

impl Default for ClockTuning {
    fn default() -> Self {
        Self { fresh_for: Time::from_secs(3600), longest_round_trip: Time::from_secs(2) }
    }
}

/// Two running copies of one office.
#[derive(Clone, Debug)]
pub struct TwinTuning {
    /// A link of an earlier start gets two of its round trips and this margin to answer.
    pub answer_margin: Time,
    /// The most that this comes to, and how long a start waits for a relay that says nothing. It is under `ask_pause`.
    pub longest_wait: Time,
    /// Between the questions of a copy that does not serve.
    pub ask_pause: Time,
    /// A proof keeps a copy down for this long from when its nonce was drawn. A link that has spoken within this time
    /// is not taken for dead. A machine needs longer to come back from a power cut.
    pub proof_life: Time,
    /// An office that has heard from no relay for this long yields to a copy that took over meanwhile.
    pub seniority_lapse: Time,
    /// Questions and proofs taken from one relay. Each costs a signature or its check.
    pub frames: Rate,
    /// What a relay keeps for one office, besides one for each member: those of copies, and dead ones of earlier starts.
    pub links_an_office: usize,
}

impl Default for TwinTuning {
    fn default() -> Self {
        Self {
            answer_margin: Time::from_millis(200),
            longest_wait: Time::from_secs(3),
            ask_pause: Time::from_secs(4),
            proof_life: Time::from_secs(15),
            seniority_lapse: Time::from_secs(60),
            frames: Rate { burst: 8, interval: Time::from_secs(1) },
            links_an_office: 4,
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
    /// Pongs that no ping asked for. A relay that sends more is shut out, but for too short a time to strand a share.
    pub guesses: Rate,
    pub shun: Time,
    /// What a relay keeps for one office.
    pub mutes_an_office: usize,
    /// After a sender's tags turn from bad to good, frames under its old key may still be on their way for this long.
    pub key_change_time: Time,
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
            guesses: Rate { burst: 8, interval: Time::from_secs(1) },
            shun: Time::from_secs(60),
            mutes_an_office: 256,
            key_change_time: Time::from_secs(10),
        }
    }
}
