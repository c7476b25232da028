use crate::Time;
use crate::wire::Control;
use splitmesh_sharing::Priority;

const KIB: usize = 1 << 10;

/// An office's conversations. Methods give the values that follow from these.
#[derive(Clone, Debug)]
pub struct OfficeTuning {
    // Control frames.
    /// Two operators, so that one jammer or one outage costs no time.
    pub few_lanes: u8,
    /// Lanes this close to the fastest are as good, and taking turns among them gets past a jammer.
    pub nearly_as_fast_ms: u32,
    /// Assumed for a site whose delay a peer has not reported.
    pub far_ms: u16,
    /// What a peer's path has shown holds this long: that it is direct, or that asks need more lanes than there are jammers.
    pub path_memory: Time,
    /// Unanswered asks before a peer counts as unreachable.
    pub tries: u32,
    /// Covers a satellite link, until the peer has said how far away it is.
    pub unknown_distance: Time,
    /// Long enough for a prompt reader to collect, so that one receipt says both.
    pub receipt_delay: Time,
    /// While a long transfer arrives its sender is told so this often, since its asks may be queued behind its shares.
    /// A sender that hears nothing for as long polls. Control frames may be saved up for from one to the next.
    pub heartbeat: Time,
    /// Offices that know each other are polled or probed at least this often, and told of lost links for as long. So a
    /// report is good for this long.
    pub longest_quiet: Time,
    /// A peer can provoke control frames, so they get one part in so many of the uplink.
    pub uplink_parts_for_control: u32,
    /// For all that goes to peers who have yet to answer, however fast the uplink.
    /// At this rate each of 3,000 absent offices is probed about once a minute.
    pub most_probe_kbit_s: u32,
    /// An absent peer is probed after one part in so many of the time that it has been away.
    pub absence_parts_for_probe: u32,

    // Credit.
    /// What a sender may have on its way with no grant, until it knows more: about what a field link sends in one round trip.
    pub first_window: usize,
    /// The transfers that it may begin before it has a token, with a few more if they are urgent.
    pub first_transfers: usize,
    /// The most that it may assume on a long, fast path.
    pub widest_first_window: usize,
    /// How far ahead a sender is granted if it cannot outrun its part of the downlink. No train takes longer either,
    /// since none of it decodes before most has come.
    pub horizon: Time,
    /// The queue that grants keep on a downlink that is full.
    pub queue_target: Time,
    /// The window of work is what was taken in this long: several commits of a busy disk.
    pub work_time: Time,
    /// Its least width, if memory allows: a fifth of a second of one core, so that a calm hub's bursts fit.
    pub least_work: usize,
    /// Work is counted in bytes, and a frame costs a processor about as much as so many.
    pub frame_work: usize,
    /// The disk that arriving mail may be spilled to: a third of what the inbox may take, within these bounds.
    pub scratch_bytes: std::ops::RangeInclusive<usize>,
    /// The most of that and of memory that one sender may hold.
    pub sender_quota: usize,
    /// A transfer that gains no share for this long gives way if space is short.
    pub idle_transfer: Time,
    /// It is dropped anyway after this long: if little of it has come, and otherwise.
    pub abandoned_after: [Time; 2],
    /// Shares that stopped arriving less than this long ago may only be queued. No poll follows another sooner.
    pub stall: Time,
    /// Of an office's memory, the parts for sending and for stock, its own and its peers'. The rest is for receiving.
    pub sending_percent: usize,
    pub stock_percent: [usize; 2],

    // Key ahead.
    /// A recipient gets stock once it has had this many bursts of mail lately, and up to one part in so many of their bytes.
    pub bursts_for_stock: u32,

    pub sent_parts_for_stock: usize,
    /// On a faster path key shares take too little time to be worth the stock that is never spent.
    pub fastest_for_stock_kbit_s: u32,
    /// What was sent counts for half after this long.
    pub sent_half_life: Time,
    /// The most columns for one recipient, which cover a message of about 2 MB.
    pub stock_columns: usize,
    /// The columns in a batch. Fewer would spend too much on headers, and more would hold up a message.
    pub stock_batch: std::ops::RangeInclusive<usize>,
    /// A message's lifetime under the policy begins when its stock leaves, so stock is spent within this time.
    pub stock_life: Time,
    /// Stock goes only this far ahead of the uplink.
    pub stock_lead: Time,

