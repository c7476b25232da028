//! Versions 0.3 to 0.5 sent each 4 MiB of a file under a key of its own. A repeat under `--key` must still find those.

use super::input::LargeFile;
use crate::client::{self, Client, Draft};
use anyhow::Result;
use aws_lc_rs::digest;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use splitmesh_api::{Code, Message, Receipt};
use std::io::Read;
use std::time::Duration;

const PIECE: u64 = 4 << 20;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

/// The file that such a version has handed over whole under `key`. It fails if that had other bytes.
pub fn sent_earlier(client: &Client, draft: &Draft, key: &str, file: &mut LargeFile) -> Result<Option<Receipt>> {
    let (id, size) = (blake3::hash(key.as_bytes()).as_bytes()[..16].to_vec(), file.size);
    let (key_of, count) = (|index| format!("piece:{}:{index}", hex::encode(&id)), size.div_ceil(PIECE));
    let Some(last) = client.sent_under(&key_of(count - 1))? else { return Ok(None) };
    let mut sha256 = digest::Context::new(&digest::SHA256);
    for_each_piece(file, |_, bytes| {
        sha256.update(bytes);
        Ok(())
    })?;
    let sha256: [u8; 32] = sha256.finish().as_ref().try_into()?;
    let own_type = draft.content_type.map(|it| format!("; type={}", utf8_percent_encode(it, ESCAPED)));
    // The office takes a piece only as a repeat, and compares it.
    let mut repeat_from = |first, name: &[u8], digest: &str| {
        for_each_piece(file, |index, body| {
            let name = hex::encode(name);
            let head = format!("application/vnd.splitmesh.piece; file={name}; index={index}; size={size}{digest}");
            let tail = own_type.as_deref().filter(|it| head.len() + it.len() <= 255).unwrap_or_default();
            let piece = Draft { body, content_type: Some(&(head + tail)), key: Some(&key_of(index)), ..*draft };
            if index >= first { client.send(&piece).map(drop) } else { Ok(()) }
        })
    };
    let name = blake3::keyed_hash(&sha256, &id);
    match repeat_from(count - 1, &name.as_bytes()[..16], &format!("; sha256={}", hex::encode(sha256))) {
        // Version 0.3 gave no digest.
        Err(error) if client::code_of(&error) == Some(Code::IdempotencyConflict) => repeat_from(0, &id, "")?,
        outcome => outcome?,
    }
    client.message(&last.id, Duration::ZERO).map(|Message { id, state, .. }| Some(Receipt { id, state }))
}

fn for_each_piece(file: &mut LargeFile, mut visit: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
    let (count, mut bytes, mut piece) = (file.size.div_ceil(PIECE), file.bytes()?, Vec::new());
    (0..count).try_for_each(|index| {
        piece.clear();
        (&mut bytes).take(PIECE).read_to_end(&mut piece)?;
        visit(index, &piece)
    })
}
