//! What may happen only so often.

use splitmesh_flow::OperatorId;
use splitmesh_roster::{Member, OfficeId};

/// It is kept by member or signer, since a new link costs nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ration {
    /// Of anyone.
    Ask,
    AskOf(Member),
    /// Counted in pauses between syncs, of which a long answer costs several.
    AnswerTo(Member),
    InvalidFrom(Member),
    CardBorneBy(OfficeId),
    CardSignedBy(OfficeId),
    EpochClaimedBy(OfficeId),
    RelaySignedBy(OperatorId),
}
