//! What headquarters may set, and how that is laid over an office's own settings.

use crate::folder::read_text;
use crate::net::ProxySetting;
use crate::settings::{OfficeSettings, Settings, without_values};
use anyhow::{Context, Result, anyhow, ensure};
use splitmesh_roster::Roster;
use std::collections::BTreeMap;
use std::path::Path;
use toml::{Table, Value};

/// None may open the API, move mail to another office, erase a spare, or name a file of the office's machine.
pub const KEYS: [&str; 16] = [
    "links",
    "uplink_kbit_s",
    "downlink_kbit_s",
    "monthly_budget_mb",
    "monthly_reserve_mb",
    "memory_mb",
    "key_ahead",
    "proxy",
    "proxy_ca",
    "default_deadline_days",
    "outbox_mb",
    "outbox_messages",
    "outbox_mb_per_recipient",
    "outbox_messages_per_recipient",
    "ledger_retention_days",
    "history_mb",
];

/// The second of each comes from where the first does, so that sheets which are sound alone are sound together.
const PAIRS: [(&str, &str); 2] = [("monthly_budget_mb", "monthly_reserve_mb"), ("proxy", "proxy_ca")];
/// These take `"none"`, since leaving a key out keeps what lies below it.
const OPTIONAL: [&str; 5] = [
    "uplink_kbit_s",
    "downlink_kbit_s",
    "monthly_budget_mb",
    "outbox_mb_per_recipient",
    "outbox_messages_per_recipient",
];
/// Below it links still come up, so a trial would pass, and their upkeep would leave next to nothing for mail.
const LEAST_KBIT_S: u32 = 16;
const LONGEST_TEXT: usize = 16 << 10;

/// Here `proxy_ca` holds the certificates themselves, and never a path.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Values(Table);

impl Values {
    /// For the delegate, on whose machine `proxy_ca` names a file, found from this one.
    pub fn read(path: &Path) -> Result<Self> {
        let (text, folder) = (read_text(path)?, splitmesh_durable::folder_of(path));
        let read = || {
            let mut table = table_of(&text)?;
            ensure!(!table.is_empty(), "it sets nothing. To withdraw earlier settings, give --remove and no file");
            if let Some(Value::String(ca)) = table.get_mut("proxy_ca") {
                *ca = certificates_in(&read_text(&folder.join(&ca))?).context("cannot use `proxy_ca`")?;
            }
            let values = Self::parse(&Self(table).to_toml())?;
            if values.0.contains_key("proxy_ca") {
                let proxy = values.over(&OfficeSettings::default())?.way_out(folder)?;
                ensure!(proxy.is_covered(), "`proxy_ca` is only for https:// gateways");
            }
            Ok(values)
        };
        read().with_context(|| format!("{} needs correcting", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        ensure!(
            text.len() <= LONGEST_TEXT,
            "settings take at most {} KiB, with their certificates",
            LONGEST_TEXT >> 10
        );
        let values = Self(table_of(text)?);
        for (key, value) in &values.0 {
            ensure!(KEYS.contains(&&**key), "headquarters cannot set {key:?}. It can set {}", KEYS.join(", "));
            let alone = Table::from_iter((!is_unset(key, value)).then(|| (key.clone(), value.clone())));
            alone.try_into::<OfficeSettings>().map_err(|error| anyhow!("`{key}`: {}", error.message()))?;
        }
        for (first, second) in PAIRS {
            let has = |key| values.0.contains_key(key);
            ensure!(has(first) || !has(second), "`{second}` needs `{first}` in the same file");
        }
        let OfficeSettings { uplink_kbit_s, downlink_kbit_s, .. } = values.over(&OfficeSettings::default())?;
        for (key, rate) in [("uplink_kbit_s", uplink_kbit_s), ("downlink_kbit_s", downlink_kbit_s)] {
            ensure!(
                rate.is_none_or(|rate| rate >= LEAST_KBIT_S),
                "`{key}` must be at least {LEAST_KBIT_S}, or \"none\""
            );
        }
        Ok(values)
    }

    pub fn to_toml(&self) -> String {
        self.0.to_string()
    }

    pub(super) fn decides(&self, key: &str) -> bool {
        self.0.contains_key(first_of_pair(key))
    }

    /// Whether it sets `proxy` to anything but `https://` gateways.
    pub(super) fn bares_links(&self) -> bool {
        self.0.get("proxy").is_some_and(|proxy| !proxy.clone().try_into().is_ok_and(|it: ProxySetting| it.is_covered()))
    }

    pub(super) fn without(mut self, kept: &[String]) -> Self {
        self.0.retain(|key, _| !kept.iter().any(|kept| first_of_pair(kept) == first_of_pair(key)));
        self
    }

    pub fn over(&self, below: &OfficeSettings) -> Result<OfficeSettings> {
        let (mut own, mut table) = (self.clone().without(&below.keep_local), Table::try_from(below)?);
        table.retain(|key, _| !own.decides(key));
        let proxy_ca_text = match own.0.remove("proxy_ca") {
            Some(certificates) => certificates.as_str().map(str::to_owned),
            None => below.proxy_ca_text.clone().filter(|_| !own.decides("proxy")),
        };
        table.extend(own.0.into_iter().filter(|(key, value)| !is_unset(key, value)));
        let settings =
            OfficeSettings { proxy_ca_text, ..table.try_into().map_err(|error| anyhow!("{}", error.message()))? };
        settings.validate().map(|()| settings)
    }

    /// Without passwords.
    pub fn shown(&self) -> BTreeMap<String, String> {
        let show = |key: &str, value: &Value| match (key, value) {
            ("proxy", _) => {
                let proxy = self.over(&OfficeSettings::default()).ok().and_then(|settings| settings.proxy);
                proxy.map(|proxy| proxy.to_string()).unwrap_or_default()
            }
            ("proxy_ca", Value::String(text)) => format!("{} in PEM", text.matches(BEGIN).count()),
            (_, Value::String(word)) => word.clone(),
            _ => value.to_string(),
        };
        self.0.iter().map(|(key, value)| (key.clone(), show(key, value))).collect()
    }
}

fn table_of(text: &str) -> Result<Table> {
    text.parse().map_err(|error| without_values(&error, text))
}

fn first_of_pair(key: &str) -> &str {
    PAIRS.iter().find(|(_, second)| *second == key).map_or(key, |(first, _)| first)
}

fn is_unset(key: &str, value: &Value) -> bool {
    OPTIONAL.contains(&key) && value.as_str() == Some("none")
}

const BEGIN: &str = "-----BEGIN CERTIFICATE-----";
const END: &str = "-----END CERTIFICATE-----";

/// Such a file may hold a private key too, which must not go to every office.
fn certificates_in(pem: &str) -> Result<String> {
    let bodies = pem.split(BEGIN).skip(1).filter_map(|rest| Some(rest.split_once(END)?.0));
    let certificates = String::from_iter(bodies.map(|body| format!("{BEGIN}{body}{END}\n")));
    ensure!(!certificates.is_empty(), "its file holds no certificate in PEM");
    Ok(certificates)
}

/// Refuses what could only fail its trial.
pub fn check_links(settings: &OfficeSettings, roster: &Roster) -> Result<()> {
    let needed = roster.rules().policy.lanes_needed();
    let is_enough = settings.links.is_none_or(|links| usize::from(links) > needed);
    ensure!(is_enough, "`links` must be more than {needed}, or no plan is safe");
    Ok(())
}
