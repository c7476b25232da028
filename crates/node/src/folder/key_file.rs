//! What `identity.key` holds: the private key as 64 hex digits, or the same locked under a secret that lies elsewhere.

use anyhow::{Context, Result, anyhow, bail, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitmesh_roster::Identity;
use splitmesh_store::{DiskKey, ValueKey, random};
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use unicode_normalization::UnicodeNormalization;

/// Names a file with the secret, wherever that is otherwise kept.
pub const SECRET_VARIABLE: &str = "SPLITMESH_KEY_FILE";
const CREDENTIAL: &str = "splitmesh-key";
const SHORTEST_SECRET: usize = 12;
const LONGEST_SECRET: u64 = 4096;
/// Argon2id's memory and passes. They are part of the file's format.
const WORK: (u32, u32) = (64 << 10, 3);
const RECOVERY_PREFIX: &str = "recovery1-";

/// Where the secret of a locked key is kept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyPlace {
    Passphrase,
    Credential,
    File(PathBuf),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Locked {
    salt: String,
    locked_key: String,
    secret: KeyPlace,
}

/// A passphrase, or a file's bytes without the line's end.
#[derive(PartialEq)]
pub struct Secret(Vec<u8>);

impl Secret {
    pub fn from_file(path: &Path) -> Result<Self> {
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(LONGEST_SECRET + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read the key's secret from {}", path.display()))?;
        ensure!(bytes.len() as u64 <= LONGEST_SECRET, "{} is over 4 KiB, so it is not a key's secret", path.display());
        let line = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let line = line.strip_suffix(b"\n").map_or(line, |line| line.strip_suffix(b"\r").unwrap_or(line));
        Ok(Self::new(line))
    }

    /// Keyboards compose accents differently, so text is normalised.
    pub fn new(bytes: &[u8]) -> Self {
        Self(str::from_utf8(bytes).map_or_else(|_| bytes.to_vec(), |text| text.nfc().collect::<String>().into_bytes()))
    }

    /// For a key that is about to be locked.
    pub fn new_passphrase() -> Result<Self> {
        if let Some(path) = std::env::var_os(SECRET_VARIABLE) {
            return Self::from_file(path.as_ref());
        }
        let first = Self::ask("New passphrase: ")?;
        ensure!(first == Self::ask("The same again: ")?, "the two passphrases differ, so nothing was changed");
        Ok(first)
    }

    fn ask(prompt: &str) -> Result<Self> {
        let typed = rpassword::prompt_password(prompt).with_context(|| {
            format!("there is no terminal to ask for the key's secret: set {SECRET_VARIABLE} to a file that holds it")
        })?;
        Ok(Self::new(typed.as_bytes()))
    }

    fn fetch(place: &KeyPlace, key_path: &Path) -> Result<Self> {
        match (std::env::var_os(SECRET_VARIABLE), place, std::env::var_os("CREDENTIALS_DIRECTORY")) {
            (Some(path), ..) => Self::from_file(path.as_ref()),
            (_, KeyPlace::File(path), _) => Self::from_file(path),
            (_, KeyPlace::Credential, Some(folder)) => Self::from_file(&Path::new(&folder).join(CREDENTIAL)),
            (_, KeyPlace::Credential, None) => bail!(
                "{} is locked under the systemd credential `{CREDENTIAL}`: outside its service, set {SECRET_VARIABLE} \
                 to a file that holds the same",
                key_path.display()
            ),
            (_, KeyPlace::Passphrase, _) => Self::ask(&format!("Passphrase for {}: ", key_path.display())),
        }
    }

    fn cipher(&self, salt: &[u8]) -> Result<ValueKey> {
        let mut stretched = [0; 32];
        Params::new(WORK.0, WORK.1, 1, None)
            .and_then(|work| {
                Argon2::new(Algorithm::Argon2id, Version::V0x13, work).hash_password_into(&self.0, salt, &mut stretched)
            })
            .map_err(|error| anyhow!("cannot derive a key from the secret: {error}"))?;
        Ok(ValueKey::derive("splitmesh 3 locked key", &stretched))
    }
}

pub fn encode(identity: &Identity, lock: Option<&(KeyPlace, Secret)>) -> Result<String> {
    let Some((place, secret)) = lock else { return Ok(format!("{}\n", hex::encode(identity.seed()))) };
    ensure!(
        secret.0.len() >= SHORTEST_SECRET,
        "the secret needs {SHORTEST_SECRET} characters or more: use several words"
    );
    let salt: [u8; 16] = random()?;
    let locked_key = hex::encode(secret.cipher(&salt)?.seal(&identity.seed()));
    Ok(toml::to_string(&Locked { salt: hex::encode(salt), locked_key, secret: place.clone() })?)
}

/// `None` if the key is not locked.
pub fn place(text: &str) -> Option<KeyPlace> {
    toml::from_str(text).ok().map(|locked: Locked| locked.secret)
}

/// A command reads its key several times, and asks for the passphrase once.
static UNLOCKED: Mutex<Option<(String, Identity)>> = Mutex::new(None);

pub fn remember(text: &str, identity: &Identity) {
    *UNLOCKED.lock() = Some((text.to_owned(), identity.clone()));
}

/// A secret that is `given` is always checked.
pub fn decode(text: &str, path: &Path, given: Option<Secret>) -> Result<Identity> {
    // The decoders' own errors would quote a part of the secret.
    let malformed = || anyhow!("{} is not a private key; restore it from a backup", path.display());
    let Ok(locked) = toml::from_str::<Locked>(text) else {
        return hex::FromHex::from_hex(text.trim()).map(Identity::from_seed).map_err(|_| malformed());
    };
    if let Some(identity) = crate::restart::key_from_before() {
        return Ok(identity);
    }
    let mut unlocked = UNLOCKED.lock();
    if let Some((_, identity)) = unlocked.as_ref().filter(|(known, _)| known == text && given.is_none()) {
        return Ok(identity.clone());
    }
    let (salt, sealed) =
        hex::decode(locked.salt).ok().zip(hex::decode(locked.locked_key).ok()).ok_or_else(malformed)?;
    let seed = given.map_or_else(|| Secret::fetch(&locked.secret, path), Ok)?.cipher(&salt)?.open(&sealed);
    let seed = seed.with_context(|| format!("that passphrase or secret does not unlock {}", path.display()))?;
    Ok(unlocked.insert((text.to_owned(), Identity::from_seed(seed))).1.clone())
}

/// In groups and with a checksum, since it may be kept on paper.
pub fn encode_recovery_key(key: &DiskKey) -> String {
    let bytes = [&key.0[..], &blake3::hash(&key.0).as_bytes()[..4]].concat();
    format!("{RECOVERY_PREFIX}{}", bytes.chunks(4).map(hex::encode).collect::<Vec<_>>().join("-"))
}

pub fn read_recovery_key(path: &Path) -> Result<DiskKey> {
    let text = String::from_utf8_lossy(&Secret::from_file(path)?.0).trim().to_lowercase();
    let Some(groups) = text.strip_prefix(RECOVERY_PREFIX) else {
        bail!(
            "{} is not a recovery key, which `splitmesh key recovery` prints and starts with `{RECOVERY_PREFIX}`",
            path.display()
        )
    };
    let bytes = hex::decode(groups.replace(|c: char| c == '-' || c.is_whitespace(), "")).unwrap_or_default();
    let sound =
        bytes.split_first_chunk().filter(|(key, checksum)| blake3::hash(&key[..]).as_bytes()[..4] == **checksum);
    sound
        .map(|(key, _)| DiskKey(*key))
        .with_context(|| format!("the recovery key in {} has a typing slip", path.display()))
}
