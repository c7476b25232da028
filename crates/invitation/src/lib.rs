//! How an office joins by invitation. The office and the delegate talk through a reception, which neither trusts.
//!
//! | part | job |
//! | --- | --- |
//! | `line` | The invitation, and the card that it pins. Start here |
//! | `application` | What the office seals for the delegate, and the welcome that answers it |
//! | `code` | What a person reads to headquarters |
//! | `reception` | What the reception holds, and how it answers |

mod application;
mod code;
mod line;
mod reception;
#[cfg(test)]
mod tests;

pub use application::{Application, Ticket, Welcome, seal_roster};
pub use code::{BadCode, Code};
pub use line::{BadLine, Card, Invitation, Pin};
pub use reception::{
    Answer, Board, DelegateRequest, Filed, LONGEST_REQUEST, MOST_APPLICATIONS, Reception, Refusal, Request, Standing,
};

/// The bytes that stand for a message or a file here.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes into memory")
}
