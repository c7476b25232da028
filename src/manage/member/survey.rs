//! What the members say of themselves, and what an administrator should do about it.

mod lines;
mod zones;

use super::Credentials;
use crate::output::{count, plain, say};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use splitmesh_api::{GroupStatus, MemberStatus, Phase, Role};
use splitmesh_group::{Member, MemberId, Removed, Status, admin};
use std::collections::BTreeSet;
use std::path::Path;

const UPGRADE_ALL: &str =
    "Members of 0.7 and before hear no other version: stop them all, and start all with one version.";

#[derive(Serialize)]
pub struct Survey {
    /// Whether any member serves.
    serving: bool,
    failures_to_spare: u16,
    /// How many members may be lost at once, when all serve.
    tolerates: u8,
    /// Any one zone can now be lost with its disks, and no mail with it.
    mail_outlives_zone: bool,
    /// The office would go on, too.
    zone_can_be_lost: bool,
    members: Vec<Row>,
    #[serde(skip)]
    answers: Vec<GroupStatus>,
    #[serde(skip)]
    own: MemberId,
    #[serde(skip)]
    next_member: MemberId,
    #[serde(skip)]
    removed: Vec<Removed>,
    /// What each member that serves says of itself.
    #[serde(skip)]
    own_rows: Vec<Member>,
    /// Those whose programs know a later edition than the log has.
    #[serde(skip)]
    upgraded: Vec<MemberId>,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    status: MemberStatus,
    /// In its own words. `None` if it does not answer.
    phase: Option<Phase>,
    version: Option<String>,
    waiting_for: Vec<MemberId>,
    /// It runs, under a version that this one cannot talk to.
    other_version: bool,
}

pub struct Concern {
    /// A stable name for scripts.
    pub name: &'static str,
    /// Whether it keeps a member from serving until somebody acts.
    pub is_problem: bool,
    pub detail: String,
    pub advice: String,
}

impl Survey {
    pub fn take(Credentials { seat, connector }: &Credentials) -> Result<Self> {
        let statuses = admin::list(seat, connector).or_else(|error| {
            let addresses = seat.peers.iter().chain([&seat.address]).cloned().collect();
            let running = admin::other_versions(connector, addresses)?.join(" and ");
            ensure!(running.is_empty(), "another version than this command's runs at {running}. {UPGRADE_ALL}");
            Err(error.into())
        })?;
        let mut survey = Self::of(seat.member, statuses);
        let silent = survey.members.iter().filter(|row| row.phase.is_none()).map(|row| row.status.address.clone());
        let others = admin::other_versions(connector, silent.collect())?;
        survey.members.iter_mut().for_each(|row| row.other_version = others.contains(&row.status.address));
        Ok(survey)
    }

    fn of(own: MemberId, statuses: Vec<Status>) -> Self {
        let answers: Vec<_> = statuses.iter().cloned().map(GroupStatus::from).collect();
        let leads = |it: &GroupStatus| it.members.iter().any(|row| row.id == it.member && row.role == Role::Leader);
        let is_current = |it: &GroupStatus| it.phase != Phase::Removed;
        let best_informed =
            answers.iter().max_by_key(|it| (it.phase == Phase::Serving, is_current(it), leads(it), it.members.len()));
        let row = |status: &MemberStatus| {
            let answer = answers.iter().find(|it| it.member == status.id);
            let waiting_for = answer.map(|it| it.waiting_for.clone()).unwrap_or_default();
            Row {
                status: status.clone(),
                phase: answer.map(|it| it.phase),
                version: answer.map(|it| it.version.clone()),
                waiting_for,
                other_version: false,
            }
        };
        let members = best_informed.iter().flat_map(|it| &it.members).map(row).collect();
        let tolerates = best_informed.map_or(0, |it| it.tolerates);
        let serving = best_informed.filter(|it| it.phase == Phase::Serving);
        let mail_outlives_zone = serving.is_some_and(|it| it.mail_outlives_zone);
        let zone_can_be_lost = serving.is_some_and(|it| it.zone_can_be_lost);
        let (serving, failures_to_spare) = (serving.is_some(), serving.map_or(0, |it| it.failures_to_spare));
        let own_row = |it: &Status| it.members.iter().find(|row| row.id == it.member && row.is_serving).cloned();
        let own_rows = statuses.iter().filter_map(own_row).collect();
        let edition = statuses.iter().map(|it| it.view.edition).max();
        let upgraded = statuses.iter().filter(|it| Some(it.knows) > edition).map(|it| it.member).collect();
        let best = best_informed.and_then(|best| statuses.into_iter().find(|it| it.member == best.member));
        let Status { next_member, removed, .. } = best.unwrap_or_default();
        Self {
            serving,
            failures_to_spare,
            tolerates,
            mail_outlives_zone,
            zone_can_be_lost,
            members,
            answers,
            own,
            next_member,
            removed,
            own_rows,
            upgraded,
        }
    }

