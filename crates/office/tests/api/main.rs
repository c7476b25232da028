//! The HTTP API of real offices.

#[path = "../harness/mod.rs"]
mod harness;
#[path = "../released/mod.rs"]
mod released;

mod accepting;
mod ageing;
mod bulletins;
mod channels;
mod crowding;
mod delivering;
mod fleet;
mod keeping;
mod keys;
mod large_files;
mod outbox;
mod page;
mod revoking;
mod scopes;
mod settings;
mod surface;
mod upgrade;
mod uploads;
mod workers;
