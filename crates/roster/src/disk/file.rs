//! Updates on disk: a node's own roster, and the files that people carry between machines.
//!
//! A file is a header (magic, format, length when it was last written whole) and then frames (length, update,
//! checksum, length again). The second length lets a node check the tail without reading the rest.

use crate::keys::identity::encode;
use crate::{Error, Roster, Update, Versions};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use splitmesh_durable::Access;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

/// Format 1 reads the same. Its programs would take a pin for damage, and never take a later list for whole.
const FORMAT: u8 = 2;
const MAGIC_LEN: usize = 16;
const PLAIN: &[u8; MAGIC_LEN] = b"splitmesh roster";
const ENCRYPTED: &[u8; MAGIC_LEN] = b"splitmesh cipher";
const HEADER_LEN: usize = MAGIC_LEN + 1 + 4;
const CHECKSUM_LEN: usize = 8;
const FRAMING_LEN: usize = 2 + CHECKSUM_LEN + 2;
/// Well above the largest roster that the limits allow in practice.
pub const MAX_FILE: u64 = 256 << 20;

/// Reads a plain file that this machine wrote. No signature is checked again: for others' files, see [`import`].
pub fn load(path: &Path) -> Result<Roster, Error> {
    at(path, || decode_own(&read(path)?))
}

/// The same, from the file's bytes.
pub fn decode_own(bytes: &[u8]) -> Result<Roster, Error> {
    Roster::trusted(&decode_updates(bytes)?)
}

/// Reads a whole roster that came from elsewhere, checking every signature.
pub fn import(path: &Path) -> Result<Roster, Error> {
    at(path, || Roster::verified(&decode_updates(&read(path)?)?))
}

/// Reads updates, unchecked, from a roster file or an updates file.
pub fn read_updates(path: &Path) -> Result<Vec<Update>, Error> {
    at(path, || decode_updates(&read(path)?))
}

/// Replaces the file in one durable step.
pub fn save(path: &Path, roster: &Roster) -> Result<(), Error> {
    save_updates(path, &roster.updates_since(&Versions::default()))
}

/// Like [`save`], for updates that need not apply yet.
pub fn save_updates(path: &Path, updates: &[Update]) -> Result<(), Error> {
    at(path, || Ok(splitmesh_durable::replace(path, Access::Public, &encode_updates(updates))?))
}

/// The bytes of the roster's file.
pub fn export(roster: &Roster) -> Vec<u8> {
    encode_updates(&roster.updates_since(&Versions::default()))
}

pub fn encode_updates(updates: &[Update]) -> Vec<u8> {
    Form::Plain.encode(updates)
}

/// Reads updates, unchecked, from the bytes of a roster file or an updates file.
pub fn decode_updates(bytes: &[u8]) -> Result<Vec<Update>, Error> {
    Form::Plain.decode(bytes)
}

pub(crate) enum Form {
    Plain,
    /// Each update by itself, in AES-256-GCM-SIV. Under its fixed nonce that mode shows only which updates are equal.
    Encrypted(LessSafeKey),
}

