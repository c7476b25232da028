//! `splitmesh delegate settings`: signs settings for offices, and hands them to an observer.

use super::signatory::{Signatory, SignatoryArgs};
use super::{Report, delegate};
use crate::client::Client;
use crate::output::{count, some_of};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use splitmesh_api::SignedSettings;
use splitmesh_node::central::{Audience, SealedFile, Sheet, Sheets, Values, check_links};
use splitmesh_node::folder::Folder;
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::wire::LONGEST_DISPATCH;
use splitmesh_roster::Roster;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

const PATH: &str = "fleet/settings";
/// The rest of a dispatch is for what goes around them.
const LONGEST_FOR_ONE_OFFICE: usize = LONGEST_DISPATCH - 1024;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whom").requires("what"))]
#[command(group = clap::ArgGroup::new("what").requires("whom"))]
pub struct Args {
    /// The folder with the delegate's key
    #[arg(long)]
    dir: PathBuf,
    /// The observer that runs in this folder, which takes them to the offices
    #[arg(long, value_name = "DIR")]
    office: PathBuf,
    /// Lines as in settings.toml. They take the place of all earlier ones for the same office, group or all
    #[arg(value_name = "FILE.toml", group = "what")]
    file: Option<PathBuf>,
    /// Withdraw those earlier ones instead
    #[arg(long, group = "what")]
    remove: bool,
    /// For this office, over its groups' settings. Give it once for each
    #[arg(long = "for", value_name = "NAME", group = "whom")]
    offices: Vec<String>,
    /// For the offices that are in this group, now or later, over the settings for all
    #[arg(long, value_name = "G", group = "whom", value_parser = delegate::one_word)]
    group: Option<String>,
    /// For every office, now or later, headquarters too
    #[arg(long, group = "whom")]
    all: bool,
    /// With a new key: sign again all that the retired key had set
    #[arg(long, conflicts_with = "drop")]
    adopt: bool,
    /// With a new key: end all that the retired key had set
    #[arg(long)]
    drop: bool,
}

pub fn run(args: Args) -> Result<Report> {
    let values = args.file.as_deref().map(Values::read).transpose()?.unwrap_or_default();
    let signatory = delegate::open(SignatoryArgs::through(&args.dir, Some(args.office.clone())))?;
    let (roster, observer) = (&signatory.roster, Client::open(&args.office)?);
    check_links(&values.over(&OfficeSettings::default())?, roster)?;
    let audiences = audiences(&args, roster)?;

    // Either may be from a backup, so each is brought level with the other.
    let file = SealedFile::new(Folder::at(&args.dir).signed_settings_path(), &signatory.identity);
    let at_observer = observer.get::<SignedSettings>(PATH, &[])?.sheets;
    let before = file.load::<Sheets>()?.with_signed(&at_observer, roster).context("do not trust that office")?;
    let is_change = !audiences.is_empty() || args.adopt || args.drop;
    let mut sheets = if is_change { under_present_key(&signatory, &before, &args)? } else { before.clone() };
    let signed = Vec::from_iter(audiences.iter().map(|audience| sign(&signatory, &sheets, audience, &values)));
    sheets = sheets.with(signed);
    check_lengths(&sheets, roster)?;
    file.save(&sheets)?;
    let lacking = Sheets::from(sheets.beyond(&at_observer));
    if lacking.are_of_present_key(roster) {
        let kept = "they are signed and kept, but not passed on: run this again";
        observer.post_json(PATH, &SignedSettings { sheets: lacking }).context(kept)?;
    }
    Ok(if audiences.is_empty() { listing(&sheets, roster) } else { outcome(&audiences, &values, &before, roster) })
}

