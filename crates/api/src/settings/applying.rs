//! An office's side: it takes sheets, starts again with them, and judges their trial. Members do so one at a time.

use crate::error::Result;
use crate::inbox::rfc3339;
use crate::members::group::GroupStatus;
use crate::members::peers;
use crate::types::{SettingValue, SettingsStatus};
use crate::{Api, Certificate};
use splitmesh_node::central::{Sheets, Stage, Trial, Verdict};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_protocol::wire::SettingsReport;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// Also the time for the answer to leave, and for the other members to take the same sheets.
const LOOK_FOR_TURN_EVERY: Duration = Duration::from_secs(2);

/// The outcome shows in the office's next report, and an observer offers again what a member has missed.
pub async fn take(api: &Api, sheets: Sheets) {
    futures_util::join!(take_here(api, &sheets), peers::pass_settings_on(api, &sheets));
}

pub async fn take_here(api: &Api, sheets: &Sheets) {
    let confirmed =
        api.office.ask(|office, _, now| office.status(now).rules_confirmed.then(|| office.roster().clone()));
    let Ok(Some(roster)) = confirmed.await else { return };
    match api.from_headquarters.central.lock().take(sheets, api.office.id, &roster) {
        Ok(()) => api.from_headquarters.taken.notify_one(),
        Err(error) => tracing::info!(why = format!("{error:#}"), "did not take settings from an observer"),
    }
}

pub async fn run(api: Arc<Api>) {
    let state = &api.from_headquarters;
    let stage = || state.central.lock().stage();
    if stage() == Stage::OnTrial && !matches!(stand_trial(&api).await, Ok(Verdict::Passed)) {
        return;
    }
    loop {
        if stage() != Stage::Waiting {
            state.taken.notified().await;
            continue;
        }
        sleep(LOOK_FOR_TURN_EVERY).await;
        let Ok(obstacle) = obstacle(&api).await else { return };
        let begin = || state.central.lock().begin_trial().err().map(|_| "it cannot write to its folder");
        match obstacle.or_else(begin) {
            Some(obstacle) => *state.obstacle.lock() = Some(obstacle),
            None => return start_again(&api),
        }
    }
}

fn start_again(api: &Api) {
    api.office.signals.restart(None);
    api.office.stop();
}

async fn stand_trial(api: &Api) -> Result<Verdict> {
    let (central, mut trial) = (&api.from_headquarters.central, Trial::default());
    loop {
        sleep(Trial::LOOK_EVERY).await;
        let status = api.office.ask(|office, _, now| office.status(now)).await?;
        match trial.look(status.can_send, status.links_up) {
            Some(Verdict::Passed) if central.lock().pass_trial().is_ok() => return Ok(Verdict::Passed),
            Some(Verdict::CutOff) => {
                central.lock().go_back("with them it could not send");
                start_again(api);
                return Ok(Verdict::CutOff);
            }
            _ => {}
        }
    }
}

/// Nobody is there if the start fails, and a trial tells nothing of an office that could not send before it.
async fn obstacle(api: &Api) -> Result<Option<&'static str>> {
    let Api { folder, settings, .. } = api;
    let is_edited =
        folder.settings::<OfficeSettings>().ok().as_ref() != Some(api.from_headquarters.central.lock().local());
    let may_start = folder.check_access().is_ok()
        && folder.token().is_ok()
        && folder.identity_path().exists()
        && Certificate::load(folder, settings).is_ok()
        && settings.way_out(folder.path()).is_ok();
    let status = crate::monitoring::status::gather(api).await.ok();
    let is_sound = status.as_ref().is_some_and(|it| it.roster_error.is_none() && it.store.write_error.is_none());
    let is_its_turn = match api.group() {
        Some(group) => is_turn_of(&group, &peers::settings_reports(api).await),
        None => true,
    };
    let obstacles = [
        (is_edited, "settings.toml has been edited since the start: restart the office"),
        (!may_start || !is_sound, "it might not start again: run `doctor` there"),
        (!status.is_some_and(|it| it.office.can_send), "it cannot send now"),
        (api.backups.available_permits() == 0, "a backup is being made"),
        (!is_its_turn, "members start again one at a time, and only while one can be spared"),
    ];
    Ok(obstacles.into_iter().find_map(|(is_so, obstacle)| is_so.then_some(obstacle)))
}

