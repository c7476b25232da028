//! What a node's `settings.toml` may say. Unknown keys and impossible values are refused.

use crate::net::{Authorities, Proxy, ProxySetting};
use crate::traffic::MonthlyBudget;
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitmesh_protocol::store::Limits;
use splitmesh_sharing::MAX_BODY;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

/// A shorter one needs the relays' time, and an office with no link must still accept mail.
pub const USUAL_DEADLINE_DAYS: u16 = 7;
pub const LONGEST_DEADLINE_DAYS: u16 = 3650;

pub trait Settings: Serialize + DeserializeOwned {
    /// Refuses values that parse but cannot work.
    fn validate(&self) -> Result<()> {
        Ok(())
    }

    fn parse(text: &str) -> Result<Self> {
        let settings: Self = toml::from_str(text).map_err(|error| without_values(&error, text))?;
        settings.validate()?;
        Ok(settings)
    }
}

/// The parser would quote the whole line, which may hold the proxy's password.
pub(crate) fn without_values(error: &toml::de::Error, text: &str) -> anyhow::Error {
    let number = text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|byte| *byte == b'\n').count();
    let line = text.lines().nth(number).unwrap_or_default().trim_start();
    let key: String = line.chars().take_while(|c| c.is_alphanumeric() || "_-".contains(*c)).collect();
    let uncommented = line.split('#').next().unwrap_or_default();
    let hint = match uncommented.chars().find(|c| !c.is_ascii() && !c.is_alphanumeric()) {
        Some('‘'..='‟' | '«' | '»') => {
            ". It has curly quotation marks, as word processors make: type plain ones".into()
        }
        Some(odd) => format!(". It has the character U+{:04X}: type the line again", u32::from(odd)),
        None => String::new(),
    };
    anyhow::anyhow!("line {} (`{key}`): {}{hint}", number + 1, error.message())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySettings {
    /// Where offices and other relays connect.
    pub listen: SocketAddr,
    /// Where they connect to its second address, if that has another port.
    pub second_listen: Option<SocketAddr>,
    /// Where to serve `/metrics` and `/healthz`, if anywhere.
    pub metrics: Option<SocketAddr>,
}

impl Settings for RelaySettings {
    fn validate(&self) -> Result<()> {
        ensure!(self.listen.port() != 0, "`listen` needs a fixed port, the one in this relay's roster entry");
        ensure!(
            self.second_listen.is_none_or(|second| second.port() != 0 && second != self.listen),
            "`second_listen` needs a fixed port of its own, the one in this relay's second address"
        );
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct OfficeSettings {
    /// It has no default, since any user of the machine can take a plain port while the office is down:
    /// journal/no-default-port.md. Only an office whose port the service manager holds starts without it.
    pub api: Option<ApiPort>,
    /// PEM files, found from the office's folder. With them the API speaks only HTTPS.
    pub tls_certificate: Option<PathBuf>,
    pub tls_key: Option<PathBuf>,
    /// How many relays to stay linked to. `None`, written `"all"`, is for hubs.
    /// In simulation, 600 links cut another office's p99 by 3%, for 2.4 times the connections: journal/link-choice.md.
    #[serde(with = "count_or_all")]
    pub links: Option<u16>,
    /// The most to use. Rates are measured, with these or without.
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
    /// The bytes that the links may carry in a calendar month, both ways together.
    /// There is none by default, since one that is spent holds back all but urgent mail. Set it for a link that is
    /// billed by volume: journal/budget.md.
    pub monthly_budget_mb: Option<u64>,
    /// The last part of that, which only urgent mail and the links' upkeep may spend.
    pub monthly_reserve_mb: Option<u64>,
    /// The URL of an HTTPS, HTTP or SOCKS5 proxy, a list of them, or "none". Without it, the environment decides.
    pub proxy: Option<ProxySetting>,
    /// A PEM file, found from the office's folder. `https://` gateways are trusted by it, and not by the system's authorities.
    pub proxy_ca: Option<PathBuf>,
    /// What headquarters has sent in place of that file.
    #[serde(skip)]
    pub proxy_ca_text: Option<String>,
    /// The always-on office that holds mail and receipts for this one while it is away.
    pub mailbox: Option<String>,
    /// What this office holds for each one that it is the mailbox of.
    pub mailbox_mb_per_office: u64,
    /// The budget for messages in flight.
    pub memory_mb: u32,
    /// Extra threads that split and join messages. From 2 up, as many again carry the links.
    /// At 2,100 messages a second, four cut p99 from seconds to about 0.4 s. At a quarter of that load they only cost
    /// CPU and memory, so there are none by default. Give a hub 4: journal/hub-threads.md.
    pub threads: u16,
    /// Whether key goes ahead of regular mail, both ways, which shortens its wait. A monthly budget turns it off.
    pub key_ahead: bool,
    pub outbox_mb: u64,
    pub outbox_messages: u64,
    /// These two default to a quarter of the whole.
    pub outbox_mb_per_recipient: Option<u64>,
    pub outbox_messages_per_recipient: Option<u64>,
    /// Whether a full outbox erases its copies of delivered mail, and does not refuse new mail.
    /// It is off, since that mail is gone if its recipient then loses its disk. Turn it on for a recipient that never
    /// collects: journal/bugs/known-4-spares-give-way.md.
    pub spares_give_way: bool,
    /// How long a ledger outlives its message.
    pub ledger_retention_days: u32,
    /// Past this size of `store.db`, the oldest ledgers are forgotten early.
    pub history_mb: u64,
    /// For mail that is sent without a deadline.
    pub default_deadline_days: Option<u16>,
    /// The keys in which this file wins over the settings from headquarters.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub keep_local: Vec<String>,
}

/// The port that an office opens for its API, beside the socket in its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ApiPort {
    /// It still serves one that the service manager holds for it.
    NoneOfItsOwn,
    At(SocketAddr),
}

impl FromStr for ApiPort {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "none" => Ok(Self::NoneOfItsOwn),
            _ => text.parse().map(Self::At).or(Err("expected an address such as 127.0.0.1:7480, or \"none\"")),
        }
    }
}