    // Sending.
    /// Assumed of a link whose rate is not known.
    pub nominal_kbit_s: u32,
    /// Transfers that are being split or keyed at once, for one peer and priority. What comes meanwhile joins a train.
    pub preparing: usize,
    /// In a steady stream, trains leave this far apart unless they have `prompt_train` bytes. Each costs a frame a lane.
    pub train_gap: Time,
    pub prompt_train: usize,
    /// So many may leave with no gap, so that only a stream ever waits for company.
    pub train_burst: u32,
    /// Full trains may go past the limits of `key_lead` and `preparing`, up to what the path has delivered in this long: a few commits of a busy disk.
    pub pipeline_time: Time,
    /// For one peer, with a few more for each higher priority: one for so many bytes that its downlink carries
    /// in twice the horizon.
    pub transfers: std::ops::RangeInclusive<usize>,
    pub horizon_bytes_a_transfer: usize,
    /// The longest train.
    pub train_bytes: usize,
    /// Up to this size a message is not worth a wait for credit, for more links, or for a second read of the disk.
    pub small_message: usize,
    /// A transfer gives way to smaller ones that come up to this many times its own sending time later.
    pub patience: u32,
    /// What a byte of each priority counts for on the uplink. The lowest still gets its turn.
    pub turn_costs: [u64; 3],
    /// Bytes sent in one turn, after which the driver gets to write them and to read.
    pub turn_bytes: usize,
    /// A plan that makes a message this many times its size waits for more links.
    pub wasteful_copies: usize,
    /// What a transfer waits for its rescue, before that is doubled for each earlier one: if little of it has arrived, and at most.
    pub rescue_pauses: [Time; 2],
    /// A transfer that gains no share for this long is said to be stalled, and its peer is asked at least this often.
    pub stalled_after: Time,
    /// After a failed read of the disk or of the random source.
    pub retry_pause: Time,

    // Mailboxes.
    /// How long an office tries to pass a parcel on. Mail that outlasts this is sealed again.
    pub parcel_life: Time,
    /// A sealing key serves so long. Each new one goes to every node, so it is at least the second for each office.
    pub sealing_key_life: Time,
    pub sealing_key_spacing: Time,
    /// For its mailbox to hear of the next, and refuse mail that is sealed to this one.
    pub sealing_key_grace: Time,
    /// What is sealed at once. Two such batches may be on their way to a mailbox, for each recipient and priority.
    pub deposit_bytes: usize,
    /// The pauses before a mailbox that refused is tried again: the first and the longest.
    pub deposit_pauses: [Time; 2],
    /// Those tries take no more than this, on average: a tenth of the thinnest field link.
    pub refused_kbit_s: u32,
    /// The pauses before mail is sealed for a third time in a row, and for any later one.
    pub round_pauses: [Time; 2],
    /// Between sealings that a peer can provoke at will: of mail under a malformed key, and of receipts after a burst.
    pub sealing_pause: Time,
    /// A mailbox can lose mail or receipts without a trace, so a sender inquires: when it first finds the
    /// recipient away, and then after pauses that double from the first to the longest.
    pub inquiry_pauses: [Time; 2],
    /// The pauses before the words of rejections go again, if their sender has been there and has not answered them.
    pub retelling_pauses: [Time; 2],
    /// A sealed receipt costs as much as a small message, so it waits for a pause this long in the news, or at most so long.
    pub sealed_receipt_delays: [Time; 2],
    pub sealed_receipt_burst: u32,
    /// What does not fit follows in the next.
    pub queues_per_sealed_receipt: usize,
    /// Tombstones that wait for their predecessors, from one sender, and that are sealed at once.
    pub tombstones: usize,
    /// How long parcels of mail wait for the tombstones and receipts that were held with them.
    pub notes_first: Time,
    /// A recipient skips held mail only so long after its deadline, so that its sender is surely past that too.
    pub deadline_grace: Time,
    /// A parcel is shown to another member again, if that has not answered in this long.
    pub pass_parcel_again: Time,
    /// What a mailbox holds for an office that it does not serve: the receipts from those that it does.
    pub quota_for_receipts: u64,

    // Upkeep.
    /// How long after its start an office with a new or restored store keeps new mail waiting for its epoch.
    pub claim_wait_offline: Time,
    pub claim_wait_online: Time,
    /// Network time is stored again once it has moved this far against running time.
    pub clock_step: Time,
    /// Between walks of all conversations to free memory that others wait for.
    pub reclaim_pause: Time,
    /// For one sender. Past the first, those that it has settled are forgotten, and at the second any that safely can be.
    pub cursors_kept: usize,
    pub most_cursors: usize,
    /// In an offer or an ack, within the wire's limits. What does not fit follows in the next.
    pub queues_per_frame: usize,
    pub ranges_per_frame: usize,
    /// A file's first pieces are kept for at least so long after the last came, whatever its deadline. No mailbox holds its next piece longer.
    pub unfinished_file_life: Time,
    /// After so long without a piece, they give their room to another file. A piece takes a quarter of that at 64 kbit/s.
    pub idle_file_patience: Time,
    /// An offer costs its sender next to nothing, so after this many changes to cursors it waits for the disk.
    pub unsynced_skips: usize,
}

