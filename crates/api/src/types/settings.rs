//! Settings from headquarters.

use serde::{Deserialize, Serialize};
use splitmesh_node::central::{Sheets, Stage};
use std::collections::BTreeMap;

/// The body of `/v1/fleet/settings`, both ways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedSettings {
    pub sheets: Sheets,
}

impl SignedSettings {
    /// In JSON.
    pub const LONGEST: usize = 4 << 20;
    pub const TOO_LONG: &str = "all signed settings together take at most 4 MiB: put what offices share into groups";
}

/// Of the latest that an office has been given, or should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingsState {
    Applied,
    Waiting,
    OnTrial,
    Refused,
    WentBack,
    /// Only an observer tells these three, of an office that has other settings than it holds.
    Pending,
    TooOld,
    Ahead,
}

impl From<Stage> for SettingsState {
    fn from(stage: Stage) -> Self {
        match stage {
            Stage::Applied => Self::Applied,
            Stage::Waiting => Self::Waiting,
            Stage::OnTrial => Self::OnTrial,
            Stage::Refused => Self::Refused,
            Stage::WentBack => Self::WentBack,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingsStatus {
    pub state: SettingsState,
    pub why: Option<String>,
    /// These two are of what it runs, which is not the latest if it waits, has refused or has gone back.
    pub signed_at: Option<String>,
    pub values: Vec<SettingValue>,
    pub keep_local: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingValue {
    pub key: String,
    pub value: String,
    pub from: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetSettings {
    pub state: SettingsState,
    /// Of the last signed among those that it runs.
    pub signed_at: Option<String>,
}

impl super::Fleet {
    /// The names of the offices in each state.
    pub fn by_settings(&self) -> BTreeMap<SettingsState, Vec<String>> {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (office, settings) in self.offices.iter().filter_map(|office| Some((office, office.settings.as_ref()?))) {
            names.entry(settings.state).or_default().push(office.name.clone());
        }
        names
    }
}
