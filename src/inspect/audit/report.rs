//! Checks many exports, and says what they show together.

use super::check::{Breach, Checked, Signature, check};
use super::comparison::Arrivals;
use super::doubt::Doubt;
use super::format::{Day, Period};
use crate::exit;
use crate::output::{self, count, plain, say, some_of};
use crate::parallel;
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use splitmesh_roster::Roster;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(
    mut_arg("from", |arg| arg.help("Every export must cover this day, such as 2027-03-01 (UTC)")),
    mut_arg("until", |arg| arg.help("Every export must cover this day too, and all between"))
)]
pub struct Options {
    #[command(flatten)]
    pub period: Period,
    /// Pass exports that have no signature, as those of version 0.2 and earlier
    // It is off, since anyone can alter those. Give it for old exports that were kept safe: journal/house.md.
    #[arg(long)]
    allow_unsigned: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

/// From the best to the worst.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    #[default]
    Passes,
    /// Nothing is wrong with the ledgers that are there, but some may be missing.
    CannotTell,
    /// There is evidence: a breach, a file that is not the export asked for, or the word of a recipient or the relays.
    Fails,
}

#[derive(Default, Serialize)]
struct Report {
    verdict: Verdict,
    network: String,
    ledgers: u64,
    /// Of those, the ledgers of short sharings.
    short: u64,
    breaches: Vec<Breach>,
    exports: Vec<Export>,
    /// The offices with no export that passes and is signed with their present key.
    missing: Vec<String>,
}

#[derive(Serialize)]
struct Export {
    file: String,
    #[serde(flatten)]
    checked: Option<Checked>,
    verdict: Verdict,
    /// Why it does not count.
    error: Option<String>,
    doubts: Vec<Doubt>,
}

/// What the exports must cover if no period is given.
#[derive(Clone, Copy)]
pub enum Periods {
    Any,
    /// That which most of them have.
    Same,
}

/// Each source is an export, or a folder of them.
pub fn run(sources: &[PathBuf], roster: &Roster, options: &Options, periods: Periods) -> Result<ExitCode> {
    let files = files_in(sources)?;
    let mut report = Report { network: roster.network().to_string(), ..Report::default() };
    let threads = std::thread::available_parallelism()?.get();
    let all = parallel::map(&files, threads, |file| check(file, roster));
    let period = match periods {
        Periods::Same if options.period == Period::default() => commonest_period(all.iter().flatten()),
        _ => options.period,
    };
    let signed = all.iter().flatten().filter(|checked| checked.signature == Signature::Good);
    let arrivals = Arrivals::in_exports(signed.map(|checked| &checked.marks));
    for (file, checked) in files.iter().zip(all) {
        let (fault, doubts, mut checked) = match checked {
            Err(error) => (Some(format!("{error:#}")), Vec::new(), None),
            Ok(checked) => {
                let fault = signature_fault(checked.signature, options).map(str::to_owned);
                let fault = fault.or_else(|| period_fault(&checked, period, &arrivals, roster));
                let doubts = if fault.is_none() { doubts(&checked, period) } else { Vec::new() };
                (fault, doubts, Some(checked))
            }
        };
        if let Some(fault) = &fault {
            remark!("splitmesh: {}", plain(&format!("{} does not pass: {fault}", file.display())));
        }
        let mut breaches = checked.as_mut().map(|it| std::mem::take(&mut it.breaches)).unwrap_or_default();
        let verdict = match () {
            _ if fault.is_some() || !breaches.is_empty() => Verdict::Fails,
            _ if doubts.is_empty() => Verdict::Passes,
            _ => Verdict::CannotTell,
        };
        report.verdict = report.verdict.max(verdict);
        report.ledgers += checked.as_ref().map_or(0, |it| it.ledgers);
        report.short += checked.as_ref().map_or(0, |it| it.short);
        report.breaches.append(&mut breaches);
        let error = fault.or_else(|| doubts.first().map(|doubt| doubt.reason.clone()));
        report.exports.push(Export { file: file.display().to_string(), checked, verdict, error, doubts });
    }
    let checked = report.exports.iter().filter(|export| export.error.is_none()).flat_map(|export| &export.checked);
    let signed = checked.filter(|checked| checked.signature == Signature::Good);
    let signers: BTreeSet<_> = signed.filter_map(|checked| checked.office.as_ref()).collect();
    let silent = roster.offices().filter(|(_, office)| !office.revoked && !signers.contains(&office.name));
    report.missing = silent.map(|(_, office)| office.name.clone()).collect();

    if options.json { output::json(&report) } else { show(&report, roster) }?;
    Ok(match report.verdict {
        Verdict::Passes => ExitCode::SUCCESS,
        Verdict::CannotTell => exit::CANNOT_TELL.into(),
        Verdict::Fails => ExitCode::FAILURE,
    })
}

