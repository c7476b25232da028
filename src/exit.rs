//! Exit codes, beyond 0 for success, 1 for an error and 2 for wrong usage.

use crate::client;
use std::io::ErrorKind;
use std::process::ExitCode;

pub const NO_SAFE_PLAN: u8 = 2;
pub const OFFICE_UNREACHABLE: u8 = 3;
pub const MESSAGE_FAILED: u8 = 4;
pub const NOTHING_YET: u8 = 5;
pub const CANNOT_TELL: u8 = 5;
/// What a shell reports for a program that SIGPIPE ended.
const BROKEN_PIPE: u8 = 141;

pub const HELP: &str = "\
Exit codes:
  0  success
  1  an error, or a problem that `doctor` or `audit check` found
  2  wrong usage, or `plan` found no safe plan
  3  the office is not running or cannot answer now: try again
  4  the message failed
  5  nothing yet: the inbox is empty, or the wait timed out; or an audit cannot tell";

/// Tells the user of an error, and picks its code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    if error.downcast_ref::<std::io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        return BROKEN_PIPE.into();
    }
    remark!("splitmesh: {error:#}");
    if client::may_pass(error) { OFFICE_UNREACHABLE.into() } else { ExitCode::FAILURE }
}
