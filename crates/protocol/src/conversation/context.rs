//! All that a conversation sees of its office, and all that it can do to it.

use crate::guards::Excess;
use crate::jamming::Samples;
use crate::job::{Job, LogEdit, Work};
use crate::link_manager::LinkManager;
use crate::order::Lineage;
use crate::store::Command;
use crate::wire::{Latest, LinkReport};
use crate::{Incarnation, OfficeName, OfficeTuning, Task, Time, Warning};
use splitmesh_flow::{Lane, Planner, Slot};
use splitmesh_roster::OfficeId;

/// A conversation reads the office and emits events. It changes nothing outside itself.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub peer: OfficeId,
    pub links: &'a LinkManager,
    pub lineage: &'a Lineage,
    pub tuning: &'a OfficeTuning,
    pub room: Headroom,
    /// How many of the office's commands are durable.
    pub durable: u64,
    /// Only a cache: what it remembers never changes a plan.
    pub planner: &'a mut Planner,
    pub events: &'a mut Events,
    /// Only told of shares: no mail depends on it.
    pub samples: &'a mut Samples,
}

/// What the office can spare for this conversation now.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Headroom {
    /// Memory for sending that it may take without waiting its turn.
    pub to_send: usize,
    /// The part of that which is idle enough to hold messages before their turn.
    pub to_read_ahead: usize,
    /// The offices that have mail under way from this one.
    pub recipients: usize,
    /// One message whose shares take more may push the office over its budget.
    pub most_for_shares: usize,
    pub receiving: ReceiveRoom,
    /// Memory for more stock: its own, and its peer's.
    pub for_own_stock: usize,
    pub for_their_stock: usize,
    /// Delivered messages are piling up in memory, ahead of the disk.
    pub disk_is_behind: bool,
    /// Disk for the inbox.
    pub inbox: u64,
    /// Another sender's file would fit but for the files that have stopped coming.
    pub idle_files_give_way: bool,
    /// The month's bytes that are left are kept for urgent mail.
    pub is_budget_spent: bool,
    /// Deadlines that passed while the office was off have been dealt with, and relays confirm its rules.
    pub may_send: bool,
    /// To a peer that has not been heard from lately: an ask may go, and shares may go with it.
    pub may_probe: bool,
    pub may_speculate: bool,
    /// One conversation at a time holds mail in memory to seal it.
    pub may_seal: bool,
    /// This office is a mailbox, and a parcel is under way to it: from the peer, and for the peer.
    pub awaits_parcel_from: bool,
    pub awaits_parcel_for: bool,
    /// By priority: too many sealed copies wait for the peer's mailbox.
    pub mailbox_is_behind: [bool; 3],
    pub past_limit: crate::store::AccountMask,
    /// The office is fetching from its mailbox.
    pub is_fetching: bool,
    /// The deadlines of messages up to this order are in network time.
    pub stamped_up_to: u64,
    /// It is about to stop, so receipts wait for no more news.
    pub is_stopping: bool,
}

/// What the office can spare for mail that is arriving.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReceiveRoom {
    /// What arriving shares have taken of the inbox's room, and will give back.
    pub lent_disk: u64,
    pub has_room_for_shares: bool,
    /// Memory in which to decode.
    pub for_jobs: Portion,
    /// Memory and scratch disk together: what is free in turn, what is free out of turn, and the limit on each.
    pub space: Portion,
    pub spare_space: usize,
    pub space_limit: usize,
    /// The time that the quickest transfer with space takes: of the urgent ones, and of all.
    pub quickest: [Time; 2],
    /// The downlink's rate, and how long a share may wait before it is decoded.
    pub downlink_kbit_s: u32,
    pub delay: Time,
    /// The highest rate that a sender may still be going by.
    pub highest_kbit_s: u32,
    /// One sender's part of what grants leave: of the downlink, and of memory.
    pub first_window_kbit_s: u32,
    pub widest_window: usize,
    /// The most that a sender may assume, if it is one of several.
    pub crowded_window: Option<u32>,
    /// No sender is sending, or waiting to.
    pub is_unused: bool,
    /// An earlier incarnation or another member may have given credit.
    pub has_predecessor: bool,
}

/// What a conversation may take from one of the office's pools.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Portion {
    pub bytes: usize,
    /// The pool is unused, so one thing may be of any size.
    pub is_alone: bool,
}

