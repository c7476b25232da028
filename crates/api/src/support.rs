//! An observer's questions to another office, and that office's answers.
//!
//! `asking` has the paths, and `exchange` takes a request there and its reply back, in the words of `talk`. At the other
//! end `answering` replies, with only what `disclosure` lets out. Anything else that headquarters has to put to one
//! office is one more [`talk::Question`].

pub mod answering;
pub mod asking;
mod disclosure;
pub mod exchange;
pub mod talk;
