//! Which kinds of entries the log may have, and by which rules they are applied: docs/internals/replication.md#editions.

/// A program knows every edition up to its latest. The log's rises once all members serve with programs that know more.
pub type Edition = u16;

/// Raise it with any new kind or field of an entry, any change in an entry's outcome, and any new format of the store.
/// Each takes effect only in a [view](crate::View::edition) that has it.
pub const LATEST_EDITION: Edition = 0;
