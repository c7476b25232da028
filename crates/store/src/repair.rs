//! Replaces a database that has a bad page, or no checksums yet, by a copy of all that can be trusted.
//!
//! The copy is made as a backup is, but past the checksums of pages, so that a flipped bit costs one row at most. It
//! trusts only the rows, which are sealed. All that finds them is made afresh, and what is gone leaves a tombstone.
//!
//! `log`, `first_pages` and `leaves` reach the rows that are left. `burial`, `lost_keys`, `records` and `write_off` account
//! for the rest.

mod burial;
mod first_pages;
mod leaves;
mod log;
mod lost_keys;
mod records;
mod sound_pages;
mod write_off;

pub(crate) use burial::bury_without_ids;
pub use leaves::for_each_leaf_row;
pub(crate) use log::BROKEN_LOG_FILE;
pub use write_off::WrittenOff;

use crate::backup::{Loss, unpack_salvaged, write_rows};
use crate::content::bodies;
use crate::database::commit_count::{self, CommitCount};
use crate::database::pages::SUSPECT_MARK;
use crate::database::{self, Database, FileId, NewDatabase, parity, redo};
use crate::error::is_bad_sector;
use crate::recover::read_live_rows;
use crate::replica::group_log;
use crate::{DiskKey, Error, Owner, Result, Survey, Totals, history, rebuild, upgrade};
use rangemap::RangeSet;
use sound_pages::SoundPages;
use splitmesh_placement::MemberId;
use splitmesh_protocol::store::EpochState;
use std::fs;
use std::io::{self, BufWriter};
use std::path::Path;

/// Each start reads the history too in a database of up to so many bytes, which a slow disk does in a second or two.
pub const CHECKED_WHOLE: u64 = 64 << 20;

/// What a repair has done, and what reads as lost after it, also from earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Repaired {
    /// From the parity, with no loss.
    pub mended_pages: usize,
    pub written_off: WrittenOff,
    pub lost_sent: u64,
    /// Each had up to 128 settled messages.
    pub lost_blocks: u64,
    pub lost_keys: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Opener {
    Office,
    /// With company. It looks for bad pages while it runs, and repairs no row, since another member has it whole.
    Member,
    /// It is about to read everything.
    Successor,
}

/// How a store that is being repaired stands to a group.
#[derive(Clone, Copy, Default)]
struct Ties {
    lone_member: Option<MemberId>,
    /// The group's log has every commit that the database lacks.
    can_catch_up: bool,
}

/// Opens the database that `connect` reads unchecked, in this version's format. If it has bad pages they are mended from
/// the parity. Failing that it is repaired, and failing that opened as it is. Another office's, or one that has lost
/// its end, is refused.
pub fn open(connect: impl Fn() -> Result<Database>, dir: &Path, owner: Owner, opener: Opener) -> Result<Database> {
    redo::restore(dir)?;
    let examine = || {
        let unchecked = connect()?;
        CommitCount::open(dir, own_commits(&unchecked, owner)?)?;
        let is_latest = database::format(&unchecked)? == database::FORMAT && database::has_checksums(&unchecked)?;
        let checked = is_latest.then(|| {
            Database::open(dir, unchecked.cipher.clone()).and_then(|db| check_pages(&db, dir, opener).map(|()| db))
        });
        Ok((unchecked, checked))
    };
    // No other check reads a free page, and a bad one takes up the parity as any does.
    let is_small = dir.join(database::FILE).metadata()?.len() <= CHECKED_WHOLE;
    let may_mend = opener != Opener::Member || commit_count::was_alone(dir);
    if may_mend && (is_small || parity::shows_old_pages(dir)?) {
        mend(dir);
    }
    let has_unknown_old_pages = opener != Opener::Successor && parity::shows_old_pages(dir)?;
    let mut examined = examine();
    // A bad first page can pass for that of any format.
    let may_have_bad_page = match &examined {
        Ok((_, Some(Ok(_)))) | Err(Error::Foreign | Error::WrongKey) => false,
        Ok((_, Some(Err(Error::Io(error))))) | Err(Error::Io(error)) => is_bad_sector(error),
        _ => true,
    };
    if !is_small && may_mend && may_have_bad_page && dir.join(parity::FILE).try_exists()? {
        drop(examined);
        mend(dir);
        examined = examine();
    }
    if let Ok((unchecked, _)) = &examined
        && let Some(torn) = unchecked.torn_last_commit(dir)?
    {
        drop(examined);
        torn.undo()?;
        examined = examine();
    }
    let (unchecked, checked) = examined?;
    // Nothing says which they are, so they would not read as damaged.
    if has_unknown_old_pages {
        return Err(Error::damaged(lack_confirmed_writes("some")));
    }
    let cipher = unchecked.cipher.clone();
    match checked {
        None => drop(replace(unchecked, dir, Loss::History, Ties::default())?),
        Some(Ok(db)) => return rebuild::shred(&dir.join(SUSPECT_MARK)).map(|()| db).map_err(Into::into),
        Some(Err(error @ Error::Damaged(_))) if opener == Opener::Member => {
            // Closing it sooner would end SQLite's locks.
            let mut image = parity::Image::open(dir)?.knowing(database::written(dir, &unchecked)?);
            if !sound_pages::all_but_first_are_sound(&unchecked, &mut image).unwrap_or(false) {
                return Err(error);
            }
            replace(unchecked, dir, Loss::Nothing, Ties::default()).map_err(|_| error)?;
        }
        Some(Err(error @ Error::Damaged(_))) => {
            tracing::error!(%error, "the database is being repaired");
            // A successor goes on as after a restore anyway, and cannot run `repair` first.
            let allowed = if opener == Opener::Successor { Ok(()) } else { refuse_old_pages(&unchecked, dir) };
            if let Err(error) = allowed.and_then(|()| replace(unchecked, dir, Loss::History, Ties::default())) {
                // The office must start if it can, or nobody could read its mail or take a backup.
                tracing::error!(%error, "cannot repair the database");
                rebuild::resume(dir)?;
            }
        }
        Some(Err(error)) => tracing::warn!(%error, "cannot check the database"),
    }
    Database::open(dir, cipher)
}

