//! Ramp sharing of a message, and the tags on its shares.
