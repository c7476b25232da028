//! Reading requests and writing answers, whatever their path.
//!
//! In: `params`, and a body through `encoding`, `upload` and `multipart`. Out: `download`, `listing` and `long_poll`.
//! The `budget` bounds the memory of both.

pub mod budget;
pub mod download;
pub mod encoding;
pub mod listing;
pub mod long_poll;
pub mod multipart;
pub mod params;
pub mod upload;