/// Undoes the damage that costs nothing. What is left shows when the database is opened.
pub fn mend(dir: &Path) {
    if let Err(error) = parity::mend(dir) {
        tracing::error!(%error, "cannot mend the database");
    }
}

/// Repairs the stopped store in `dir` whether or not it has to, and passes over history that the disk cannot read. A
/// member's stays a member's. If it gives up mail it differs from any sound one, and is outvoted by those.
pub fn repair(dir: &Path, owner: Owner, key: &DiskKey, may_lose_mail: bool) -> Result<Repaired> {
    repair_as(None, dir, owner, key, may_lose_mail)
}

/// A `lone_member` may give up records too. It [then leaves its group](crate::Store::has_left_its_group).
pub fn repair_as(
    lone_member: Option<MemberId>,
    dir: &Path,
    owner: Owner,
    key: &DiskKey,
    may_lose_mail: bool,
) -> Result<Repaired> {
    rebuild::resume(dir)?;
    if !crate::recover::has_database(dir)? {
        return Err(Error::Backup(format!("{} has no database to repair", dir.display())));
    }
    let connect = || Database::unlock(database::connect(dir)?, key);
    let commits = || own_commits(&connect()?, owner);
    redo::restore(dir)?;
    let mended_pages = parity::mend(dir)?;
    first_pages::StandIns::read(dir)?.map_or(Ok(()), |pages| pages.write_over_bad_pages(dir))?;
    if let Some(torn) = connect().map_or(Ok(None), |db| db.torn_last_commit(dir))? {
        torn.undo()?;
    }
    let repair = || repair_rows(lone_member, dir, owner, key, may_lose_mail);
    if may_lose_mail && log::is_old_copy(dir, connect) {
        return log::without_wal(dir, repair);
    }
    let is_behind = || commits().and_then(|commits| Ok(commits < commit_count::counted(dir)?)).unwrap_or(false);
    let repaired = match commits().and_then(|commits| CommitCount::open(dir, commits)).and_then(|_| repair()) {
        Err(error) if error.is_damage() && is_behind() => log::from_latest_whole_commit(dir, commits, repair)?,
        repaired => repaired?,
    };
    Ok(Repaired { mended_pages, ..repaired })
}

/// For a successor, which cannot run `repair` first, and goes on as after a restore anyway.
pub fn go_on_from_old_copy(dir: &Path, owner: Owner, key: &DiskKey) -> Result<()> {
    redo::restore(dir)?;
    mend(dir);
    let is_old = log::is_old_copy(dir, || Database::unlock(database::connect(dir)?, key));
    if is_old { log::without_wal(dir, || repair_rows(None, dir, owner, key, true)).map(drop) } else { Ok(()) }
}

