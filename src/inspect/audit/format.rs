//! An export is lines of JSON: a header, one line for each ledger, one for each [`Mark`], and a footer that signs all the
//! lines before it.

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_api::{AuditArrival, AuditCoverage, AuditEntry, AuditGap, AuditMoment};
use splitmesh_roster::OfficeId;
use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

pub const FORMAT: u32 = 3;
const DAY_S: u64 = 24 * 3600;
/// The end of the year 9999. No later date can be written.
const LAST_S: u64 = 253_402_300_799;

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub splitmesh_audit: u32,
    pub network: String,
    /// Format 1 names no office, and has no signature.
    pub office: Option<OfficeId>,
    #[serde(flatten)]
    pub period: Period,
    /// Version 0.3 does not say.
    pub made_on: Option<Day>,
    /// Version 0.4 does not say.
    pub coverage: Option<AuditCoverage>,
    /// Format 2 does not say, and has no marks.
    pub as_of: Option<AuditMoment>,
}

/// How far the mail from one start of a sender to one recipient has got, by the word of either, or what is lost of it.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mark {
    /// The last that the office has a ledger for, of any date.
    Keyed(String),
    Received(AuditArrival),
    Lost(Loss),
}

#[derive(Serialize, Deserialize)]
pub struct Loss {
    #[serde(flatten)]
    pub gap: AuditGap,
    /// The Unix time at which the last sound message before it was accepted. None of it can have left earlier.
    pub lost_from: Option<u64>,
}

/// What an office covers, once those ledgers are lost.
pub fn less_gap(coverage: AuditCoverage, gap: &AuditGap) -> AuditCoverage {
    let whole_from = coverage.whole_from.zip(gap.lost_until).map(|(from, lost)| from.max(lost.saturating_add(1)));
    AuditCoverage { whole_from, lost_ledgers: true, ..coverage }
}

/// Without it, an export that was cut short would pass.
#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub ledgers: u64,
    pub signature: Option<String>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::Args)]
pub struct Period {
    /// Only messages that may have left on this day or later, such as 2027-03-01 (UTC)
    #[arg(long, value_name = "DATE")]
    pub from: Option<Day>,
    /// Only messages accepted on this day or earlier
    #[arg(long, value_name = "DATE")]
    pub until: Option<Day>,
}

impl Period {
    pub fn validate(self) -> Result<()> {
        ensure!(self.from.zip(self.until).is_none_or(|(from, until)| from <= until), "--from is after --until");
        Ok(())
    }

    /// An end that `wanted` leaves open asks for nothing.
    pub fn covers(self, wanted: Self) -> bool {
        [wanted.from, wanted.until].into_iter().flatten().all(|day| self.holds(day.0 * DAY_S))
    }

    /// Mail that waited may have been keyed in any period from its acceptance on, so each of them takes it.
    pub fn takes(self, entry: &AuditEntry) -> bool {
        let until = Self { from: None, ..self };
        let Some(keyed_by) = entry.keyed_by else { return until.holds(entry.accepted_at) };
        // An office that has reached no relay dates mail by its own clock, which may be wrong either way.
        (entry.may_be_dated_ahead || until.holds(entry.accepted_at))
            && self.has_begun_by(keyed_by.max(entry.accepted_at))
    }

    pub fn ends_before(self, loss: &Loss) -> bool {
        loss.lost_from.is_some_and(|from| !Self { from: None, ..self }.holds(from))
    }

    /// With no first day asked for, that from which the office has every ledger.
    pub fn as_covered(self, coverage: Option<AuditCoverage>) -> String {
        match (self.from, coverage.map(|coverage| coverage.whole_from)) {
            (Some(_), _) | (_, None | Some(Some(0))) => self.to_string(),
            (None, Some(Some(whole_from))) => {
                format!(
                    "{} (earlier ones are INCOMPLETE)",
                    Self { from: Some(Day(whole_from.div_ceil(DAY_S))), ..self }
                )
            }
            (None, Some(None)) => format!("{self} (may be INCOMPLETE)"),
        }
    }

    pub fn has_begun_by(self, unix_s: u64) -> bool {
        Self { until: None, ..self }.holds(unix_s)
    }

    fn holds(self, unix_s: u64) -> bool {
        let day = Day::at(unix_s);
        self.from.is_none_or(|from| from <= day) && self.until.is_none_or(|until| day <= until)
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.from, self.until) {
            (None, None) => f.write_str("all dates"),
            (Some(from), None) => write!(f, "from {from}"),
            (None, Some(until)) => write!(f, "until {until}"),
            (Some(from), Some(until)) => write!(f, "{from} to {until}"),
        }
    }
}

/// A day in UTC, counted from 1970.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Day(u64);

impl Day {
    /// The earliest that it can have been.
    pub fn of(moment: &AuditMoment) -> Self {
        Self(moment.not_before_ms.unwrap_or(moment.at_ms) / 1000 / DAY_S)
    }

    pub fn at(unix_s: u64) -> Self {
        Self(unix_s / DAY_S)
    }

    pub fn after(unix_s: u64) -> Self {
        Self(unix_s / DAY_S + 1)
    }
}

impl FromStr for Day {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let start = humantime::parse_rfc3339(&format!("{text}T00:00:00Z"));
        let start = start.map_err(|_| anyhow!("write a date as YYYY-MM-DD, such as 2027-03-01"))?;
        Ok(Self(start.duration_since(UNIX_EPOCH)?.as_secs() / DAY_S))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start = humantime::format_rfc3339_seconds(
            UNIX_EPOCH + Duration::from_secs(self.0.saturating_mul(DAY_S).min(LAST_S)),
        );
        f.write_str(start.to_string().trim_end_matches("T00:00:00Z"))
    }
}

impl TryFrom<String> for Day {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Day> for String {
    fn from(day: Day) -> Self {
        day.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_holds_the_whole_of_its_first_and_last_days() {
        let period = Period { from: "1970-01-02".parse().ok(), until: "1970-01-03".parse().ok() };
        assert_eq!([DAY_S - 1, DAY_S, 3 * DAY_S - 1, 3 * DAY_S].map(|at| period.holds(at)), [false, true, true, false]);
        assert_eq!(period.to_string(), "1970-01-02 to 1970-01-03");
        assert!(["01/02/2027", "2027-02-30", ""].iter().all(|text| text.parse::<Day>().is_err()));
    }
}
