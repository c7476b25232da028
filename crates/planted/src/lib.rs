//! Bugs that tests plant to prove that the checkers can fail.
//!
//! Without the `armed` feature, [`is_planted`] is always false and the bugs compile away.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    AcceptBeforeSync,
    SkipTagsAndDigest,
    RetryOffLedger,
    RelayReroutes,
    ReleaseOutOfOrder,
    TooFewRelays,
    /// Once a recipient has restarted, all its later mail is marked `redelivered`.
    FalseMarks,
    /// No message is ever marked as a possible repeat.
    MissingMarks,
    /// After a crash, all later held mail is marked `redelivered`.
    ReplayDoubtNeverEnds,
    /// A recipient shows no run that ends where a restored sender's rows do.
    SendersEndIgnored,
    /// Every key has the same bytes.
    KeyUsedTwice,
    /// Columns of stock are spent again by the next message.
    StockSpentTwice,
    /// A message spends stock whose lanes its ledger does not list.
    StockOffLedger,
    /// A parcel carries its message unsealed as well.
    ParcelInTheClear,
    /// Sealed mail is released whether or not its predecessor has come.
    IgnorePredecessor,
    /// Mail that was sealed for one store of its recipient is released by any.
    IgnoreSealedEpoch,
    /// A recipient takes an early offer that names another of its incarnations.
    EarlyOfferForAnyStart,
    /// A sender does not store whom it has made an early offer.
    EarlyOfferUnrecorded,
    /// A message counts as delivered once its mailbox holds it.
    TrustMailbox,
    /// An entry is logged once one holder has synced its body.
    LoggedBeforeSecondCopy,
    /// A holder reuses space before the entry that freed it is in its synced database.
    SpaceReusedTooEarly,
    /// A holder frees bytes whose entry is still to come.
    OrphanFreedTooEarly,
    /// The copies on a member that returns count before it has read them.
    OldCopyCounted,
    /// A member that has restarted votes on the strength of its own disk.
    VoteFromOldDisk,
    /// A member purges entries that its replica has applied and not synced.
    PurgeUnsynced,
    /// A member confirms what it has applied without comparing it with the others.
    ConfirmUnmatched,
    /// A member answers a read before a majority has matched what that shows.
    ShowUnmatched,
    /// A member answers a read at once, whatever it has yet to apply.
    BarrierSkipped,
    /// A member takes what it and the leader have applied for all that can have been confirmed.
    BarrierAsksNoMajority,
    /// A barrier takes the word of a voter's process that a later one has replaced.
    BarrierCountsTwin,
    /// A barrier takes the word of a voter that follows a later leader.
    BarrierIgnoresBallot,
    /// The log's edition rises as soon as one member knows a later one.
    EditionRisesEarly,
    /// A member goes on applying a log whose edition it does not know.
    LaterEditionApplied,
    /// A later version proposes its new kind of entry before the log's edition has risen.
    LaterKindUsedEarly,
    /// A writer fills the log with commands, however much the members have left to apply.
    BacklogIgnored,
    /// A member hands out a copy of a database that no majority has matched.
    CopyUnmatched,
    /// Proposals of a member that has left the view are delivered.
    DeposedMemberCarriesOn,
    /// A store takes a flush of its redo log for durable though the sync has failed.
    FailedSyncIgnored,
    /// The same for its file of bodies.
    FailedSyncOfBodiesIgnored,
    /// A member whose incarnation has ended takes the ordinary stop, and serves meanwhile.
    DismissedMemberServes,
    /// A claim is granted every queue that its proposer took for free.
    HeldQueueGranted,
    /// A member refuses a command that meets a bad page, as if all would.
    DamageIsAnOutcome,
    /// Every start draws the same stock, as if a restore had brought it back.
    StockComesBack,
    /// Stock is kept when its recipient restarts.
    StockOutlivesRecipient,
    /// Where stock has fewer than `z` rows, zeros stand for the rest.
    StockPaddedWithZeros,
    /// The nonce of a stock's mask is fixed before its message is, so a memory image holds it.
    NonceInImage,
    /// A stock's mask is the same in every column.
    MaskIgnoresColumn,
    /// The same in every row.
    MaskIgnoresRow,
    /// A coalition sees enough shares of a stock's seed to rebuild it.
    SeedWithinReach,
    /// Stock is spent before its recipient has said that it holds the seed.
    SeedUnacknowledged,
    /// The key that is stored lacks the masked stock, so a repair sends other bytes.
    UnmaskedKeyStored,
    /// All messages of a train have the first one's key.
    TrainHasOneKey,
    /// A short sharing goes on after the root has returned to full shares.
    ShortOutlivesPolicy,
    /// A member's commands still count after their conversation has gone to another.
    DeposedOwnerCarriesOn,
    /// A relay goes by its roster's voters before a quorum of the earlier ones has shown them.
    NewVotersCountAtOnce,
    /// A change is called published though the anchor may lack it.
    PublishedWithoutAnchor,
    /// An anchor that has started vouches before a quorum has shown its roster.
    AnchorTrustsItsDisk,
    /// An office takes its rules for the newest, whatever the relays say.
    RulesNeedNoWitness,
    /// An office follows every frame with a ping, and its budget is not asked.
    PingsAreFree,
    /// The estimate of a peer's lag never falls.
    LagNeverFades,
}

#[cfg(feature = "armed")]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Plants `bug` on this thread, or with `None` removes it.
#[cfg(feature = "armed")]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

#[cfg(feature = "armed")]
static IN_PROCESS: std::sync::OnceLock<String> = std::sync::OnceLock::new();

/// Plants the bug of this name on every thread, for good.
#[cfg(feature = "armed")]
pub fn plant_in_process(name: String) {
    IN_PROCESS.get_or_init(|| name);
}

#[cfg(not(feature = "armed"))]
pub fn plant_in_process(_: String) {}

#[cfg(feature = "armed")]
pub fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug) || IN_PROCESS.get().is_some_and(|name| *name == format!("{bug:?}"))
}

#[cfg(not(feature = "armed"))]
pub const fn is_planted(_: Bug) -> bool {
    false
}

/// While a file of this name lies in a member's current folder, it carries commands out wrongly, and sees no error.
pub const FAULTY_MEMORY: &str = "faulty-memory";

pub fn has_faulty_memory() -> bool {
    cfg!(feature = "armed") && std::path::Path::new(FAULTY_MEMORY).exists()
}

/// A member that starts with a file of this name in its current folder stands for the next version. It knows one more
/// edition of the log, which has a further kind of entry.
pub const LATER_VERSION: &str = "later-version";

pub fn is_later_version() -> bool {
    static AT_START: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::path::Path::new(LATER_VERSION).exists());
    cfg!(feature = "armed") && *AT_START
}
