//! `splitmesh operator token`. A token is a private key that no roster lists, with the operator's public key.

use crate::admin::Report;
use crate::admin::operator::open_at;
use crate::admin::signatory::Signatory;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use splitmesh_durable::Access;
use splitmesh_node::folder::Folder;
use splitmesh_roster::{Identity, PublicKey};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const PREFIX: &str = "join1-";
const FILE: &str = "join-tokens.json";

#[derive(clap::Args)]
pub struct TokenArgs {
    /// The folder with the operator's key
    #[arg(long)]
    dir: PathBuf,
    /// What to call it [default: eight hex digits]
    #[arg(conflicts_with_all = ["list", "revoke"])]
    name: Option<String>,
    /// How many slots its relays may hold at once [default: as many as the policy bears jammers]
    #[arg(long, conflicts_with_all = ["list", "revoke"], value_parser = clap::value_parser!(u16).range(1..))]
    slots: Option<u16>,
    /// Instead, list the tokens and the slots that each holds
    #[arg(long, conflicts_with = "revoke")]
    list: bool,
    /// Instead, end this token. Its relays stay
    #[arg(long, value_name = "NAME")]
    revoke: Option<String>,
}

pub struct Token {
    pub operator: PublicKey,
    pub identity: Identity,
}

impl Token {
    pub fn parse(text: &str) -> Result<Self> {
        let mut parts = [[0; 32]; 2];
        let digits = text.trim().strip_prefix(PREFIX).unwrap_or_default();
        let is_whole = hex::decode_to_slice(digits, parts.as_flattened_mut()).is_ok();
        ensure!(is_whole, "not a whole token: copy the one line that `splitmesh operator token` printed");
        Ok(Self { operator: PublicKey(parts[0]), identity: Identity::from_seed(parts[1]) })
    }

    fn text(&self) -> String {
        format!("{PREFIX}{}", hex::encode([self.operator.0, self.identity.seed()].as_flattened()))
    }
}

/// What the operator keeps of a token. It is no secret.
#[derive(Serialize, Deserialize)]
pub struct Record {
    key: PublicKey,
    pub slots: u16,
    /// Those that it has enrolled, and the roster still has.
    pub relays: Vec<PublicKey>,
    /// Those that the delegate has banned, replaced ones too. With any, it enrols no more, or their hosts would come back.
    #[serde(default)]
    pub banned: BTreeSet<PublicKey>,
}

/// By name. The signatory's lock guards the file.
pub struct Records(BTreeMap<String, Record>);

impl Records {
    fn as_saved(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        Ok(Self(match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            bytes => serde_json::from_slice(&bytes?).with_context(|| format!("{} is damaged", path.display()))?,
        }))
    }

    /// Takes no lock and reads no roster, so a stranger costs little.
    pub fn knows(dir: &Path, key: PublicKey) -> Result<bool> {
        Ok(Self::as_saved(dir)?.with_key(key).is_some())
    }

    pub fn read(signatory: &Signatory) -> Result<Self> {
        let (mut records, roster) = (Self::as_saved(signatory.dir())?, &signatory.roster);
        let (bans, mut have_bans_changed) = (BTreeSet::from_iter(roster.banned_keys()), false);
        for Record { relays, banned, .. } in records.0.values_mut() {
            let before = banned.clone();
            banned.extend(relays.iter().filter(|key| bans.contains(key)));
            banned.retain(|key| bans.contains(key) || roster.member(key).is_none());
            have_bans_changed |= *banned != before;
            relays.retain(|key| roster.member(key).is_some());
        }
        // The roster forgets the ban of a relay that has left.
        if have_bans_changed {
            records.save(signatory)?;
        }
        Ok(records)
    }

    pub fn save(&self, signatory: &Signatory) -> Result<()> {
        let path = signatory.dir().join(FILE);
        splitmesh_durable::replace(&path, Access::Private, &serde_json::to_vec(&self.0)?)
            .and_then(|()| Folder::at(signatory.dir()).give_to_owner(&path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn with_key(&mut self, key: PublicKey) -> Option<(&String, &mut Record)> {
        self.0.iter_mut().find(|(_, record)| record.key == key)
    }
}

pub fn run(args: TokenArgs) -> Result<Report> {
    let (signatory, _) = open_at(&args.dir)?;
    let (mut records, roster) = (Records::read(&signatory)?, &signatory.roster);
    let describe = |(name, record): (&String, &Record)| {
        let holds = Vec::from_iter(record.relays.iter().flat_map(|key| roster.slots_of(*key)).map(|slot| slot.index));
        let is_suspended = !record.banned.is_empty();
        let note = if is_suspended { ", and is suspended, since a relay of it was banned" } else { "" };
        let line = format!("{name}: holds {} of at most {} slots {holds:?}{note}", holds.len(), record.slots);
        (line, json!({ "name": name, "slots": record.slots, "holds": holds, "suspended": is_suspended }))
    };
    if args.list {
        let (lines, tokens): (_, Vec<_>) = records.0.iter().map(describe).unzip();
        return Ok(Report { lines, json: json!({ "tokens": tokens }) });
    }
    if let Some(name) = args.revoke {
        let record = records.0.remove(&name).with_context(|| format!("no token is named {name:?}: see --list"))?;
        records.save(&signatory)?;
        let (line, json) = describe((&name, &record));
        return Ok(Report { lines: vec![line, "Revoked. Its relays stay until you `vacate` them.".into()], json });
    }
    let token = Token { operator: signatory.identity.public(), identity: Identity::generate()? };
    let (key, slots) = (token.identity.public(), args.slots.unwrap_or(roster.rules().policy.jammers.max(1)));
    let name = args.name.unwrap_or_else(|| hex::encode(&key.0[..4]));
    ensure!(!records.0.contains_key(&name), "a token is already named {name:?}");
    records.0.insert(name.clone(), Record { key, slots, relays: Vec::new(), banned: BTreeSet::new() });
    records.save(&signatory)?;
    remark!("The token {name:?} can hold {}. It is shown only this once.", crate::output::count(slots, "slot"));
    Ok(Report::new(token.text(), json!({ "name": name, "slots": slots, "token": token.text() })))
}