impl Portion {
    pub fn take(&mut self, bytes: usize) -> bool {
        let fits = bytes <= self.bytes || self.is_alone;
        if fits {
            *self = Self { bytes: self.bytes.saturating_sub(bytes), is_alone: false };
        }
        fits
    }
}

/// What a conversation holds of a pool, and how much more it waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Claim {
    pub held: usize,
    pub wanted: Option<usize>,
}

#[allow(clippy::large_enum_variant, reason = "most events are tasks")]
pub(crate) enum Event {
    Task(Task),
    /// A sealed control frame, for each of the lanes.
    Control(Vec<Lane>, Vec<u8>),
    /// These relays are to name the peer's incarnation.
    AskServing(Vec<Slot>),
    Warn(Warning),
    /// For a warning that the peer can provoke at will.
    WarnSparingly(Warning),
    /// So many bytes of asks, or of shares, go to a peer that may be absent.
    Probed(usize),
    Speculated(usize),
    /// It has been challenged, and may send a first window as soon as it hears that.
    Challenged,
    /// It is there.
    Answered,
    /// As this office's mailbox, it has passed on all its tombstones and receipts.
    HoldsNoNotes {
        /// The hashes of the sealing keys that its other parcels need, if it has said.
        held_keys: Option<Vec<u64>>,
        /// The count of the last frame that it had heard.
        echoed: u64,
    },
    /// As this office's mailbox, it has no parcel for it under way.
    AwaitsNoParcel,
    /// It has parcels for these under way to this office.
    DepositsFor(Vec<OfficeId>),
    /// The peer has had mail from an incarnation that this store does not know.
    StoreIsBehind(Latest),
    /// A share has taken so much more memory.
    Buffered(usize),
    /// So much work is finished once the last command is durable.
    Delivered(usize),
    /// So many well-tagged bytes came by this lane, reversed, beyond what the peer has earned.
    Excess(Lane, usize, Excess),
    Log(LogEdit),
    /// It waits for [`Headroom::stamped_up_to`] to rise.
    AwaitsStamp,
    /// So many frames go because of trouble.
    Trouble(usize),
    Repaired,
    Evicted,
    Links(LinkHint),
}

/// What a conversation has seen that bears on the office's links.
pub(crate) enum LinkHint {
    /// Shares that began on these slots did not arrive.
    Suspect(Vec<Slot>),
    /// Shares from the peer have stopped arriving.
    Sweep,
    Compare(LinkReport),
    /// Slots that hold missing shares, as this office needs them and as the peer does.
    Need(Vec<Slot>),
    PeerNeeds(Vec<Slot>),
    /// Messages wait for more relays.
    NeedMore,
    /// Mail waits until the relays have borne out network time.
    RecheckTime,
}

/// Events in order, and the counters that number them.
#[derive(Default)]
pub(crate) struct Events {
    pub queue: Vec<Event>,
    pub commands: u64,
    tickets: u64,
}

impl Events {
    /// Returns the command's number.
    pub fn apply(&mut self, command: Command) -> u64 {
        self.queue.push(Event::Task(Task::Apply(command)));
        self.commands += 1;
        self.commands
    }
}

impl Context<'_> {
    pub fn emit(&mut self, event: Event) {
        self.events.queue.push(event);
    }

    pub fn apply(&mut self, command: Command) -> u64 {
        self.events.apply(command)
    }

    pub fn ticket(&mut self) -> u64 {
        self.events.tickets += 1;
        self.events.tickets
    }

    /// Returns the job's ticket.
    pub fn start_job(&mut self, work: Work) -> u64 {
        let ticket = self.ticket();
        self.emit(Event::Task(Task::Work(Job { peer: self.peer, ticket, work })));
        ticket
    }

    pub fn warn_about_peer(&mut self, warning: fn(OfficeName) -> Warning) {
        self.emit(Event::WarnSparingly(warning(self.peer_name())));
    }

    pub fn peer_name(&self) -> OfficeName {
        OfficeName::of(self.links.roster(), self.peer)
    }

    pub fn incarnation(&self) -> Incarnation {
        self.lineage.incarnation()
    }

    pub fn jammers(&self) -> usize {
        self.links.roster().rules().policy.jammers.into()
    }
}
