//! How far an office has got with linking, which decides what it may send.

use crate::Time;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// It has no live link.
    Offline,
    Linking(Progress),
    /// The links that can be made have been made.
    Settled {
        at: Time,
    },
    /// It had settled, and has lost most of its links. Jammers can keep it from being quite offline.
    Starved,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Progress {
    pub since: Time,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    FirstLinks,
    /// A narrow plan is safe, and the rest are slow in coming.
    Usable,
    /// From starving. Its peers are waiting, so it does not wait for stragglers.
    Recovering,
}

/// The wanted links that are not live.
#[derive(Default)]
pub(super) struct Shortfall {
    /// These two may yet come up.
    pub dialling: usize,
    pub silent: usize,
    /// Those that have failed, of operators that once answered.
    pub missed: usize,
}

impl Standing {
    pub fn has_settled(self) -> bool {
        matches!(self, Self::Settled { .. } | Self::Starved)
    }

    pub fn is_usable(self) -> bool {
        self.has_settled() || matches!(self, Self::Linking(Progress { stage: Stage::Usable, .. }))
    }

    pub fn with_links(self, now: Time, has_links: bool) -> Self {
        match self {
            _ if !has_links => Self::Offline,
            Self::Offline => Self::Linking(Progress { since: now, stage: Stage::FirstLinks }),
            standing => standing,
        }
    }
}
