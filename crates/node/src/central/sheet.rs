//! What the delegate signs. Each audience has one sheet, so that an office sees no other's gateways or passwords.

use super::Values;
use crate::net::ProxySetting;
use crate::settings::OfficeSettings;
use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use splitmesh_roster::names::spelling;
use splitmesh_roster::{Identity, OfficeId, Roster};
use std::collections::{BTreeMap, BTreeSet};

/// Where two sheets set one key, the later in this order wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    All,
    /// By its [`spelling`].
    Group(String),
    Office(OfficeId),
}

impl Audience {
    pub fn group(name: &str) -> Self {
        Self::Group(spelling(name))
    }

    /// Those that the office is in.
    pub fn of(office: OfficeId, roster: &Roster) -> BTreeSet<Self> {
        let groups = roster.office(office).into_iter().flat_map(|entry| &entry.groups).map(|name| Self::group(name));
        groups.chain([Self::All, Self::Office(office)]).collect()
    }

    pub fn describe(&self, roster: &Roster) -> String {
        match self {
            Self::All => "all offices".into(),
            Self::Group(spelt) => {
                let mut names = roster.offices().flat_map(|(_, office)| &office.groups);
                format!("group {}", names.find(|name| spelling(name) == *spelt).unwrap_or(spelt))
            }
            Self::Office(id) => match roster.office(*id) {
                Some(office) => format!("office {}", office.name),
                None => format!("office #{}", id.0),
            },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sheet {
    pub audience: Audience,
    /// Of the delegate's key.
    pub epoch: u32,
    /// Unix seconds, and later than its audience's last. A count would start again in a folder from a backup.
    pub signed_at: u64,
    /// [`Values`], in TOML. An empty one withdraws its audience's last.
    pub text: String,
    signature: String,
}

impl Sheet {
    pub fn sign(delegate: &Identity, roster: &Roster, audience: Audience, signed_at: u64, values: &Values) -> Self {
        let epoch = roster.charter().delegate.epoch;
        let unsigned = Self { audience, epoch, signed_at, text: values.to_toml(), signature: String::new() };
        Self { signature: hex::encode(delegate.sign_settings(roster.network(), &unsigned.words())), ..unsigned }
    }

    /// All that is signed. Of two for one audience, the greater is the later.
    fn words(&self) -> (&Audience, u32, u64, &str) {
        (&self.audience, self.epoch, self.signed_at, &self.text)
    }

    fn is_signed(&self, roster: &Roster) -> bool {
        let mut signature = [0; 64];
        hex::decode_to_slice(&self.signature, &mut signature).is_ok()
            && roster.delegate_signed_settings(self.epoch, &self.words(), &signature)
    }

    pub fn values(&self) -> Result<Values> {
        Values::parse(&self.text)
    }

    /// Those that count at an office with these settings. Its own gateways have no date, so no sheet can be shown to
    /// have been meant to end them.
    fn values_at(&self, local: &OfficeSettings) -> Result<Values> {
        let values = self.values()?.without(&local.keep_local);
        let is_overruled = values.bares_links() && local.proxy.as_ref().is_some_and(ProxySetting::is_covered);
        Ok(if is_overruled { values.without(&["proxy".into()]) } else { values })
    }
}

/// The latest sheet of each audience, all by one key: the first that a new key signs ends those of the old one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Sheet>", into = "Vec<Sheet>")]
pub struct Sheets(BTreeMap<Audience, Sheet>);

impl From<Vec<Sheet>> for Sheets {
    fn from(sheets: Vec<Sheet>) -> Self {
        Self::default().with(sheets)
    }
}

impl From<Sheets> for Vec<Sheet> {
    fn from(sheets: Sheets) -> Self {
        sheets.0.into_values().collect()
    }
}

impl Sheets {
    /// In the order in which they are laid over each other.
    pub fn iter(&self) -> impl Iterator<Item = &Sheet> {
        self.0.values()
    }

    pub fn get(&self, audience: &Audience) -> Option<&Sheet> {
        self.0.get(audience)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn epoch(&self) -> Option<u32> {
        self.iter().next().map(|sheet| sheet.epoch)
    }

    pub fn are_of_present_key(&self, roster: &Roster) -> bool {
        self.epoch() == Some(roster.charter().delegate.epoch)
    }

    pub fn last_signed_at(&self) -> Option<u64> {
        self.iter().map(|sheet| sheet.signed_at).max()
    }

    /// When to date that audience's next sheet. A retired key's dates do not count, since a thief may have chosen them.
    pub fn next_date(&self, audience: &Audience, roster: &Roster, now_s: u64) -> u64 {
        let last = self.get(audience).filter(|_| self.are_of_present_key(roster));
        now_s.max(last.map_or(0, |sheet| sheet.signed_at.saturating_add(1)))
    }

    /// Signed again by the present key. Each keeps its date unless that is ahead, so that an old word stays old.
    pub fn adopted(&self, delegate: &Identity, roster: &Roster, now_s: u64) -> Result<Self> {
        let adopt = |old: &Sheet| {
            Ok(Sheet::sign(delegate, roster, old.audience.clone(), old.signed_at.min(now_s), &old.values()?))
        };
        Ok(self.iter().map(adopt).collect::<Result<Vec<_>>>()?.into())
    }

    fn lacks(&self, sheet: &Sheet) -> bool {
        self.epoch() <= Some(sheet.epoch) && self.get(&sheet.audience).is_none_or(|held| held.words() < sheet.words())
    }

    /// The outcome does not depend on their order, and no signature is checked.
    pub fn with(mut self, sheets: impl IntoIterator<Item = Sheet>) -> Self {
        for sheet in sheets {
            if self.epoch() < Some(sheet.epoch) {
                self.0.clear();
            }
            if self.lacks(&sheet) {
                self.0.insert(sheet.audience.clone(), sheet);
            }
        }
        self
    }

    pub fn beyond(&self, held: &Self) -> Vec<Sheet> {
        self.iter().filter(|sheet| held.lacks(sheet)).cloned().collect()
    }

    /// With those of `offered` that are later. Each must be signed by a key that the delegate has or had.
    pub fn with_signed(self, offered: &Self, roster: &Roster) -> Result<Self> {
        let later = offered.beyond(&self);
        ensure!(later.iter().all(|sheet| sheet.is_signed(roster)), "the delegate has not signed these settings");
        Ok(self.with(later))
    }

    pub fn for_office(&self, office: OfficeId, roster: &Roster) -> Self {
        Vec::from_iter(Audience::of(office, roster).iter().filter_map(|audience| self.get(audience)).cloned()).into()
    }

    /// Zero if they set nothing, so that an office which has had none needs none.
    pub fn fingerprint(&self) -> u64 {
        let words = Vec::from_iter(self.iter().filter(|sheet| !sheet.text.is_empty()).map(Sheet::words));
        let hash = blake3::hash(&postcard::to_stdvec(&words).expect("plain data always encodes"));
        if words.is_empty() { 0 } else { u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) }
    }

    pub fn over(&self, local: &OfficeSettings) -> Result<OfficeSettings> {
        self.iter().try_fold(local.clone(), |below, sheet| sheet.values_at(local)?.over(&below))
    }

    /// Each key that they decide at an office with these settings, with its value as people may see it, and whose it is.
    pub fn decide(&self, local: &OfficeSettings) -> BTreeMap<String, (String, &Audience)> {
        let mut decided = BTreeMap::new();
        for sheet in self.iter() {
            let values = sheet.values_at(local).unwrap_or_default();
            decided.retain(|key: &String, _| !values.decides(key));
            decided.extend(values.shown().into_iter().map(|(key, value)| (key, (value, &sheet.audience))));
        }
        decided
    }
}