impl TryFrom<String> for ApiPort {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<ApiPort> for String {
    fn from(port: ApiPort) -> Self {
        match port {
            ApiPort::NoneOfItsOwn => "none".into(),
            ApiPort::At(address) => address.to_string(),
        }
    }
}

impl Default for OfficeSettings {
    fn default() -> Self {
        Self {
            api: None,
            tls_certificate: None,
            tls_key: None,
            links: Some(240),
            uplink_kbit_s: None,
            downlink_kbit_s: None,
            monthly_budget_mb: None,
            monthly_reserve_mb: None,
            proxy: None,
            proxy_ca: None,
            proxy_ca_text: None,
            mailbox: None,
            mailbox_mb_per_office: 1024,
            memory_mb: 40,
            threads: 0,
            key_ahead: true,
            outbox_mb: 40_960,
            outbox_messages: 1_000_000,
            outbox_mb_per_recipient: None,
            outbox_messages_per_recipient: None,
            spares_give_way: false,
            ledger_retention_days: 90,
            history_mb: 65_536,
            default_deadline_days: None,
            keep_local: Vec::new(),
        }
    }
}

/// For a folder that relied on the default of 0.7. Its programs would go on sending tokens to a port that is anybody's.
pub const API_IS_UNSET: &str = "settings.toml has no `api`, which no longer has a default. If programs or the staff page \
    use this office's port, add the line `api = \"127.0.0.1:7480\"` at its top, to go on as before. Any user of this machine \
    can take that port while the office is down. Otherwise add `api = \"none\"`";

impl OfficeSettings {
    pub fn with_api_at(self, address: SocketAddr) -> Self {
        Self { api: Some(ApiPort::At(address)), ..self }
    }

    pub fn api_address(&self) -> Option<SocketAddr> {
        if let Some(ApiPort::At(address)) = self.api { Some(address) } else { None }
    }

    pub fn way_out(&self, folder: &Path) -> Result<Proxy> {
        let file = self.proxy_ca.as_ref().map(|file| folder.join(file));
        let ca = self.proxy_ca_text.as_deref().map(Authorities::Text).or(file.as_deref().map(Authorities::File));
        Proxy::choose(self.proxy.as_ref(), ca)
    }

    pub fn default_deadline(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.default_deadline_days.unwrap_or(USUAL_DEADLINE_DAYS)))
    }

    /// Unless the settings say otherwise, a recipient that is away can fill only a quarter of the outbox.
    pub fn outbox_limits(&self) -> Limits {
        let bytes = |mb: u64| mb.saturating_mul(1 << 20);
        let quarter = (bytes(self.outbox_mb) / 4).max(MAX_BODY as u64);
        Limits {
            messages: self.outbox_messages,
            bytes: bytes(self.outbox_mb),
            messages_per_recipient: self.outbox_messages_per_recipient.unwrap_or(self.outbox_messages.div_ceil(4)),
            bytes_per_recipient: self.outbox_mb_per_recipient.map_or(quarter, bytes),
        }
    }

    pub fn monthly_budget(&self) -> Option<MonthlyBudget> {
        self.monthly_budget_mb.map(|budget_mb| MonthlyBudget::new(budget_mb, self.monthly_reserve_mb))
    }
}

