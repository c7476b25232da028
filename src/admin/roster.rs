//! `splitmesh roster`: looking at a roster, and moving it about.

use super::publishing::{Publisher, VOID_OFFICE};
use super::rotation::open_handovers;
use super::{Report, differences, files};
use crate::output::{count, some_of};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use splitmesh_node::folder::Folder;
use splitmesh_roster::names::spelt_out;
use splitmesh_roster::quorum::{SECOND_QUORUM, may_make_second_quorum, removed_voters};
use splitmesh_roster::{Member, OfficeEntry, OfficeId, PublicKey, Roster, Signer, Update, file};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print who belongs to the network
    Show {
        /// A roster file, or a node's or signer's folder
        source: PathBuf,
        /// List every relay and office too
        #[arg(long)]
        all: bool,
    },
    /// Write a folder's roster to a file, to carry elsewhere. It holds no secret
    Export {
        /// A node's or signer's folder
        #[arg(long)]
        dir: PathBuf,
        file: PathBuf,
    },
    /// Take a roster's updates into a folder. A running office publishes them at once, and any node at its start
    Update {
        /// A node's or signer's folder
        #[arg(long)]
        dir: PathBuf,
        /// A roster file, or another folder
        source: PathBuf,
        /// The network's id, which `network sign` showed. A folder's first roster needs it, and the folder then keeps to that network
        #[arg(long, value_name = "ID")]
        network: Option<String>,
        /// Remove operators through a node that is stopped, or operators or relays through one that has no quorum. Give it only once their relays are known to be stopped, or the removal to be published
        // It is off, since relays that are only cut off may have a quorum of their own:
        // journal/bugs/admin-10-removal-makes-a-second-quorum.md.
        #[arg(long)]
        removed_are_stopped: bool,
    },
}

pub fn run(command: Command) -> Result<Report> {
    match command {
        Command::Show { source, all } => Ok(show(&files::read(&source)?, all)),
        Command::Export { dir, file } => {
            let folder = Folder::at(dir);
            let roster = folder.roster()?;
            files::check_replaceable(&file, &roster)?;
            let mut updates = roster.updates_since(&Default::default());
            if folder.token_path().exists() {
                updates.push(Update::origin(folder.identity()?.public()));
            }
            file::save_updates(&file, &updates)?;
            Ok(Report::new(format!("Wrote {}.", file.display()), json!({ "network": roster.network().to_string() })))
        }
        Command::Update { dir, source, network, removed_are_stopped } => {
            let (folder, offered) = (Folder::at(dir), files::read(&source)?);
            let id = offered.network().to_string();
            let is_expected = network.as_ref().is_none_or(|expected| expected.eq_ignore_ascii_case(&id));
            // Anybody can sign a network that lists this folder's key. The errors leave the file's id out, lest it be copied.
            ensure!(is_expected, "{} is the roster of another network than `--network` names", source.display());
            ensure!(
                network.is_some() || folder.roster_path().exists() || !folder.identity_path().exists(),
                "nothing was taken. A folder's first roster needs `--network ID`, or whoever made the file would choose its \
                 network. Ask the agency for the id, which `splitmesh roster show` prints at any of its nodes"
            );
            let enclosed = if source.is_dir() { Vec::new() } else { file::read_updates(&source)? };
            take(&folder, &offered, &enclosed, removed_are_stopped)
        }
    }
}

pub fn update(folder: &Folder, offered: &Roster, removed_are_stopped: bool) -> Result<Report> {
    take(folder, offered, &[], removed_are_stopped)
}

