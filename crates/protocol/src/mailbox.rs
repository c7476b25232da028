//! Mail for an office that is away goes sealed to its mailbox, in *parcels*: messages on a channel of their own.
//!
//! | who | does | module |
//! | --- | --- | --- |
//! | the sender | finds the recipient away | `absence` |
//! | | seals its mail, at a pace that the mailbox can take | `depositor`, `pace` |
//! | the mailbox | holds a parcel, or refuses it | `mailroom` |
//! | | knows for whom one is under way | `deposits` |
//! | the recipient | opens mail, and answers with receipts | `opener` |
//! | | renews and erases the keys that mail is sealed to | `keyring` |
//!
//! `parcel` has the format. Both routes share the sender's `Outbox` and the recipient's [`crate::order::Cursors`], which
//! decide on order and repeats. The modules named `mailbox` in `office` and `conversation` only connect these parts.

mod absence;
mod depositor;
mod deposits;
mod keyring;
mod mailroom;
mod opener;
mod pace;
mod parcel;
mod rejection_note;

pub(crate) use absence::Absence;
pub(crate) use depositor::{Depositor, SealingTurn, parcel_for};
pub(crate) use deposits::Deposits;
pub use keyring::Keyring;
pub(crate) use keyring::{Review, Step};
pub(crate) use mailroom::{Disposal, Mailroom};
pub use opener::OwedReceipt;
pub(crate) use opener::{Opener, Outcome, SealedMail};
pub(crate) use pace::NotePace;
pub(crate) use parcel::Addressee;
pub use parcel::{
    Address, Item, Keeping, Opened, Outlasts, PairSecret, Receipt, SealedDeadline, SealedHeader, WordsKey,
};
pub use rejection_note::{Heard, RejectionNote, Words};