impl Form {
    pub fn encrypted(key: &[u8; 32]) -> Self {
        let key = blake3::derive_key("splitmesh roster 1 file", key);
        Self::Encrypted(LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &key).expect("any 32 bytes are a key")))
    }

    fn magic(&self) -> &'static [u8] {
        if let Self::Plain = self { PLAIN } else { ENCRYPTED }
    }

    /// The updates that were appended since it was last written whole.
    pub fn tail(&self, file: &[u8]) -> Result<Vec<Update>, Error> {
        let whole = self.decode(&file[..file.len().min(parse_header(file)? as usize)])?.len();
        Ok(self.decode(file)?.split_off(whole))
    }

    pub fn would_encrypt(&self, file: &[u8]) -> bool {
        !file.starts_with(self.magic()) && file.starts_with(PLAIN)
    }

    pub fn encode(&self, updates: &[Update]) -> Vec<u8> {
        let frames = self.frames(updates);
        [self.magic(), &[FORMAT], &((HEADER_LEN + frames.len()) as u32).to_le_bytes(), &frames].concat()
    }

    pub fn frames(&self, updates: &[Update]) -> Vec<u8> {
        updates.iter().map(|update| self.frame(update)).collect::<Vec<_>>().concat()
    }

    fn frame(&self, update: &Update) -> Vec<u8> {
        let mut payload = encode(update);
        if let Self::Encrypted(key) = self {
            key.seal_in_place_append_tag(fixed_nonce(), Aad::empty(), &mut payload)
                .expect("an update is never too long");
        }
        let length = (payload.len() as u16).to_le_bytes();
        [&length[..], &payload, &blake3::hash(&payload).as_bytes()[..CHECKSUM_LEN], &length].concat()
    }

    pub fn decode(&self, bytes: &[u8]) -> Result<Vec<Update>, Error> {
        let written_whole = parse_header(bytes)?;
        let form = if bytes.starts_with(PLAIN) { &Self::Plain } else { self };
        if !bytes.starts_with(form.magic()) {
            return Err(Error::Encrypted);
        }
        let (mut updates, mut rest) = (Vec::new(), &bytes[HEADER_LEN..]);
        while let Some(payload) = first_payload(rest) {
            updates.push(form.update(payload)?);
            rest = &rest[payload.len() + FRAMING_LEN..];
        }
        // A power cut can leave any part of what was appended, all of which is fetched again. But in format 1 that may be
        // a revocation, and nothing tells a torn one from one that was in force.
        if ((bytes.len() - rest.len()) as u64) < written_whole || is_of_earlier_format(bytes) && !rest.is_empty() {
            return Err(Error::Damaged("it is cut short, or a checksum fails"));
        }
        Ok(updates)
    }

    fn update(&self, payload: &[u8]) -> Result<Update, Error> {
        let parse = |plain: &[u8]| postcard::from_bytes(plain).map_err(|_| Error::Damaged("an update cannot be read"));
        let Self::Encrypted(key) = self else { return parse(payload) };
        parse(key.open_in_place(fixed_nonce(), Aad::empty(), &mut payload.to_vec()).map_err(|_| Error::Encrypted)?)
    }

    /// The file's length when it was last written whole, if it is in this form and its tail is not torn.
    pub fn appendable_since(&self, file: &mut File) -> Result<Option<u64>, Error> {
        let (mut header, mut tail) = ([0; HEADER_LEN], Vec::new());
        file.read_exact(&mut header)?;
        let written_whole = parse_header(&header)?;
        file.seek(SeekFrom::Start(written_whole))?;
        file.read_to_end(&mut tail)?;
        let mut rest = &tail[..];
        while let Some(payload) = first_payload(rest) {
            rest = &rest[payload.len() + FRAMING_LEN..];
        }
        let is_whole = rest.is_empty() && file.metadata()?.len() >= written_whole;
        Ok((header.starts_with(self.magic()) && header[MAGIC_LEN] == FORMAT && is_whole).then_some(written_whole))
    }
}

fn is_of_earlier_format(file: &[u8]) -> bool {
    file.get(MAGIC_LEN).is_some_and(|format| *format < FORMAT)
}

fn fixed_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

fn parse_header(bytes: &[u8]) -> Result<u64, Error> {
    match bytes.strip_prefix(PLAIN).or(bytes.strip_prefix(ENCRYPTED)) {
        Some(&[1..=FORMAT, a, b, c, d, ..]) => Ok(u32::from_le_bytes([a, b, c, d]).into()),
        Some(&[format, ..]) if !(1..=FORMAT).contains(&format) => Err(Error::Format(format)),
        _ => Err(Error::Damaged("it does not start like one")),
    }
}

fn first_payload(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk::<2>()?;
    let (payload, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_LEN>()?;
    (rest.starts_with(length) && blake3::hash(payload).as_bytes().starts_with(checksum)).then_some(payload)
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, Error> {
    if std::fs::metadata(path)?.len() > MAX_FILE {
        return Err(Error::Damaged("it is over 256 MiB"));
    }
    Ok(std::fs::read(path)?)
}

pub(crate) fn at<T>(path: &Path, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    work().map_err(|cause| Error::File { path: path.to_owned(), cause: Box::new(cause) })
}
