//! Which dates of mail can be believed.
//!
//! A machine that was paused with all its clocks dates mail early, and cannot know it until its relays next answer.
//! So a date stands only if the mail arrives soon after it, or a [`Stamp`] has borne it out.

use super::Stamp;
use crate::Time;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use splitmesh_sharing::Envelope;
use std::num::NonZeroU32;

/// A date that may be further out than this is an estimate.
const AGREEMENT_MS: u64 = 60_000;
pub(crate) const DATE_AGREEMENT: Time = Time::from_millis(AGREEMENT_MS);

/// Network time less running time and sleep, to the nearest second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct ClockOffset(NonZeroU32);

impl ClockOffset {
    const ROUNDING_MS: u64 = 1_000;

    pub fn of(offset: Time) -> Option<Self> {
        NonZeroU32::new(offset.as_secs_f64().round() as u32).map(Self)
    }

    pub(super) fn get(self) -> Time {
        Time::from_secs(self.0.get().into())
    }

    /// For mail that was accepted before its start had heard the time.
    pub(crate) fn correct_date(self, envelope: &mut Envelope) {
        let Some((at_ms, said)) = envelope.undated_at_ms.zip(envelope.sent_at_ms) else { return };
        let date = at_ms.saturating_add(u64::from(self.0.get()) * 1000);
        envelope.sent_at_ms = Some(if said.abs_diff(date) < Self::ROUNDING_MS { said } else { date });
        // If they differ, a pause of the whole machine may have come between, so the doubt stays.
        envelope.undated_at_ms.take_if(|_| said.abs_diff(date) < AGREEMENT_MS);
    }
}

/// The dates of one start's mail that its stamps have borne out, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct CheckedDates {
    #[n(0)]
    pub until: u64,
    /// Not those after the first of these, and up to the second.
    #[n(1)]
    pub except: Option<(u64, u64)>,
}

impl CheckedDates {
    pub(crate) const ALL: Self = Self { until: u64::MAX, except: None };
    /// Offers leave them out until mail is this old, since its prompt arrival is proof enough.
    pub(crate) const NEEDED_AFTER: Time = Time::from_millis(AGREEMENT_MS / 2);

    pub(crate) fn cover(self, envelope: &Envelope) -> bool {
        let is_excepted = |date| self.except.is_some_and(|(after, to)| after < date && date <= to);
        envelope.sent_at_ms.is_some_and(|date| date <= self.until && !is_excepted(date))
    }
}

/// For mail whose date its sender has not checked, and which arrives no later than `arrival`.
pub(crate) fn doubt_date_if_late(envelope: &mut Envelope, arrival: Option<Time>) {
    let is_late = |said: u64| arrival.is_none_or(|it| it.as_millis() > said.saturating_add(AGREEMENT_MS).into());
    if envelope.sent_at_ms.is_some_and(is_late) {
        // Only its presence counts once the mail is delivered.
        envelope.undated_at_ms = Some(0);
    }
}

/// How far a start has got in checking its dates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dating {
    pub checked: CheckedDates,
    /// The order of the last message that needs no check.
    up_to: u64,
    /// No later message was dated by a lower offset of network time from running time.
    pub(super) least_offset: Option<Time>,
}

impl Dating {
    /// The store, which has `accepted` so many messages, dates the next by `offset`.
    pub(crate) fn on_clock(&mut self, offset: Time, accepted: u64) {
        if self.least_offset.is_none() || self.up_to == accepted {
            (self.least_offset, self.up_to) = (Some(offset), accepted);
        }
        self.least_offset = self.least_offset.min(Some(offset));
    }

    /// Dates go on from where they were, by the machine's word for its length.
    pub(crate) fn on_sleep(&mut self, sleep: Time) {
        self.least_offset.iter_mut().for_each(|least| *least += sleep);
    }

    /// `offset` is the one that dates mail now.
    pub(crate) fn on_stamp(&mut self, stamp: Stamp, offset: Time) {
        let Some(least) = self.least_offset.filter(|_| stamp.up_to > self.up_to) else { return };
        let [believed, latest] = [stamp.as_of + least, stamp.network_time].map(|time| time.as_millis() as u64);
        let CheckedDates { until, except } = &mut self.checked;
        if latest <= believed + AGREEMENT_MS {
            *until = ((stamp.as_of + offset).as_millis() as u64).clamp(believed, believed + AGREEMENT_MS);
        } else {
            *except = Some(except.map_or((*until, latest), |(after, to)| (after.min(*until), to.max(latest))));
            self.least_offset = Some(offset);
        }
        self.up_to = stamp.up_to;
    }
}
