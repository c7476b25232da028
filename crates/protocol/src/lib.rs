//! Offices and relays as state machines with no I/O.
