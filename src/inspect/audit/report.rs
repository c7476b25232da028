//! Checks many exports, and says what they show together.

use super::check::{Breach, Checked, Signature, check};
use super::comparison::Arrivals;
use super::format::Period;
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
    /// Pass this office's export though its relays could not rule out a rollback, as after a crash or days off. Give it once for each. The name can be left out if only one office needs it
    // It is off, since a rollback hides ledgers. Give it if no disk was put back: journal/unwitnessed.md.
    #[arg(long, value_name = "OFFICE", num_args = 0..=1, require_equals = true)]
    allow_unwitnessed: Option<Vec<String>>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    network: String,
    ledgers: u64,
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
    /// Why it does not count.
    error: Option<String>,
    /// Only the auditor's word rules out a rollback.
    waived: bool,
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
    let named = options.allow_unwitnessed.iter().flatten().map(|name| roster.find_office(name));
    let mut waived = named.collect::<Result<BTreeSet<_>, _>>()?;
    let files = files_in(sources)?;
    let mut report = Report { network: roster.network().to_string(), ..Report::default() };
    let threads = std::thread::available_parallelism()?.get();
    let all = parallel::map(&files, threads, |file| check(file, roster));
    let period = match periods {
        Periods::Same if options.period == Period::default() => commonest_period(all.iter().flatten()),
        _ => options.period,
    };
    let in_doubt = BTreeSet::from_iter(all.iter().flatten().filter_map(|it| doubt(it, period).and(it.marks.office)));
    // With more, one office's known crash would hide another's rollback.
    if options.allow_unwitnessed.as_ref().is_some_and(Vec::is_empty) && in_doubt.len() == 1 {
        waived = in_doubt;
    }
    let signed = all.iter().flatten().filter(|checked| checked.signature == Signature::Good);
    let arrivals = Arrivals::in_exports(signed.map(|checked| &checked.marks));
    for (file, mut checked) in files.iter().zip(all) {
        let is_waived = checked.as_ref().is_ok_and(|it| {
            it.marks.office.is_some_and(|office| waived.contains(&office)) && doubt(it, period).is_some()
        });
        let error = match &mut checked {
            Err(error) => Some(format!("{error:#}")),
            Ok(checked) => {
                report.ledgers += checked.ledgers;
                report.breaches.append(&mut checked.breaches);
                let fault = signature_fault(checked.signature, options).map(str::to_owned);
                fault.or_else(|| period_fault(checked, period, &arrivals, roster, is_waived))
            }
        };
        if let Some(error) = &error {
            remark!("splitmesh: {}", plain(&format!("{} does not pass: {error}", file.display())));
        }
        report.exports.push(Export {
            file: file.display().to_string(),
            checked: checked.ok(),
            error,
            waived: is_waived,
        });
    }
    let checked = report.exports.iter().filter(|export| export.error.is_none()).flat_map(|export| &export.checked);
    let signed = checked.filter(|checked| checked.signature == Signature::Good);
    let signers: BTreeSet<_> = signed.filter_map(|checked| checked.office.as_ref()).collect();
    let silent = roster.offices().filter(|(_, office)| !office.revoked && !signers.contains(&office.name));
    report.missing = silent.map(|(_, office)| office.name.clone()).collect();

    if options.json { output::json(&report) } else { show(&report, roster) }?;
    let passes = report.breaches.is_empty() && report.exports.iter().all(|export| export.error.is_none());
    Ok(if passes { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
    Period { from: wanted.from.or(export.period.from), ..wanted }
}

fn doubt(export: &Checked, wanted: Period) -> Option<String> {
    claimed(export, wanted).doubt(export.coverage?, export.office.as_deref().unwrap_or("OFFICE"))
}

fn period_fault(
    export: &Checked,
    wanted: Period,
    arrivals: &Arrivals,
    roster: &Roster,
    is_waived: bool,
) -> Option<String> {
    if !export.period.covers(wanted) {
        return Some(format!("it covers {}, and the audit {wanted}", export.period));
    }
    let claimed = claimed(export, wanted);
    if let Some(gap) = export.coverage.and_then(|coverage| claimed.gap(coverage)) {
        return Some(gap);
    }
    let whole_from = export.coverage.and_then(|coverage| coverage.whole_from);
    if let Some(gap) = arrivals.gap(&export.marks, whole_from.unwrap_or(0), claimed, roster) {
        return Some(gap);
    }
    if let Some(doubt) = doubt(export, wanted).filter(|_| !is_waived) {
        return Some(doubt);
    }
    Period { until: wanted.until.or(export.period.until), ..claimed }.why_early(export.made_on?)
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
    let waived = report.exports.iter().filter(|export| export.waived && export.error.is_none());
    for office in BTreeSet::from_iter(waived.filter_map(|export| export.checked.as_ref()?.office.as_ref())) {
        say!("{} passes only on your word that its disk was not put back.", plain(office));
    }
    if !report.missing.is_empty() {
        say!("No signed export from {}: {}.", count(report.missing.len(), "office"), plain(&some_of(&report.missing)));
    }
    let failed = report.exports.iter().filter(|export| export.error.is_some()).count();
    say!(
        "{} checked against one operator and {} more relays: {} in breach.{}",
        count(report.ledgers, "ledger"),
        roster.rules().policy.coalition_relays(),
        report.breaches.len(),
        if failed > 0 { format!(" {} did not pass.", count(failed, "export")) } else { String::new() }
    );
    Ok(())
}
