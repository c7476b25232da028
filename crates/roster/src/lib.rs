//! The signed membership of a network.
