//! Updates on disk: a node's own roster, and the files that people carry between machines.
//!
//! A file is a header (magic, format, length when it was last written whole) and then frames (length, update,
//! checksum, length again). The second length lets [`append`] check the tail without reading the rest.

use crate::identity::encode;
use crate::update::{FORMAT, Kind};
use crate::{Error, MAX_UPDATE, Roster, Update, Versions};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::Path;

const MAGIC: &[u8] = b"splitmesh roster";
const HEADER_LEN: usize = MAGIC.len() + 1 + 4;
const CHECKSUM_LEN: usize = 8;
const FRAMING_LEN: usize = 2 + CHECKSUM_LEN + 2;
/// Well above the largest roster that the limits allow in practice.
pub const MAX_FILE: u64 = 256 << 20;
/// A file is written afresh once it has grown by its own length and this much.
const GROWTH_ALLOWED: u64 = 64 << 10;

/// Reads a file that this machine wrote. No signature is checked again: for others' files, see [`import`].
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
    at(path, || replace(path, &export(roster)))
}

/// Like [`save`], for updates that need not apply yet.
pub fn save_updates(path: &Path, updates: &[Update]) -> Result<(), Error> {
    at(path, || replace(path, &encode_updates(updates)))
}

/// The bytes of the roster's file.
pub fn export(roster: &Roster) -> Vec<u8> {
    encode_updates(&roster.updates_since(&Versions::default()))
}

/// Adds an update that [`Roster::apply`] found new.
pub fn append(path: &Path, update: &Update) -> Result<(), Error> {
    at(path, || {
        let mut file = File::options().read(true).append(true).open(path)?;
        if !is_fit_to_grow(&mut file)? {
            let mut updates = decode_updates(&read(path)?)?;
            updates.push(update.clone());
            return replace(path, &export(&Roster::trusted(&updates)?));
        }
        file.write_all(&frame(update))?;
        // A revocation or a tighter policy must outlive a power cut. Churn is only fetched again.
        if matches!(update.kind, Kind::Charter(_) | Kind::Offices(_)) {
            file.sync_data()?;
        }
        Ok(())
    })
}

pub fn encode_updates(updates: &[Update]) -> Vec<u8> {
    let frames: Vec<u8> = updates.iter().flat_map(frame).collect();
    [MAGIC, &[FORMAT], &((HEADER_LEN + frames.len()) as u32).to_le_bytes(), &frames].concat()
}

/// Reads updates, unchecked, from the bytes of a roster file or an updates file.
pub fn decode_updates(bytes: &[u8]) -> Result<Vec<Update>, Error> {
    let written_whole = parse_header(bytes)?;
    let (mut updates, mut rest) = (Vec::new(), &bytes[HEADER_LEN..]);
    while let Some(payload) = first_payload(rest) {
        updates.push(postcard::from_bytes(payload).map_err(|_| Error::Damaged("an update cannot be read"))?);
        rest = &rest[payload.len() + FRAMING_LEN..];
    }
    // A crash can tear only what was appended, and leaves nothing whole behind it.
    if ((bytes.len() - rest.len()) as u64) < written_whole || ends_with_frame(rest) {
        return Err(Error::Damaged("it is cut short, or a checksum fails"));
    }
    Ok(updates)
}

fn parse_header(bytes: &[u8]) -> Result<u64, Error> {
    match bytes.strip_prefix(MAGIC) {
        Some(&[FORMAT, a, b, c, d, ..]) => Ok(u32::from_le_bytes([a, b, c, d]).into()),
        Some(&[format, ..]) if format != FORMAT => Err(Error::Format(format)),
        _ => Err(Error::Damaged("it does not start like one")),
    }
}

fn frame(update: &Update) -> Vec<u8> {
    let payload = encode(update);
    let length = (payload.len() as u16).to_le_bytes();
    [&length[..], &payload, &blake3::hash(&payload).as_bytes()[..CHECKSUM_LEN], &length].concat()
}

fn first_payload(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk::<2>()?;
    let (payload, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_LEN>()?;
    (rest.starts_with(length) && blake3::hash(payload).as_bytes().starts_with(checksum)).then_some(payload)
}

fn ends_with_frame(bytes: &[u8]) -> bool {
    let length = bytes.last_chunk::<2>().map(|length| usize::from(u16::from_le_bytes(*length)) + FRAMING_LEN);
    length.and_then(|length| first_payload(&bytes[bytes.len().checked_sub(length)?..])).is_some()
}

/// False if the tail is torn, or if overwritten entries may take up half of the file.
fn is_fit_to_grow(file: &mut File) -> Result<bool, Error> {
    let mut header = [0; HEADER_LEN];
    file.read_exact(&mut header)?;
    let length = file.metadata()?.len();
    let mut tail = Vec::new();
    file.seek(SeekFrom::Start(length.saturating_sub((MAX_UPDATE + FRAMING_LEN) as u64)))?;
    file.read_to_end(&mut tail)?;
    Ok(length <= 2 * parse_header(&header)? + GROWTH_ALLOWED && ends_with_frame(&tail))
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    if std::fs::metadata(path)?.len() > MAX_FILE {
        return Err(Error::Damaged("it is over 256 MiB"));
    }
    Ok(std::fs::read(path)?)
}

fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    // Opened as any new file is: a roster is public, and a temporary file would be private.
    let mut draft = tempfile::Builder::new().make_in(folder, |path| File::create_new(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path).map_err(|error| error.error)?;
    Ok(File::open(folder)?.sync_all()?)
}

fn at<T>(path: &Path, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    work().map_err(|cause| Error::File { path: path.to_owned(), cause: Box::new(cause) })
}