fn audiences(args: &Args, roster: &Roster) -> Result<BTreeSet<Audience>> {
    let offices = args.offices.iter().map(|name| Ok(Audience::Office(delegate::find(roster, name)?.0)));
    offices.chain(args.group.as_deref().map(Audience::group).or(args.all.then_some(Audience::All)).map(Ok)).collect()
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn sign(signatory: &Signatory, earlier: &Sheets, audience: &Audience, values: &Values) -> Sheet {
    let signed_at = earlier.next_date(audience, &signatory.roster, now_s());
    Sheet::sign(&signatory.identity, &signatory.roster, audience.clone(), signed_at, values)
}

/// A key always has a sheet for all, if only an empty one. So every office can be shown one, which ends a retired key's.
fn under_present_key(signatory: &Signatory, sheets: &Sheets, args: &Args) -> Result<Sheets> {
    if sheets.are_of_present_key(&signatory.roster) {
        return Ok(sheets.clone());
    }
    ensure!(args.adopt || args.drop || sheets.iter().all(|sheet| sheet.text.is_empty()), "{RETIRED}");
    let adopted =
        if args.adopt { sheets.adopted(&signatory.identity, &signatory.roster, now_s())? } else { Sheets::default() };
    let for_all =
        adopted.get(&Audience::All).is_none().then(|| sign(signatory, sheets, &Audience::All, &Values::default()));
    Ok(adopted.with(for_all))
}

const RETIRED: &str = "A retired key has signed the present settings. Offices go on with those that they run, and take no \
    more. Check the list that this command prints with only --dir and --office, and then add --adopt or --drop";

fn check_lengths(sheets: &Sheets, roster: &Roster) -> Result<()> {
    let length = |sheets: &Sheets| serde_json::to_vec(sheets).map_or(usize::MAX, |json| json.len());
    ensure!(length(sheets) + 1024 <= SignedSettings::LONGEST, SignedSettings::TOO_LONG);
    let is_over = |id| length(&sheets.for_office(id, roster)) > LONGEST_FOR_ONE_OFFICE;
    let over = Vec::from_iter(roster.offices().filter(|(id, _)| is_over(*id)).map(|(_, office)| office.name.clone()));
    ensure!(over.is_empty(), "the settings of {} would take over {} KiB", some_of(&over), LONGEST_FOR_ONE_OFFICE >> 10);
    Ok(())
}

fn in_words(values: &Values) -> String {
    Vec::from_iter(values.shown().iter().map(|(key, value)| format!("{key} = {value}"))).join("; ")
}

fn outcome(audiences: &BTreeSet<Audience>, values: &Values, before: &Sheets, roster: &Roster) -> Report {
    let names = Vec::from_iter(audiences.iter().map(|audience| audience.describe(roster)));
    let (whom, shown) = (some_of(&names), values.shown());
    let reached =
        roster.offices().filter(|(id, it)| !it.revoked && !Audience::of(*id, roster).is_disjoint(audiences)).count();
    let earlier = audiences.iter().filter_map(|audience| before.get(audience)?.values().ok());
    let ended =
        BTreeSet::from_iter(earlier.flat_map(|it| it.shown().into_keys()).filter(|key| !shown.contains_key(key)));
    let line = match (shown.is_empty(), ended.is_empty()) {
        (true, true) => format!("Nothing was set for {whom}."),
        (true, false) => format!("Withdrew the settings for {whom}."),
        (false, _) => format!("Signed for {whom}: {}.", in_words(values)),
    };
    let mut report = Report::new(line, json!({ "for": names, "values": shown, "ended": ended, "offices": reached }));
    report
        .lines
        .extend((!ended.is_empty()).then(|| format!("No longer set there: {}.", Vec::from_iter(ended).join(", "))));
    report.lines.push(match reached {
        0 => "That is no office yet. If it should be some, check the name.".into(),
        _ => format!(
            "The observer takes this to {}. `splitmesh fleet` shows how far it has got.",
            count(reached, "office")
        ),
    });
    report
}

fn listing(sheets: &Sheets, roster: &Roster) -> Report {
    let (mut lines, mut rows) = (Vec::new(), Vec::new());
    for sheet in sheets.iter().filter(|sheet| !sheet.text.is_empty()) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(sheet.signed_at.min(u32::MAX.into()));
        let (whom, at) = (sheet.audience.describe(roster), humantime::format_rfc3339_seconds(time).to_string());
        let values = sheet.values();
        let words = values.as_ref().map_or_else(|error| format!("unreadable, since {error:#}"), in_words);
        lines.push(format!("{at}  {whom}: {words}"));
        rows.push(json!({ "for": whom, "signed_at": at, "values": values.ok().map(|values| values.shown()) }));
    }
    let is_retired = !rows.is_empty() && !sheets.are_of_present_key(roster);
    lines.extend(rows.is_empty().then(|| "No settings are signed.".into()));
    lines.extend(is_retired.then(|| format!("{RETIRED}.")));
    Report { lines, json: json!({ "settings": rows, "retired": is_retired }) }
}
