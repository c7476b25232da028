//! Finds pages that are sound and old, where `versions` cannot. The parity has a hash of the version of every page.

use super::image::Image;
use super::slot::Slot;
use crate::database::commit_count::{self, Standing};
use crate::database::pages::{self, Page};
use crate::database::wal::Wal;
use std::collections::BTreeSet;
use std::io;
use std::path::Path;

/// Whether a stopped store's database and WAL are certainly not all of one moment. It may read the whole database.
pub fn shows_old_pages(dir: &Path) -> io::Result<bool> {
    let Standing { position: Some(counted), parity_turn } = commit_count::standing(dir) else { return Ok(false) };
    let Some(slot) = Slot::latest(dir).filter(|slot| slot.checksum_key == counted.checksum_key()) else {
        return Ok(false);
    };
    let (wal, summed) = (Wal::read(dir, |_, _, _| true)?, slot.position);
    let (frames, is_of_this_wal) = (wal.committed(), summed.salt == wal.salt());
    let unsummed = if frames.is_empty() {
        // The totals are among the first pages that a checkpoint copies, so they do not show that it ended.
        ((summed.salt, summed.frames) == (counted.salt(), counted.frames)).then_some(frames)
    } else {
        let turn = parity_turn.filter(|_| wal.salt() == counted.salt());
        // The parity takes in only what has been flushed. A count that is behind it has failed, or is old too.
        let is_wal_behind = match is_of_this_wal {
            true => summed.frames > frames.len() as u64 && frames.len() as u64 >= counted.frames,
            false => summed.frames > 0 && turn.is_some_and(|turn| slot.turn > turn),
        };
        if is_wal_behind {
            return Ok(true);
        }
        let is_evidence = turn.is_some_and(|turn| slot.turn >= turn) && pages::recorded_versions(dir).is_none();
        frames.get(if is_of_this_wal { summed.frames as usize } else { 0 }..).filter(|_| is_evidence)
    };
    let (Some(unsummed), mut image) = (unsummed, Image::open(dir)?) else { return Ok(false) };
    image.go_to(if frames.is_empty() { summed.after_checkpoint() } else { summed })?;
    // On a full disk a checkpoint goes ahead of the parity.
    let later = BTreeSet::from_iter(unsummed.iter().map(|frame| (frame.number, frame.page_checksum)));
    let may_be_later =
        |number, page: &Page| image.logged(number).is_none() && later.contains(&(number, pages::stored_checksum(page)));
    Ok(slot.survey_doubting(&image, may_be_later).has_other_sound_pages())
}