/// `enclosed` may have closings that the root's file holds back.
fn take(folder: &Folder, offered: &Roster, enclosed: &[Update], removed_are_stopped: bool) -> Result<Report> {
    let identity = folder.identity()?;
    let key = identity.public();
    let lock = folder.lock();
    let is_first = !folder.roster_path().exists();
    let before = if is_first { offered.clone() } else { folder.roster()? };
    let mut roster = before.clone();
    let new = match folder.settings_path().exists() {
        true => files::merge_for_node(&mut roster, offered)?,
        false => files::merge_for_signer(&mut roster, offered, key)?,
    };
    files::refuse_new_disputes(&before, &roster)?;
    refuse_revoked_closer(&before, offered, &roster, folder)?;
    let is_old = new == 0 && roster.digest() != offered.digest();
    let (is_running, mut published) = (lock.is_err() && folder.token_path().exists(), false);
    if is_running {
        let office = Publisher { removed_are_stopped, ..Publisher::open(folder.path())? };
        ensure!(
            before.member(&key).is_none() || roster.member(&key).is_some() || roster.is_void(key),
            "nothing was taken. That rotation was drafted on a roster that lacks this office, which could then not publish \
             it. Use another office, or have the new key hand it in with `take-over --office`"
        );
        if new > 0
            && offered.charter().delegate != roster.charter().delegate
            && before.awaits_take_over(Signer::Delegate)
        {
            // The closing may be on its way, and the office would keep a retired key's revocation that came just before.
            office.publish(&before, &[])?;
        }
        published = office.publish(&roster, &[Signer::Root, Signer::Delegate])?;
        roster = office.roster()?;
        if published && roster.apply_all(&roster.closings_due(enclosed, &identity))? > 0 {
            published = office.publish(&roster, &[Signer::Root])?;
        }
    } else {
        let _lock = lock.context("the folder is in use, and only an office takes updates while it runs")?;
        // A signer's new nodes spread it too. But its scripts must be able to catch up, and one operator is no side.
        // Vacancies pass, since a stopped node cannot tell them from those that were published while it was off.
        let is_risky = removed_voters(&before, &roster) > usize::from(!folder.settings_path().exists());
        ensure!(removed_are_stopped || !is_risky || !may_make_second_quorum(&before, &roster), SECOND_QUORUM);
        folder.roster_file()?.save(&roster)?;
    }
    refuse_retired_keys_voidings(&before, offered, &roster)?;
    let (network, name, role) = (roster.network().to_string(), roster.charter().name(), role(&roster, key));
    let outcome = match (is_first, is_running) {
        (true, _) => format!("Joined network {name}, id {network}."),
        _ if is_old => "That roster is older than this folder's, which never goes backward: nothing changed.".into(),
        (false, true) if !published && Publisher::open(folder.path())?.is_void()? => {
            format!("Took {}. {VOID_OFFICE}.", count(new, "new update"))
        }
        (false, true) => format!(
            "The running office took {}. {}",
            count(new, "new update"),
            Publisher::open(folder.path())?.publication(published)
        ),
        (false, false) => format!("Took {}.", count(new, "new update")),
    };
    let json = json!({ "network": network, "new": new, "older": is_old, "published": published, "role": role });
    let mut lines = vec![outcome, format!("This folder's key is {role}.")];
    lines.extend(open_handovers(&roster).into_iter().filter(|_| is_running));
    Ok(Report { lines, json })
}

/// Whoever has seized the office that a rotation was exported from may have its file too, and so could close the handover.
fn refuse_revoked_closer(before: &Roster, offered: &Roster, after: &Roster, folder: &Folder) -> Result<()> {
    let would_spread = before.charter().delegate != after.charter().delegate && folder.settings_path().exists();
    let is_at_risk = |key: PublicKey| {
        let is_unadopted = |(id, _)| after.unadopted(Signer::Delegate).contains(&Member::Office(id));
        offered.member(&key).is_some()
            && after.member(&key).is_none()
            && after.office_ever_with(key).is_some_and(is_unadopted)
    };
    ensure!(
        !would_spread || !after.charter().closers(Signer::Delegate).into_iter().any(is_at_risk),
        "nothing was taken. The office that this rotation was exported from has been revoked since, and could undo that. \
         Have the new key hand it in with `take-over`"
    );
    Ok(())
}

/// One that comes after the rotation is dropped, or may be once the handover is closed, so it is never published.
fn refuse_retired_keys_voidings(before: &Roster, offered: &Roster, after: &Roster) -> Result<()> {
    let unadopted = after.unadopted(Signer::Delegate);
    let is_retired_keys = after.charter().delegate != offered.charter().delegate;
    let is_at_risk = |(id, office): &(OfficeId, &OfficeEntry)| match office.revoked {
        true => is_retired_keys && !before.is_void(office.key) && unadopted.contains(&Member::Office(*id)),
        false => !office.former_keys.contains(&office.key),
    };
    let at_risk = after.offices().filter(|(_, office)| offered.is_void(office.key)).filter(is_at_risk);
    let names: Vec<_> = at_risk.map(|(_, office)| office.name.clone()).collect();
    ensure!(
        names.is_empty(),
        "that roster voids the key of {}, but a retired key signed that, so it does NOT last{}. The rest was taken. If it \
         is meant, revoke again with the delegate's present key",
        some_of(&names),
        match after.awaits_take_over(Signer::Delegate) {
            true => " unless `take-over` adopts it. That adopts a voiding unasked, and a successor only if told to",
            false => "",
        }
    );
    Ok(())
}

fn role(roster: &Roster, key: PublicKey) -> String {
    let operator = |id| roster.operator_name(id).unwrap_or_default();
    match (roster.member(&key), roster.signer_with(key)) {
        (Some(Member::Office(id)), _) => format!("office {}'s", roster.office(id).map_or("", |office| &office.name)),
        (Some(Member::Relay(slot)), _) => format!("the relay's in slot {} of {}", slot.index, operator(slot.operator)),
        (None, Some(Signer::Operator(id))) => format!("operator {}'s", operator(id)),
        (None, Some(_)) => "the delegate's".into(),
        (None, None) if roster.charter().roots.keys.contains(&key) => "a root's".into(),
        (None, None) if roster.was_revoked(&key) => "revoked".into(),
        (None, None) => "not in the roster".into(),
    }
}

