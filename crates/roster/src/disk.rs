//! Rosters on disk: the format of any `file`, and the `own_file` that a node or a signer keeps.

pub mod file;
pub mod own_file;
