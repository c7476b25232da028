//! A parcel between its arrival and the move of its cursor.

use super::cursors::Due;
use crate::MessageId;
use crate::store::{Content, Era};

/// The parcel that was next in its stream. Its cursor moves only after all that it causes, so no crash loses it.
pub(crate) struct Arrival {
    pub content: Content,
    pub(super) due: Due,
    pub(super) id: MessageId,
    pub(super) era: Era,
}
