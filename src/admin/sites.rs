//! The sites that a roster knows. Nodes compare sites byte for byte, so a slip puts an office far from every relay.

use anyhow::{Result, bail};
use splitmesh_roster::Roster;
use splitmesh_roster::names::{slips, spelling};
use std::collections::BTreeMap;

#[derive(Clone, clap::Args)]
pub struct NewSites {
    /// A site that is meant as it is written, though it is close to a relay's. Can be repeated
    #[arg(long = "new-site", value_name = "SITE")]
    meant: Vec<String>,
}

impl NewSites {
    pub fn meant(sites: impl Iterator<Item = String>) -> Self {
        Self { meant: sites.collect() }
    }
}

pub struct Sites {
    /// Both by spelling.
    of_relays: BTreeMap<String, String>,
    of_offices: BTreeMap<String, String>,
    /// Those that were asked for and are not in the roster, by spelling, with how often.
    new: BTreeMap<String, (String, usize)>,
    meant: Vec<String>,
}

impl Sites {
    pub fn new(roster: &Roster, NewSites { meant }: NewSites) -> Self {
        Self {
            of_relays: by_spelling(roster.relays().map(|(_, relay)| &relay.site)),
            of_offices: by_spelling(roster.offices().map(|(_, office)| &office.card.site)),
            new: BTreeMap::new(),
            meant: meant.iter().map(|site| spelling(site)).collect(),
        }
    }

    /// The site as the roster writes it. One that looks like a slip for a relay's site is refused.
    pub fn resolve(&mut self, text: &str) -> Result<String> {
        let typed = spelling(text);
        if let Some(site) = self.of_relays.get(&typed).or(self.of_offices.get(&typed)) {
            return Ok(site.clone());
        }
        if !self.new.contains_key(&typed)
            && !self.meant.contains(&typed)
            && let Some((_, site)) = self.of_relays.iter().find(|(known, _)| is_slip_for(&typed, known))
        {
            bail!("the site {text:?} is unknown: did you mean {site:?}? If it is new, add --new-site {text:?}");
        }
        let (site, uses) = self.new.entry(typed).or_insert_with(|| (text.to_lowercase(), 0));
        *uses += 1;
        Ok(site.clone())
    }

    pub fn new_sites(&self) -> Vec<&str> {
        self.new.values().map(|(site, _)| site.as_str()).collect()
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let note = |(site, uses): &(String, usize)| {
            format!("The site {site:?} is new to the roster, and is given {}.", crate::output::count(*uses, "time"))
        };
        self.new.values().map(note)
    }
}

fn by_spelling<'a>(sites: impl Iterator<Item = &'a String>) -> BTreeMap<String, String> {
    sites.filter(|site| !site.is_empty()).map(|site| (spelling(site), site.clone())).collect()
}

/// Sites that differ only in a number, and short codes such as `eu` and `us`, are close on purpose.
fn is_slip_for(typed: &str, known: &str) -> bool {
    let [typed, known] = [typed, known].map(|site| site.replace(char::is_numeric, ""));
    typed != known && known.chars().count() > 3 && slips(&typed, &known).is_some()
}