type Fellows = BTreeMap<u16, Option<SettingsReport>>;

fn is_turn_of(group: &GroupStatus, fellows: &Fellows) -> bool {
    let is_spared = group.failures_to_spare > 0 || group.tolerates == 0 && group.members.iter().all(|it| it.serving);
    let goes_first = |id: u16| match fellows.get(&id).map(|report| report.as_ref().map(Stage::of)) {
        None | Some(Some(Stage::OnTrial)) => true,
        Some(stage) => stage == Some(Stage::Waiting) && id < group.member,
    };
    is_spared && !group.members.iter().any(|it| it.serving && it.id != group.member && goes_first(it.id))
}

pub fn own_report(api: &Api) -> Option<SettingsReport> {
    api.from_headquarters.central.lock().report()
}

/// For the whole office.
pub async fn report(api: &Api) -> Option<SettingsReport> {
    let Some(group) = api.group() else { return own_report(api) };
    let answers = Vec::from_iter(peers::settings_reports(api).await.into_values().chain([own_report(api)]));
    combined(&answers, answers.len() < group.members.len())
}

/// If members hold different sheets, it matches no book, so they are offered the right ones again.
fn combined(answers: &[Option<SettingsReport>], is_any_silent: bool) -> Option<SettingsReport> {
    let fingerprint = |report: &Option<SettingsReport>| report.map_or(0, |report| report.fingerprint);
    let (first, reports) = (fingerprint(answers.first()?), || answers.iter().flatten());
    let least_stage = if is_any_silent { Stage::Waiting } else { Stage::Applied };
    Some(SettingsReport {
        fingerprint: if answers.iter().all(|report| fingerprint(report) == first) { first } else { u64::MAX },
        stage: reports().map(|report| report.stage).max()?.max(least_stage as u8),
        latest_at: reports().map(|report| report.latest_at).max()?,
        running_at: answers.iter().map(|report| report.and_then(|report| report.running_at)).min()?,
    })
}

pub fn date(unix_s: Option<u64>) -> Option<String> {
    rfc3339(unix_s?.saturating_mul(1000))
}

/// Of this process. `None` until it has been given any.
pub fn status(api: &Api) -> Option<SettingsStatus> {
    let (central, roster) = (api.from_headquarters.central.lock(), api.office.roster());
    let report = central.report()?;
    let obstacle = api.from_headquarters.obstacle.lock().filter(|_| central.stage() == Stage::Waiting);
    let values = central.values().into_iter();
    Some(SettingsStatus {
        state: central.stage().into(),
        why: central.why().or(obstacle).map(str::to_owned),
        signed_at: date(report.running_at),
        values: values.map(|(key, (value, from))| SettingValue { key, value, from: from.describe(&roster) }).collect(),
        keep_local: central.local().keep_local.clone(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_office_has_applied_settings_only_once_every_member_says_so() {
        let at = |fingerprint, stage: Stage| {
            Some(SettingsReport { fingerprint, stage: stage as u8, latest_at: 9, running_at: Some(9) })
        };
        let told =
            |answers: &[_], is_any_silent| combined(answers, is_any_silent).map(|it| (it.fingerprint, Stage::of(&it)));
        let applied = at(7, Stage::Applied);
        assert_eq!(told(&[applied; 3], false), Some((7, Stage::Applied)));
        assert_eq!(told(&[applied; 2], true), Some((7, Stage::Waiting)));
        assert_eq!(told(&[applied, at(7, Stage::WentBack), at(7, Stage::OnTrial)], false), Some((7, Stage::WentBack)));
        assert_eq!(told(&[applied, applied, None], false), Some((u64::MAX, Stage::Applied)));
        assert_eq!(told(&[None; 2], true), None);
    }
}