impl OfficeTuning {
    /// Two satellite hops each way. An office that reports more gains no wider window by it.
    pub(crate) const LONGEST_ROUND_TRIP: Time = Time::from_secs(2);

    /// In a frame, however thin the uplink.
    pub(crate) const LEAST_QUEUES: usize = 8;

    /// Added to the lanes' delays before a receipt is late.
    pub(crate) fn receipt_grace(&self) -> Time {
        self.stall + self.receipt_delay * 2
    }

    /// The same for an answer, whose ask may have met a full downlink.
    pub(crate) fn answer_grace(&self) -> Time {
        self.stall + self.queue_target
    }

    /// The most that late relays add to the wait for a receipt. Pongs that are later still have mostly met TCP's back-off,
    /// which other lanes need not share. A queue that long shows in the peer's own lag.
    pub(crate) fn longest_patience(&self) -> Time {
        self.heartbeat / 2
    }

    pub(crate) fn work_of(&self, frames: usize, bytes: usize) -> usize {
        frames.saturating_mul(self.frame_work).saturating_add(bytes)
    }

    /// What work counts for while it is to come, if its path explains `on_path`. A far or slow sender makes no queue.
    pub(crate) fn work_to_come(&self, work: usize, on_path: Time) -> usize {
        (work as f64 * self.work_time.div_duration_f64(self.work_time + on_path)) as usize
    }

    /// With a longer queue, all mail waits for grants, and gathers in trains.
    pub(crate) fn crowded_delay(&self) -> Time {
        self.queue_target * 4
    }

    /// The most queueing that a late answer is taken to show.
    pub(crate) fn longest_lag(&self) -> Time {
        self.stalled_after * 6
    }

    /// The longest that a wasteful plan waits for more links.
    pub(crate) fn longest_wait_for_links(&self) -> Time {
        self.stalled_after * 3
    }

    /// A peer that does not know this office will not greet it on its return, so it is probed nearly as often as one
    /// with stalled mail is asked.
    pub(crate) fn longest_probe_of_stranger(&self) -> Time {
        self.stalled_after * 2
    }

    /// As many as control frames can tell of in about half a second of such an uplink.
    pub(crate) fn queues_per_frame_at(&self, uplink_kbit_s: Option<u32>) -> usize {
        uplink_kbit_s.map_or(usize::MAX, |rate| rate as usize / 8).max(Self::LEAST_QUEUES).min(self.queues_per_frame)
    }

    pub(crate) fn ranges_per_frame_at(&self, uplink_kbit_s: Option<u32>) -> usize {
        uplink_kbit_s.map_or(usize::MAX, |rate| rate as usize).max(8 * Self::LEAST_QUEUES).min(self.ranges_per_frame)
    }

    /// A jammer can provoke challenges, so they get a quarter of what control frames do.
    pub(crate) fn uplink_parts_for_challenges(&self) -> u32 {
        self.uplink_parts_for_control * 4
    }

    /// Probes of all peers together get half of that.
    pub(crate) fn uplink_parts_for_probes(&self) -> u32 {
        self.uplink_parts_for_challenges() * 2
    }

    /// How long they may have the whole uplink, which is their part of four heartbeats.
    pub(crate) fn probe_burst(&self) -> Time {
        self.heartbeat * 4 / self.uplink_parts_for_probes()
    }

    /// What urgent mail may have on its way, whatever the recipient says.
    pub(crate) fn urgent_window(&self) -> usize {
        self.small_message
    }

    /// A sender keeps to the first window that an ack named until it has missed two heartbeats.
    pub(crate) fn window_life(&self) -> Time {
        self.heartbeat * 5 / 2
    }

    /// An office counts as fetching from its mailbox after it comes online or has a share, until it misses a heartbeat.
    pub(crate) fn fetching(&self) -> Time {
        self.heartbeat * 3 / 2
    }

    /// Messages are keyed only this far ahead of the link, so that their plans are fresh and they can still be cancelled.
    pub(crate) fn key_lead(&self) -> Time {
        self.queue_target / 2
    }

    /// Stock goes once the pair has been quiet for as long as lies between two grants.
    pub(crate) fn stock_pause(&self) -> Time {
        self.horizon / 2
    }

    /// A larger message does not join a train, unless it takes less than `key_lead` to send. Two make a prompt one.
    pub(crate) fn largest_in_train(&self) -> usize {
        self.prompt_train / 2
    }

    /// Between walks of all conversations to trim quiet ones, which are thus kept at most a tenth too long.
    pub(crate) fn trim_pause(&self) -> Time {
        self.longest_quiet / 10
    }

    /// A grant takes up to two round trips to come, and a first window keeps the path full meanwhile.
    pub(crate) fn first_window_time(&self, round_trip: Time) -> Time {
        (round_trip.min(Self::LONGEST_ROUND_TRIP) + self.queue_target) * 2
    }