fn repair_rows(
    lone_member: Option<MemberId>,
    dir: &Path,
    owner: Owner,
    key: &DiskKey,
    may_lose_mail: bool,
) -> Result<Repaired> {
    let unchecked = Database::unlock(database::connect(dir)?, key)?;
    let can_catch_up = lone_member.is_some() && group_log::leads_on_from(&unchecked, dir, key);
    if !may_lose_mail && !can_catch_up {
        CommitCount::open(dir, own_commits(&unchecked, owner)?)?;
    }
    // That would upgrade it, and so give up its log.
    if !may_lose_mail && database::format(&unchecked)? < database::FORMAT && upgrade::checkpoint(&unchecked)?.is_some()
    {
        return Err(Error::Backup(
            "members upgrade their stores together: start them all with this version first".into(),
        ));
    }
    if !may_lose_mail {
        refuse_old_pages(&unchecked, dir)?;
    }
    let loss = if may_lose_mail { Loss::Mail } else { Loss::UnreadableHistory };
    replace(unchecked, dir, loss, Ties { lone_member, can_catch_up })
}

fn own_commits(db: &Database, owner: Owner) -> Result<u64> {
    let (found, commits) = upgrade::owner_and_commits(db)?;
    if found == owner { Ok(commits) } else { Err(Error::Foreign) }
}

/// Says how many commits are gone, and how many messages they accepted. Those are then buried as any lost row is.
fn lose_last_commits(dir: &Path, copy: &Database, totals: &mut Totals) -> Result<(u64, u64)> {
    let (lost, had) = (commit_count::counted(dir)?.saturating_sub(totals.commits), totals.header.accepted);
    // A member takes them from the group's log again.
    if lost > 0 && copy.replication()?.is_none() {
        let last = commit_count::last_totals(dir).and_then(|row| copy.cipher.unseal::<Totals>(&row, "").ok());
        totals.header.accepted = had.max(last.map_or(0, |last| last.header.accepted));
        totals.header.epoch_state = EpochState::Old;
    }
    Ok((lost, totals.header.accepted - had))
}

/// Totals that come from `commits` are old if the last writes of that file failed. The counts of rows are checked later.
fn refuse_if_behind(totals: &Totals, copy: &Database) -> Result<()> {
    let header = totals.header;
    for (table, last) in [("sent", header.accepted), ("inbox", header.received)] {
        database::for_each(copy, &format!("SELECT row FROM {table} WHERE ord > ?"), [last], |columns| {
            let is_sound = copy.cipher.unseal::<()>(database::blob(columns, 0)?, table).is_ok();
            if is_sound { Err(Error::damaged("its totals are older than its rows")) } else { Ok(()) }
        })?;
    }
    Ok(())
}

/// A copy would pass their rows for sound. Where they are, they read as damaged.
fn refuse_old_pages(unchecked: &Database, dir: &Path) -> Result<()> {
    let count = sound_pages::count_old_pages(unchecked, dir)?;
    if count > 0 { Err(Error::damaged(lack_confirmed_writes(count))) } else { Ok(()) }
}

fn lack_confirmed_writes(count: impl std::fmt::Display) -> String {
    format!("{count} pages of {} lack confirmed writes, as an old copy of it does", database::FILE)
}

fn check_pages(db: &Database, dir: &Path, opener: Opener) -> Result<()> {
    match (opener, dir.join(SUSPECT_MARK).try_exists()?) {
        (Opener::Member, false) => db.check_tables_except(&["history", "history_index", "keys"]),
        (Opener::Office, false) if db.bytes_in_use()? > CHECKED_WHOLE => {
            db.check_tables_except(&["history", "history_index"])
        }
        _ => database::check(db, "quick_check(1)"),
    }
}