    fn find(&self, id: MemberId) -> Option<&MemberStatus> {
        self.members.iter().map(|row| &row.status).find(|member| member.id == id)
    }

    fn runs_other_version(&self, id: MemberId) -> bool {
        self.members.iter().any(|row| row.status.id == id && row.other_version)
    }

    /// Of a member that may be removed. Also of the last few that were, so that a command which was cut off can be repeated.
    pub fn address_of(&self, id: MemberId) -> Result<String> {
        ensure!(!self.runs_other_version(id), "member {id} is running, under another version. {UPGRADE_ALL}");
        let removed = self.removed.iter().find(|it| it.id == id).map(|it| it.address.clone());
        let found = self.find(id).map(|member| member.address.clone()).or(removed);
        found.with_context(|| format!("there is no member {id}: `splitmesh member list` shows them"))
    }

    /// Whether members wait for it that do not know its address, since their disks date from before it was added.
    pub fn awaits_forgotten(&self, id: MemberId) -> bool {
        self.find(id).is_none() && self.answers.iter().any(|it| it.waiting_for.contains(&id))
    }

    /// What the member of this folder says, if it answers.
    pub fn own(&self) -> Option<&GroupStatus> {
        self.answers.iter().find(|it| it.member == self.own)
    }

    /// The other members that answer.
    pub fn others(&self) -> impl Iterator<Item = MemberId> {
        self.answers.iter().filter(|it| it.member != self.own && it.phase != Phase::Removed).map(|it| it.member)
    }

    pub fn summary(&self) -> String {
        let serving = self.members.iter().filter(|row| row.phase == Some(Phase::Serving)).count();
        let outlook = match (self.serving, self.failures_to_spare) {
            (false, _) => "the office has stopped".to_owned(),
            (true, 0) => "one more failure would stop the office".to_owned(),
            (true, spare) if self.zone_can_be_lost => format!("{spare} more can fail, or a whole zone can be lost"),
            (true, spare) => format!("{spare} more can fail"),
        };
        format!("{serving} of {} serving; {outlook}", count(self.members.len(), "member"))
    }

    pub fn show(&self, dir: &Path) -> Result<()> {
        let width = self.members.iter().map(|row| row.status.address.len()).fold(7, usize::max);
        say!("member  {:width$}  {}role     version  state", "address", self.zone_column("zone"));
        for Row { status: MemberStatus { id, address, zone, role, lag, leaving, slow, .. }, phase, version, .. } in
            &self.members
        {
            let state = match (phase, lag) {
                (None, _) if self.runs_other_version(*id) => "another version".to_owned(),
                (None, _) => "no answer".to_owned(),
                (Some(phase @ Phase::CatchingUp), Some(lag)) => format!("{phase}, {lag} behind"),
                (Some(phase), _) if *leaving => format!("{phase}, and being removed"),
                (Some(phase), _) if *slow => format!("{phase}, with a slow disk"),
                (Some(phase), _) => phase.to_string(),
            };
            say!(
                "{id:>6}  {:width$}  {}{:7}  {:7}  {}",
                plain(address),
                self.zone_column(&plain(zone.as_deref().unwrap_or("-"))),
                role.to_string(),
                plain(version.as_deref().unwrap_or_default()),
                state.replace('_', " ")
            );
        }
        say!("{}.", self.summary());
        say!("When all serve, it tolerates the loss of {} at once.", count(self.tolerates, "member"));
        for Concern { is_problem, detail, advice, .. } in self.concerns(dir) {
            say!("{}: {}. {advice}", if is_problem { "PROBLEM" } else { "warning" }, plain(&detail));
        }
        Ok(())
    }