fn show(roster: &Roster, all: bool) -> Report {
    let charter = roster.charter();
    let revoked = roster.offices().filter(|(_, office)| office.revoked).count();
    let mut lines = vec![
        format!("network   {}, id {}", charter.name(), roster.network()),
        format!(
            "charter   version {}; the next needs {} of {}",
            charter.version,
            charter.roots.quorum,
            root_count(roster)
        ),
        format!("policy    one operator, {} spies and {} jammers", charter.policy.spies, charter.policy.jammers),
        format!("sharing   {}", charter.sharing()),
        format!("offices   {} enrolled, {revoked} revoked", roster.offices().count() - revoked),
    ];
    for (id, operator) in charter.operators() {
        let relays = roster.relays().filter(|(slot, _)| slot.operator == id).count();
        let mut line =
            format!("operator  {}: {} in {}", operator.name, count(relays, "relay"), count(operator.slots, "slot"));
        if operator.owner != id {
            line += &format!(", same owner as {}", roster.operator_name(operator.owner).unwrap_or_default());
        }
        lines.push(if operator.removed { line + ", removed" } else { line });
    }
    lines.extend(anchors(roster).map(|name| format!("anchor    {name}")));
    lines.extend(observers(roster).map(|name| format!("observer  {name}")));
    let warnings = warnings(roster);
    lines.extend(warnings.iter().map(|warning| format!("warning   {warning}")));
    if all {
        lines.extend(member_lines(roster));
    }
    Report { lines, json: to_json(roster, &warnings) }
}

fn anchors(roster: &Roster) -> impl Iterator<Item = &str> {
    roster.named_anchors().filter_map(|id| Some(roster.office(id)?.name.as_str()))
}

fn observers(roster: &Roster) -> impl Iterator<Item = &str> {
    roster.observers().filter_map(|id| Some(roster.office(id)?.name.as_str()))
}

fn root_count(roster: &Roster) -> String {
    count(roster.charter().roots.keys.len(), "root key")
}

/// What a signer has yet to put right.
pub fn unfinished(roster: &Roster) -> Vec<String> {
    open_handovers(roster).into_iter().chain(roster.disputes().map(|it| differences::dispute(roster, it))).collect()
}

fn warnings(roster: &Roster) -> Vec<String> {
    let contested = roster.contested_keys().map(|key| format!("two slots list the key {key}, so it holds neither"));
    unfinished(roster).into_iter().chain(contested).chain(twin_warnings(roster)).collect()
}

pub fn twin_warnings(roster: &Roster) -> Vec<String> {
    let describe = |(id, name): (OfficeId, &str)| format!("#{} {}", id.0, spelt_out(name));
    let warning =
        |[first, second]: [_; 2]| format!("the offices {} and {} read the same", describe(first), describe(second));
    roster.twins().into_iter().map(warning).collect()
}

fn member_lines(roster: &Roster) -> impl Iterator<Item = String> {
    let relays = roster.relays().map(|(slot, relay)| {
        let operator = roster.operator_name(slot.operator).unwrap_or_default();
        format!(
            "relay     {}  {operator} slot {}: {} at {}",
            relay.key,
            slot.index,
            relay.name,
            relay.addresses().collect::<Vec<_>>().join(" and ")
        )
    });
    let offices = roster.offices().map(|(_, office)| {
        format!("office    {}  {}{}", office.key, office.name, if office.revoked { " (revoked)" } else { "" })
    });
    relays.chain(offices)
}

fn to_json(roster: &Roster, warnings: &[String]) -> Value {
    let (charter, name) = (roster.charter(), |id| roster.operator_name(id));
    let operators = charter.operators.iter().map(|operator| {
        json!({ "name": operator.name, "key": operator.signer.key.to_string(), "slots": operator.slots,
                "owner": name(operator.owner), "removed": operator.removed, "seeds": operator.seeds })
    });
    let relays = roster.relays().map(|(slot, relay)| {
        json!({ "name": relay.name, "operator": name(slot.operator), "slot": slot.index, "key": relay.key.to_string(),
                "address": relay.address, "second_address": relay.second_address, "site": relay.site,
                "mbit_s": relay.mbit_s })
    });
    let offices = roster.offices().map(|(id, office)| {
        let blocked = office.card.blocked.as_ref().map(|ids| ids.iter().map(|id| name(*id)).collect::<Vec<_>>());
        json!({ "id": id.0, "name": office.name, "key": office.key.to_string(), "revoked": office.revoked,
                "site": office.card.site, "links": office.card.links, "blocked": blocked, "groups": office.groups })
    });
    json!({
        "network": roster.network().to_string(),
        "name": charter.name(),
        "charter": charter.version,
        "roots": charter.roots.keys.iter().map(PublicKey::to_string).collect::<Vec<_>>(),
        "quorum": charter.roots.quorum,
        "policy": charter.policy,
        "sharing": charter.sharing(),
        "delegate": charter.delegate.key.to_string(),
        "operators": operators.collect::<Value>(),
        "relays": relays.collect::<Value>(),
        "offices": offices.collect::<Value>(),
        "anchors": anchors(roster).collect::<Vec<_>>(),
        "observers": observers(roster).collect::<Vec<_>>(),
        "warnings": warnings,
    })
}