fn files_in(sources: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = BTreeSet::new();
    for source in sources {
        if source.is_dir() {
            let entries = source.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
            let entries = entries.with_context(|| format!("cannot list {}", source.display()))?.into_iter();
            let shown = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
            files.extend(shown.map(|entry| entry.path()).filter(|path| path.is_file()));
        } else {
            files.insert(source.clone());
        }
    }
    ensure!(!files.is_empty(), "there is no export to check");
    Ok(files.into_iter().collect())
}

fn commonest_period<'a>(exports: impl Iterator<Item = &'a Checked>) -> Period {
    let mut counts = BTreeMap::<Period, usize>::new();
    exports.for_each(|export| *counts.entry(export.period).or_default() += 1);
    counts.into_iter().max_by_key(|(_, count)| *count).unwrap_or_default().0
}

fn claimed(export: &Checked, wanted: Period) -> Period {
    Period { from: wanted.from.or(export.period.from), until: wanted.until.or(export.period.until) }
}

fn period_fault(export: &Checked, wanted: Period, arrivals: &Arrivals, roster: &Roster) -> Option<String> {
    if !export.period.covers(wanted) {
        return Some(format!("it covers {}, and the audit {wanted}", export.period));
    }
    // If its office could not date what has expired, any ledger may have. That is a doubt.
    let kept_from = export.coverage.map_or(Some(0), |coverage| coverage.kept_from.or(coverage.whole_from))?;
    let period = claimed(export, wanted);
    arrivals.gap(&export.marks, kept_from, period, roster).or_else(|| {
        let at = export.coverage?.rolled_back_at.filter(|at| *at >= kept_from && period.has_begun_by(*at))?;
        Some(format!(
            "on {} the relays knew of a run of its office that its disk lacked. That disk has gone back, or another \
             machine has its key; export it with --from {}, and use an export from before for the days until then",
            Day::at(at),
            Day::after(at)
        ))
    })
}

fn doubts(export: &Checked, wanted: Period) -> Vec<Doubt> {
    let period = claimed(export, wanted);
    let of_days = [
        export.coverage.and_then(|coverage| Doubt::if_incomplete(period, coverage)),
        export.coverage.and_then(|coverage| Doubt::if_unwitnessed(period, coverage)),
        export.made_on.and_then(|made_on| Doubt::if_unfinished(period, made_on)),
    ];
    of_days.into_iter().flatten().chain(export.damaged.iter().cloned()).collect()
}

fn signature_fault(signature: Signature, options: &Options) -> Option<&'static str> {
    match signature {
        Signature::Bad => Some("its office did not sign it as it stands, or did so with a key that this roster lacks"),
        Signature::Missing if !options.allow_unsigned => {
            Some("it has no signature; add --allow-unsigned to accept that")
        }
        _ => None,
    }
}

fn show(report: &Report, roster: &Roster) -> Result<()> {
    say!("network {}, charter version {}", report.network, roster.charter().version);
    for checked in report.exports.iter().filter_map(|export| export.checked.as_ref()) {
        let signature = match checked.signature {
            Signature::Good => "signed",
            Signature::RevokedKey => "signed by a key that has since been REVOKED",
            Signature::Missing => "NOT SIGNED",
            Signature::Bad => "BAD SIGNATURE",
        };
        let office = plain(checked.office.as_deref().unwrap_or("an unnamed office"));
        say!(
            "{office}: {}, {}, {signature}",
            count(checked.ledgers, "ledger"),
            checked.period.as_covered(checked.coverage)
        );
    }
    for breach in &report.breaches {
        say!("BREACH {}: {}", plain(&breach.id), breach.reason);
    }
    for export in &report.exports {
        let office = export.checked.as_ref().and_then(|it| it.office.as_ref()).unwrap_or(&export.file);
        for Doubt { days, reason, .. } in &export.doubts {
            say!("CANNOT TELL {}", plain(&format!("{office}, {days}: {reason}")));
        }
    }
    if !report.missing.is_empty() {
        let (offices, names) = (count(report.missing.len(), "office"), plain(&some_of(&report.missing)));
        say!("No signed export that passes from {offices}: {names}.");
    }
    if report.short > 0 {
        say!("Short shares, whose secrecy rests on a cipher too: {}.", count(report.short, "ledger"));
    }
    let with = |verdict| report.exports.iter().filter(|export| export.verdict == verdict).count();
    let sentence = |verdict, words| match with(verdict) {
        0 => String::new(),
        exports => format!(" {} {words}.", count(exports, "export")),
    };
    say!(
        "{} checked against one operator and {} more relays: {} in breach.{}{}",
        count(report.ledgers, "ledger"),
        roster.rules().policy.coalition_relays(),
        report.breaches.len(),
        sentence(Verdict::Fails, "did not pass"),
        sentence(Verdict::CannotTell, "may lack ledgers, so the audit cannot tell")
    );
    Ok(())
}
