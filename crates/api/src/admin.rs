//! What an administrator takes out or hands in: the `roster`, a `backup`, and the ledgers for an `audit`.

pub mod audit;
pub mod backup;
pub mod roster;
