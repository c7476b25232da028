//! Sending mail.
//!
//! `send`, `bulletins` and `tus` accept it, a large body by way of `staging`, and `room` knows why they are refused.
//! `messages` says what has become of it. `bundles` and `old_files` let one id stand for many messages, and
//! `batch_key` one key.

pub mod audience;
mod batch_key;
pub mod bulletins;
pub mod bundles;
pub(crate) mod excess;
pub mod exposure;
pub mod messages;
pub mod old_files;
pub mod room;
pub mod salts;
pub mod send;
pub mod staging;
pub mod tus;
