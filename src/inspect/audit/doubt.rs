//! The days of which an honest export cannot show that it has every ledger.

use super::format::{Day, Period};
use serde::Serialize;
use splitmesh_api::AuditCoverage;

#[derive(Clone, Serialize)]
pub struct Doubt {
    pub cause: Cause,
    #[serde(flatten)]
    pub days: Period,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The office does not claim to have every ledger of those days.
    Incomplete,
    Unwitnessed,
    Unfinished,
    Damaged,
}

impl Doubt {
    /// It concerns the days of `period` up to `last`.
    fn until(last: Day, period: Period, cause: Cause, reason: String) -> Self {
        Self { cause, days: Period { until: Some(period.until.map_or(last, |it| it.min(last))), ..period }, reason }
    }

    /// With no first day, a period reaches as far back as the office keeps ledgers.
    pub fn if_incomplete(period: Period, coverage: AuditCoverage) -> Option<Self> {
        let Some(whole_from) = coverage.whole_from else {
            let reason = "its office could not tell which ledgers it lacks; export it again once it is online".into();
            return Some(Self { cause: Cause::Incomplete, days: period, reason });
        };
        let from = period.from.or(coverage.lost_ledgers.then_some(Day::at(0)))?;
        let last = whole_from.checked_sub(1).map(Day::at).filter(|last| from <= *last)?;
        let reason = format!(
            "its office has every ledger only from {}, as it forgot or lost earlier ones, or its store or key was moved, \
             replaced or restored; export it with that --from, and use an export from before for the days until then",
            Day::after(whole_from - 1)
        );
        Some(Self::until(last, period, Cause::Incomplete, reason))
    }

    pub fn if_unwitnessed(period: Period, coverage: AuditCoverage) -> Option<Self> {
        let day = Day::at(coverage.unwitnessed_at.filter(|at| period.has_begun_by(*at))?);
        let reason = format!(
            "its relays could not vouch for its office's start on {day}. A crash, days off or a run with no link look \
             the same as a disk that was put back, so ask that office whether one was"
        );
        Some(Self::until(day, period, Cause::Unwitnessed, reason))
    }

    pub fn if_unfinished(period: Period, made_on: Day) -> Option<Self> {
        let last = period.until.filter(|last| made_on <= *last)?;
        let reason =
            format!("it was made before its office had heard that {last} was over; export it again after that");
        Some(Self { cause: Cause::Unfinished, days: Period { from: period.from.max(Some(made_on)), ..period }, reason })
    }

    pub fn of_damaged(id: &str, days: Period) -> Self {
        let reason = format!("its office's copy of the ledger of {id} is damaged, so it proves nothing");
        Self { cause: Cause::Damaged, days, reason }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_S: u64 = 24 * 3600;
    const WHOLE: AuditCoverage = AuditCoverage {
        whole_from: Some(0),
        kept_from: Some(0),
        lost_ledgers: false,
        unwitnessed_at: None,
        rolled_back_at: None,
    };

    fn days(from: u64, until: u64) -> Period {
        Period { from: Some(Day::at(from * DAY_S)), until: Some(Day::at(until * DAY_S)) }
    }

    #[test]
    fn a_doubt_names_only_the_days_that_it_concerns() {
        let named = |doubt: Option<Doubt>| doubt.map(|it| it.days);
        let whole_from = |at| named(Doubt::if_incomplete(days(3, 6), AuditCoverage { whole_from: at, ..WHOLE }));
        assert!(whole_from(Some(3 * DAY_S)).is_none());
        assert!(whole_from(Some(3 * DAY_S + 1)) == Some(days(3, 3)));
        assert!(whole_from(Some(9 * DAY_S)) == Some(days(3, 6)) && whole_from(None) == Some(days(3, 6)));
        assert!(Doubt::if_incomplete(Period::default(), AuditCoverage { whole_from: None, ..WHOLE }).is_some());

        let start = |at| named(Doubt::if_unwitnessed(days(3, 6), AuditCoverage { unwitnessed_at: Some(at), ..WHOLE }));
        assert!(start(3 * DAY_S - 1).is_none());
        assert!(start(4 * DAY_S) == Some(days(3, 4)) && start(9 * DAY_S) == Some(days(3, 6)));

        let made_on = |day| named(Doubt::if_unfinished(days(3, 6), Day::at(day * DAY_S)));
        assert!(made_on(7).is_none());
        assert!(made_on(5) == Some(days(5, 6)) && made_on(1) == Some(days(3, 6)));
    }
}