    /// A repair gives up what it cannot read, so it is the last resort, and for the member that has applied the most.
    fn way_past_damage(&self) -> String {
        let own_row = |it: &GroupStatus| it.members.iter().find(|row| row.id == it.member).and_then(|row| row.lag);
        let furthest =
            self.answers.iter().min_by_key(|it| own_row(it).unwrap_or(u64::MAX)).map_or(self.own, |it| it.member);
        if self.serving {
            "It serves by itself once it has. Check that machine's disk.".into()
        } else if self.members.iter().any(|row| row.phase.is_none()) {
            "Erase nothing. Start every member that is down, or replace one that is gone for good.".into()
        } else {
            format!(
                "Erase nothing. If no other can, since all are damaged or far behind, stop member {furthest}, keep a copy of its \
                 `data`, run `splitmesh repair` there and start it. The others then copy it."
            )
        }
    }

    fn disk_concerns(&self) -> Vec<Concern> {
        let mut concerns = Vec::new();
        for MemberStatus { id, .. } in self.members.iter().map(|row| &row.status).filter(|it| it.disk_full) {
            let detail = format!(
                "member {id} is short of disk or cannot write to it, so the others hold new mail and carry its conversations"
            );
            let advice = "Free some space on it, or see its log. It takes its part again by itself.".to_owned();
            concerns.push(Concern { name: "member_disk_full", is_problem: false, detail, advice });
        }
        for MemberStatus { id, .. } in self.members.iter().map(|row| &row.status).filter(|it| it.slow) {
            let detail =
                format!("member {id} has a slow disk, so the others lead, hold new mail and carry its conversations");
            let advice =
                "Check that machine's disk, and what else uses it. It takes its part again by itself.".to_owned();
            concerns.push(Concern { name: "member_slow", is_problem: false, detail, advice });
        }
        concerns
    }

    fn upgrade_concern(&self) -> Option<Concern> {
        let rest: Vec<_> =
            self.members.iter().map(|row| row.status.id).filter(|id| !self.upgraded.contains(id)).collect();
        let next = rest.first().filter(|_| !self.upgraded.is_empty())?;
        let detail =
            format!("the upgrade has {} to go, so the office still works as before it", count(rest.len(), "member"));
        let advice = format!("Upgrade member {next} next. Once all serve with the new version, none can go back.");
        Some(Concern { name: "upgrade_under_way", is_problem: false, detail, advice })
    }

