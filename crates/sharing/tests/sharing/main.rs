//! Tests of the real encoder, through its public interface.

mod bad_input;
mod crews;
mod decoding;
mod format;
mod secrecy;
mod support;
mod tags;
mod trains;
