//! What a link driver sees of an office or a relay.

use crate::warning::Warning;
use crate::wire::{CheckedFrame, OutgoingFrame};
use crate::{Dispatch, Time};
use splitmesh_roster::{PublicKey, Update};

pub const MAX_FRAME: usize = 65_535;

/// Made by the machine, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkAction {
    Dial {
        link: LinkId,
        /// One or more, in order of preference. The first that connects is used.
        addresses: Vec<String>,
    },
    Send {
        link: LinkId,
        frame: Vec<u8>,
    },
    /// Flush what can be flushed, and close. No `on_closed` follows.
    Close {
        link: LinkId,
    },
    /// While it is on, TCP should resend every second, and not ever more rarely. A driver that cannot may ignore it.
    ResendOften {
        link: LinkId,
        is_on: bool,
    },
}

/// A [`LinkAction`] whose last work can be left to the thread that carries it out.
#[derive(Debug)]
pub enum UnsealedAction {
    Send { link: LinkId, frame: OutgoingFrame },
    Ready(LinkAction),
}

impl UnsealedAction {
    pub fn link(&self) -> LinkId {
        match self {
            Self::Send { link, .. } => *link,
            Self::Ready(
                LinkAction::Dial { link, .. }
                | LinkAction::Send { link, .. }
                | LinkAction::Close { link }
                | LinkAction::ResendOften { link, .. },
            ) => *link,
        }
    }

    pub fn seal(self) -> LinkAction {
        match self {
            Self::Send { link, frame } => LinkAction::Send { link, frame: frame.seal() },
            Self::Ready(action) => action,
        }
    }
}

impl From<LinkAction> for UnsealedAction {
    fn from(action: LinkAction) -> Self {
        match action {
            LinkAction::Send { link, frame } => Self::Send { link, frame: frame.into() },
            other => Self::Ready(other),
        }
    }
}

pub trait Machine {
    /// Someone has connected. `None` refuses them.
    fn on_incoming(&mut self, now: Time) -> Option<LinkId>;
    /// TLS has proved `key`. The machine checks it against the roster.
    fn on_connected(&mut self, now: Time, link: LinkId, key: PublicKey);
    /// A node with `key` speaks another protocol, older or newer. Its link closes, and the machine should say why.
    fn on_other_version(&mut self, _now: Time, _key: PublicKey) {}
    fn on_frame(&mut self, now: Time, link: LinkId, frame: &[u8]);
    /// The same, for a frame that this machine's [`TagChecker`](crate::wire::TagChecker) has passed.
    fn on_checked_frame(&mut self, now: Time, link: LinkId, checked: &CheckedFrame) {
        self.on_frame(now, link, &checked.frame().encode());
    }
    /// The link has ended, or its dial has failed.
    fn on_closed(&mut self, now: Time, link: LinkId);
    /// The driver holds too much unsent for the link, or has drained it.
    fn on_pressure(&mut self, now: Time, link: LinkId, blocked: bool);
    /// Call after each batch of inputs and when the returned time comes, then drain the polls.
    fn advance(&mut self, now: Time) -> Time;
    /// If nothing but the calls above has reached the machine since it last advanced, it need not again before this.
    fn turn_due(&self) -> Time {
        Time::ZERO
    }
    fn poll_link(&mut self) -> Option<LinkAction>;
    /// In place of [`Self::poll_link`], for a driver whose links are on other threads.
    fn poll_unsealed(&mut self) -> Option<UnsealedAction> {
        self.poll_link().map(UnsealedAction::from)
    }
    /// The driver may leave this long between turns, so that each takes more inputs at once.
    fn turn_gap(&self) -> Time {
        Time::ZERO
    }
    /// More frames are likely to follow the last, and may be left in their sockets this long.
    fn burst_gap(&self) -> Time {
        Time::ZERO
    }
    /// Its jobs are behind, so frames are better left in their sockets for a moment than read and dropped.
    fn is_backed_up(&self) -> bool {
        false
    }
    fn poll_notice(&mut self) -> Option<Notice>;
}

#[derive(Clone, Debug)]
pub enum Notice {
    /// Append it to the roster file.
    RosterUpdated(Update),
    Warning(Warning),
    /// An observer's request, or the reply to one of this office's.
    Dispatch(Dispatch),
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("this node's key is not in its roster as {0}; enrol it, or give it a newer roster")]
    NotEnrolled(&'static str),
}