    pub fn concerns(&self, dir: &Path) -> Vec<Concern> {
        let declare_dead = |id: MemberId| {
            if self.runs_other_version(id) {
                return format!("Member {id} is running, under another version. {UPGRADE_ALL}");
            }
            let dir = dir.display();
            if self.awaits_forgotten(id) {
                return format!(
                    "These disks date from before member {id} was added, so it has later mail. Start it, or mend the \
                     line to it. Only if it is gone for good with that mail: \
                     splitmesh member remove {id} --dir {dir} --lose-mail"
                );
            }
            format!("Start member {id}. If it is gone for good: splitmesh member replace {id} --dir {dir} --out FOLDER")
        };
        let awaited: BTreeSet<_> = self.answers.iter().flat_map(|it| &it.waiting_for).copied().collect();
        let mut concerns = Vec::new();
        let is_forgotten = |id| self.serving && self.find(id).is_none() && id >= self.next_member;
        for answer in self.answers.iter().filter(|it| !is_forgotten(it.member)) {
            let Some(detail) = answer.why_not() else { continue };
            let (name, advice) = match (answer.phase, &answer.waiting_for[..]) {
                (Phase::Waiting, []) => {
                    ("members_not_found", "Check that it reaches the `peers` in its member.toml. If all the others were removed, set `has_company = false` there. If it has no others and has lost its `data`, restore a backup, or delete member.toml to start empty.".into())
                }
                (Phase::Waiting, absent) if absent.iter().any(|&id| self.runs_other_version(id)) => {
                    ("other_version", UPGRADE_ALL.into())
                }
                (Phase::Waiting, absent) => {
                    let steps = absent.iter().map(|&id| declare_dead(id)).collect::<Vec<_>>().join(" ; ");
                    ("waiting_for_member", format!("{steps} ; that needs --lose-mail while most voters are away or waiting"))
                }
                (Phase::CutOff, _) if self.zone_sizes().len() == 2 => ("no_majority", zones::REMAKE_A_ZONE.into()),
                (Phase::CutOff, _) => {
                    ("no_majority", "Start the other members, or mend the network between them.".into())
                }
                (Phase::Disputed, _) => {
                    let advice = "Erase nothing. Start every member that is down, and the majority decides. If none \
                        is down, keep a copy of each member's `data`, and start the damaged one with only `bodies` left in it.";
                    ("members_differ", advice.into())
                }
                (Phase::Damaged, _) => ("member_damaged", self.way_past_damage()),
                (Phase::Removed | Phase::Refused, _) => ("member_ending", "It is about to exit: read its log.".into()),
                _ if self.tolerates == 0 => {
                    let advice = "It serves by itself once it has. An office of one first needs a link to the relays.";
                    ("catching_up", advice.into())
                }
                _ => ("catching_up", "It serves by itself once it has.".into()),
            };
            let is_problem = match answer.phase {
                Phase::CatchingUp | Phase::Outvoted => false,
                Phase::Damaged => !self.serving,
                _ => true,
            };
            concerns.push(Concern { name, is_problem, detail, advice });
        }
        for GroupStatus { member, .. } in self.answers.iter().filter(|it| it.times_outvoted > 0) {
            let detail = format!(
                "the database of member {member} was damaged or differed from the others', and was copied afresh"
            );
            let advice = "No mail was affected. Check that machine's disk and memory, and restart it.".to_owned();
            concerns.push(Concern { name: "member_differed", is_problem: false, detail, advice });
        }
        let voters = || self.members.iter().filter(|row| row.status.role != Role::Learner);
        let spares_a_voter =
            voters().filter(|row| row.phase == Some(Phase::Serving)).count() > voters().count() / 2 + 1;
        for Row { status: MemberStatus { id, address, role, .. }, .. } in
            self.members.iter().filter(|row| row.phase.is_none())
        {
            let detail = match role {
                _ if awaited.contains(id) => continue,
                Role::Learner => {
                    format!("member {id} does not answer at {address}, so the others wait for it if most restart")
                }
                _ if spares_a_voter => {
                    format!("member {id} does not answer at {address}, so restart only one other at a time")
                }
                _ => format!("member {id} does not answer at {address}, so any other that reboots will wait for it"),
            };
            concerns.push(Concern { name: "member_down", is_problem: false, detail, advice: declare_dead(*id) });
        }
        concerns.extend(self.disk_concerns().into_iter().chain(self.upgrade_concern()));
        concerns.extend(self.broken_lines().chain(self.members_without_relays()));
        concerns.extend(self.zone_concern(dir));
        if is_forgotten(self.own) {
            let detail = format!("the others do not know of this folder's member {}, so their disks are old", self.own);
            let advice = "Erase nothing: this folder may have the only trace of later mail. Stop this member, keep \
                the folder, and add a new one. Applications must send again what the office no longer lists.";
            concerns.push(Concern { name: "member_forgotten", is_problem: true, detail, advice: advice.into() });
        } else if self.serving && self.own().is_none() && self.find(self.own).is_none() {
            let (detail, advice) =
                (format!("this folder's member {} has been removed", self.own), "Erase the folder.".into());
            concerns.push(Concern { name: "member_removed", is_problem: true, detail, advice });
        }
        if self.serving && self.failures_to_spare == 0 {
            let detail = "no member can be spared".to_owned();
            let advice = "Restart or upgrade none until at least three serve, and have checked and made their copies."
                .to_owned();
            concerns.push(Concern { name: "no_failure_to_spare", is_problem: false, detail, advice });
        }
        concerns
    }
}
