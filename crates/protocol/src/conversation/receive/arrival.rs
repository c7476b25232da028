//! A parcel between its arrival and the move of its cursor.

use crate::store::{Content, Era, Incoming};

/// The parcel that was next in its stream. Its cursor moves only after all that it causes, so no crash loses it.
pub(crate) struct Arrival {
    pub content: Content,
    pub(super) parcel: Incoming,
    pub(super) era: Era,
}