impl Settings for OfficeSettings {
    fn validate(&self) -> Result<()> {
        ensure!(
            self.tls_certificate.is_some() == self.tls_key.is_some(),
            "`tls_certificate` and `tls_key` go together"
        );
        ensure!(self.links != Some(0), "`links` must be at least 1, or \"all\"");
        ensure!(self.uplink_kbit_s != Some(0), "`uplink_kbit_s` must be at least 1; leave it out if it is unknown");
        ensure!(self.downlink_kbit_s != Some(0), "`downlink_kbit_s` must be at least 1; leave it out if it is unknown");
        ensure!(
            self.monthly_budget_mb.is_some() || self.monthly_reserve_mb.is_none(),
            "`monthly_reserve_mb` needs `monthly_budget_mb`"
        );
        if let Some(MonthlyBudget { limit_bytes, reserve_bytes }) = self.monthly_budget() {
            ensure!(
                reserve_bytes < limit_bytes,
                "`monthly_budget_mb` must be more than the {} MiB that are kept for urgent mail and for the links' \
                 upkeep; `monthly_reserve_mb` changes that",
                reserve_bytes >> 20
            );
        }
        self.proxy.as_ref().map(ProxySetting::check).transpose()?;
        self.mailbox
            .as_deref()
            .map(splitmesh_roster::check_name)
            .transpose()
            .context("`mailbox` must name an office")?;
        ensure!(self.mailbox_mb_per_office >= 1, "`mailbox_mb_per_office` must be at least 1");
        ensure!(self.memory_mb >= 1, "`memory_mb` must be at least 1");
        ensure!(self.threads <= 256, "`threads` must be at most 256");
        ensure!(self.outbox_mb >= 1, "`outbox_mb` must be at least 1");
        ensure!(self.outbox_messages >= 1, "`outbox_messages` must be at least 1");
        ensure!(self.outbox_mb_per_recipient != Some(0), "`outbox_mb_per_recipient` must be at least 1");
        ensure!(self.outbox_messages_per_recipient != Some(0), "`outbox_messages_per_recipient` must be at least 1");
        ensure!(self.ledger_retention_days >= 1, "`ledger_retention_days` must be at least 1");
        ensure!(self.history_mb >= 1, "`history_mb` must be at least 1");
        ensure!(
            self.default_deadline_days.is_none_or(|days| (USUAL_DEADLINE_DAYS..=LONGEST_DEADLINE_DAYS).contains(&days)),
            "`default_deadline_days` must be from {USUAL_DEADLINE_DAYS} to {LONGEST_DEADLINE_DAYS}"
        );
        if let Some(key) = self.keep_local.iter().find(|key| !crate::central::KEYS.contains(&key.as_str())) {
            anyhow::bail!("`keep_local` lists {key:?}, which is no key that headquarters can set");
        }
        Ok(())
    }
}

/// TOML has no null, and a missing key must mean the default, so "no limit" needs a word.
mod count_or_all {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(count: &Option<u16>, serializer: S) -> Result<S::Ok, S::Error> {
        match count {
            Some(count) => serializer.serialize_u16(*count),
            None => serializer.serialize_str("all"),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u16>, D::Error> {
        let value = toml::Value::deserialize(deserializer)?;
        if value.as_str() == Some("all") {
            return Ok(None);
        }
        let count = value.as_integer().and_then(|count| u16::try_from(count).ok());
        count.map(Some).ok_or_else(|| D::Error::custom("expected a number up to 65535, or \"all\""))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_survive_being_written_and_read() {
        for (links, api) in [(None, "none"), (Some(120), "[::1]:7480")] {
            let api = Some(api.parse().unwrap());
            let proxy = ProxySetting::of(vec!["https://a".into(), "https://b".into()]);
            let settings = OfficeSettings { api, links, proxy, uplink_kbit_s: Some(384), ..OfficeSettings::default() };
            assert_eq!(OfficeSettings::parse(&toml::to_string(&settings).unwrap()).unwrap(), settings);
        }
        assert_eq!(OfficeSettings::parse("").unwrap(), OfficeSettings::default());
    }

    #[test]
    fn a_mistake_is_refused_by_name() {
        for text in [
            "linsk = 3",
            "links = 0",
            "links = 70000",
            "links = \"many\"",
            "api = \"here\"",
            "memory_mb = -1",
            "monthly_budget_mb = 0",
            "monthly_budget_mb = 100",
            "monthly_reserve_mb = 5",
            "monthly_reserve_mb = 900\nmonthly_budget_mb = 900",
            "mailbox = \"\"",
            "mailbox_mb_per_office = 0",
            "tls_key = \"api.key\"",
            "proxy = \"ftp://gate\"",
            "proxy = []",
            "proxy = [443]",
        ] {
            let error = OfficeSettings::parse(text).unwrap_err().to_string();
            assert!(error.contains(text.split(' ').next().unwrap()), "{text}: {error}");
        }
        assert!(RelaySettings::parse("").unwrap_err().to_string().contains("listen"));
        assert!(RelaySettings::parse("listen = \"127.0.0.1:0\"").is_err());
    }
}
