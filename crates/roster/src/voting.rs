//! Who confirms that a roster is current.
//!
//! An `edition` needs a `quorum` of the `electorate`, or the `anchor`. The delegate's `attestation` says who votes where
//! the relays cannot tell.

pub mod anchor;
pub mod attestation;
pub mod edition;
pub mod electorate;
pub mod quorum;