    /// The widest first window that a sender assumes before an ack names one.
    pub(crate) fn widest_first_window_at(&self, downlink_kbit_s: Option<u32>, round_trip: Time) -> usize {
        let carried = |rate| crate::pacer::bytes_in(self.first_window_time(round_trip), rate);
        downlink_kbit_s
            .map_or(self.first_window, |rate| carried(rate).clamp(self.urgent_window() / 2, self.widest_first_window))
    }

    /// How many transfers may be under way to such a downlink.
    pub(crate) fn transfers_at(&self, downlink_kbit_s: Option<u32>, priority: Priority) -> usize {
        let carried = downlink_kbit_s.map_or(usize::MAX, |rate| crate::pacer::bytes_in(self.horizon * 2, rate));
        (carried / self.horizon_bytes_a_transfer).clamp(*self.transfers.start(), *self.transfers.end())
            + self.preparing * (Priority::Bulk as usize - priority as usize)
    }

    /// How many may begin before the first token.
    pub(crate) fn first_transfers_for(&self, priority: Priority) -> usize {
        self.first_transfers + if priority == Priority::Urgent { self.preparing } else { 0 }
    }
}

impl Default for OfficeTuning {
    fn default() -> Self {
        let (ms, seconds) = (Time::from_millis, Time::from_secs);
        Self {
            few_lanes: 2,
            nearly_as_fast_ms: 12,
            far_ms: 200,
            path_memory: seconds(30),
            tries: 4,
            unknown_distance: ms(700),
            receipt_delay: ms(15),
            heartbeat: seconds(2),
            longest_quiet: seconds(600),
            uplink_parts_for_control: 4,
            most_probe_kbit_s: 128,
            absence_parts_for_probe: 20,

            first_window: 384 * KIB,
            first_transfers: 4,
            widest_first_window: 4096 * KIB,
            horizon: seconds(1),
            queue_target: ms(100),
            work_time: ms(500),
            least_work: 64 << 20,
            frame_work: 4 * KIB,
            scratch_bytes: 32 << 20..=2047 << 20,
            sender_quota: 128 << 20,
            idle_transfer: seconds(8),
            abandoned_after: [seconds(180), seconds(24 * 3600)],
            stall: ms(50),
            sending_percent: 25,
            stock_percent: [5, 15],

            bursts_for_stock: 6,
            sent_parts_for_stock: 4,
            fastest_for_stock_kbit_s: 16_000,
            sent_half_life: seconds(1800),
            stock_columns: 12 * KIB,
            stock_batch: 2 * KIB..=4 * KIB,
            stock_life: seconds(3600),
            stock_lead: ms(1),

            nominal_kbit_s: 100_000,
            preparing: 2,
            train_gap: ms(10),
            prompt_train: 512 * KIB,
            train_burst: 8,
            pipeline_time: ms(200),
            transfers: 4..=56,
            horizon_bytes_a_transfer: 24 * KIB,
            train_bytes: 1024 * KIB,
            small_message: 64 * KIB,
            patience: 4,
            turn_costs: [1, 16, 64],
            turn_bytes: 4096 * KIB,
            wasteful_copies: 6,
            rescue_pauses: [ms(125), seconds(3)],
            stalled_after: seconds(10),
            retry_pause: seconds(1),

            parcel_life: seconds(30 * 24 * 3600),
            sealing_key_life: seconds(24 * 3600),
            sealing_key_spacing: seconds(200),
            sealing_key_grace: seconds(60),
            deposit_bytes: 1024 * KIB,
            deposit_pauses: [seconds(1), seconds(900)],
            refused_kbit_s: 32,
            round_pauses: [seconds(30), seconds(3600)],
            sealing_pause: seconds(30),
            inquiry_pauses: [seconds(2 * 3600), seconds(24 * 3600)],
            retelling_pauses: [seconds(60), seconds(3600)],
            sealed_receipt_delays: [ms(500), seconds(60)],
            sealed_receipt_burst: 4,
            queues_per_sealed_receipt: Control::MAX_QUEUES,
            tombstones: 64,
            notes_first: seconds(30),
            deadline_grace: seconds(5),
            pass_parcel_again: seconds(3),
            quota_for_receipts: 4 << 20,

            claim_wait_offline: seconds(5),
            claim_wait_online: seconds(20),
            clock_step: seconds(1),
            reclaim_pause: ms(20),
            cursors_kept: 64,
            most_cursors: 4096,
            queues_per_frame: Control::MAX_QUEUES,
            ranges_per_frame: Control::MAX_RANGES,
            idle_file_patience: Time::from_secs(3600),
            unfinished_file_life: Time::from_secs(30 * 24 * 3600),
            unsynced_skips: 64,
        }
    }
}
