//! The `splitmesh` command, on networks of real processes.

mod administration;
mod agency;
mod api_tls;
mod budget;
mod common;
mod deployment;
mod doctor;
mod encryption;
mod fleet;
mod invitations;
mod large_files;
mod mailboxes;
mod members;
mod network;
mod office_faults;
mod once;
mod operations;
mod plan;
mod reading_at_members;
mod relays;
mod restart;
mod resuming;
mod send_recv;
mod terminal;