fn replace(unchecked: Database, dir: &Path, loss: Loss, ties: Ties) -> Result<Repaired> {
    let old_pages = sound_pages::count_old_pages(&unchecked, dir)?;
    let (mut written_off, mut lost) = Default::default();
    rebuild::replace_database(dir, |folder| {
        let unchecked = unchecked;
        let (new, copy) = copy_rows(&unchecked, folder, loss)?;
        upgrade::to_latest(&copy, || Ok(()))?;
        copy.refile_live_rows()?;
        if database::format(&unchecked)? >= upgrade::FIRST_WITH_THESE_ROWS {
            leaves::add_unreached_rows(&unchecked, parity::Image::open(dir)?, &copy)?;
        }
        let (mut totals, mut used, mut placed) = (copy.totals()?, RangeSet::new(), Vec::new());
        refuse_if_behind(&totals, &copy)?;
        let sound = SoundPages::of(&unchecked, dir);
        // A span has an expiry for a buried row too, and then may never have had a block.
        for span in copy.numbers::<i64, Vec<_>>("SELECT span FROM history WHERE length(row) = 0", [])? {
            copy.change("DELETE FROM history WHERE span = ? AND ?", (span, sound.rule_out("history", span)))?;
        }
        if loss == Loss::Mail {
            let (commits, accepted) =
                if ties.can_catch_up { (0, 0) } else { lose_last_commits(dir, &copy, &mut totals)? };
            if commits + old_pages > 0 && copy.replication()?.is_none() {
                totals.header.epoch_state = EpochState::Old;
                write_off::delete_rows_without_content(dir, &copy)?;
            }
            let rows = WrittenOff { old_pages, ..write_off::write_off(&unchecked, &sound, &copy, &mut totals)? };
            written_off = WrittenOff { commits, sent: rows.sent + accepted, ..rows };
            if rows.records > 0 && group_log::folder(dir).try_exists()? {
                let refusal = || Error::damaged("a member cannot go on without some of its records");
                records::leave_group(&copy, &mut totals, ties.lone_member.ok_or_else(refusal)?)?;
                let (commits, accepted) = lose_last_commits(dir, &copy, &mut totals)?;
                written_off = WrittenOff { commits, sent: written_off.sent + accepted, ..rows };
                burial::bury_without_ids(&copy, &mut totals)?;
            }
        } else {
            burial::bury_sent(&unchecked, &copy, &mut totals)?;
        }
        lost_keys::narrow(&sound, &copy, &mut totals, written_off.records == 0)?;
        history::reindex(&copy)?;
        read_live_rows(&copy, &totals, |bytes| match bodies::is_placed(&bytes) {
            true => placed.push(bytes.start),
            false => used.insert(bodies::blocks(bytes)),
        })?;
        if loss == Loss::Mail {
            totals.space = bodies::space(&Vec::from_iter(used));
        }
        if written_off != WrittenOff::default() {
            write_off::write_off_in_replica(&copy, &placed)?;
        }
        Survey::take(&copy, 0, Default::default(), placed.len() as u64)?;
        // It is no older than the file that it replaces, and must not be taken for a copy that was put back.
        let is_current = totals.file == Some(database::file_id(dir)?)
            && dir.join(commit_count::FILE).try_exists()?
            && !redo::is_gone(dir)?;
        let has_gone_back = totals.file.is_none() || written_off.commits + written_off.records + old_pages > 0;
        if has_gone_back && totals.header.epoch_state == EpochState::Old {
            totals.file = None;
        } else if is_current || totals.file.is_none() {
            totals.file = Some(FileId::of(&folder.join(NewDatabase::FILE))?);
        }
        copy.change("UPDATE totals SET row = ?", [copy.cipher.seal(&totals)])?;
        let [sent, blocks, keys] =
            ["sent", "history", "keys"].map(|table| format!("SELECT count(*) FROM {table} WHERE length(row) = 0"));
        lost = copy
            .query_row(&format!("SELECT ({sent}), ({blocks}), ({keys} OR prefix IS NULL)"), [], |row| row.try_into())?;
        Ok((new, copy))
    })?;
    let (lost_sent, lost_blocks, lost_keys) = lost;
    if lost != (0, 0, 0) {
        tracing::warn!(lost_sent, lost_blocks, lost_keys, "some rows of the database are lost, and read as corrupt");
    }
    Ok(Repaired { mended_pages: 0, written_off, lost_sent, lost_blocks, lost_keys })
}

fn copy_rows(from: &Database, folder: &Path, loss: Loss) -> Result<(NewDatabase, Database)> {
    let (rows, to_copy) = io::pipe()?;
    let (new, copy, _) = std::thread::scope(|scope| {
        let unpacking = scope.spawn(|| unpack_salvaged(rows, folder));
        let written = write_rows(from, BufWriter::new(to_copy), loss);
        let unpacked = unpacking.join().expect("unpacking does not panic");
        match (written, unpacked) {
            // The pipe breaks when the unpacking fails, and that has the cause.
            (Err(error), _) if !matches!(&error, Error::Io(error) if error.kind() == io::ErrorKind::BrokenPipe) => {
                Err(error)
            }
            (_, unpacked) => unpacked,
        }
    })?;
    // The store's own stays.
    fs::remove_file(folder.join(bodies::FILE))?;
    Ok((new, Database::with_cipher(copy, from.cipher.clone())))
}
