//! Tests of the real encoder, through its public interface.

mod bad_input;
mod decoding;
mod format;
mod resumed;
mod secrecy;
mod short;
mod support;
mod tags;
mod threads;
mod trains;
