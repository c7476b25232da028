//! A body that is stored a piece at a time, and then accepted by one command.

use super::accept::{self, Demand, Spares};
use super::{Admission, Amount, Change, Charge, Command, Content, Context, Draft, Payer, Refusal, Tables, charge_for};
use crate::{MessageId, Time};
use serde::{Deserialize, Serialize};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Commitment, Envelope, Piece, Priority, Threads};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A file's pieces times its recipients, which one commit must hold. Their keys alone would fill an outbox of the default size.
pub const MOST_PIECES: usize = 16_384;
/// For one account, that have yet to be accepted.
const MOST_OPEN_UPLOADS: usize = 1024;

/// Its client draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UploadId(pub u128);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upload {
    /// `None` if only its end will show that.
    pub len: Option<u32>,
    pub stored: u32,
    /// The pieces that are compressed, and to what lengths.
    pub compressed: BTreeMap<u16, u32>,
    pub to: Vec<OfficeId>,
    pub priority: Priority,
    pub payer: Payer,
    /// The office's spares give way.
    pub over_spares: bool,
    /// None of its bytes are kept, so it can only turn out to be an earlier message.
    pub is_repeat: bool,
    pub life: Time,
    /// In running time.
    pub expires_at: Time,
    /// Its first recipient's message. The pieces are then that one's, and the label is erased: it names the file.
    pub accepted: Option<MessageId>,
    /// Each piece's part of its [`Commitment`].
    #[serde(deserialize_with = "super::added::or_default")]
    pub hashes: BTreeMap<u16, u64>,
}

/// What is stored for an upload besides its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Staged {
    /// Whatever its client must know to go on with it.
    Label,
    Piece(u16),
}

impl Upload {
    /// What it takes of its account's part of the outbox.
    pub(super) fn charge(&self) -> u64 {
        if self.accepted.is_some() { 0 } else { charge_for(self.kept() as usize) }
    }

    fn kept(&self) -> u32 {
        if self.accepted.is_some() || self.is_repeat { 0 } else { self.stored }
    }

    fn pieces(&self) -> impl Iterator<Item = Staged> + use<> {
        (0..self.kept().div_ceil(Piece::LEN) as u16).map(Staged::Piece)
    }

    /// For a file of `len` bytes, beyond what it is charged already.
    fn demand(&self, len: u32) -> Demand {
        let each = Amount { messages: Piece::count_for(len).into(), bytes: len.into() };
        Demand {
            payer: self.payer,
            is_urgent: self.priority == Priority::Urgent,
            spares: if self.over_spares { Spares::GiveWay } else { Spares::Stay },
            bytes: len.saturating_sub(self.stored).into(),
            to_key: super::to_key(len as usize) * self.to.len() as u64,
            by_recipient: self.to.iter().map(|to| (*to, (each, BTreeSet::new()))).collect(),
        }
    }

    /// It goes on only while all the rest would fit too, so the one that went on last can always finish.
    fn refusal<T: Tables>(&self, tables: &mut T, context: &Context, len: u32) -> Result<Option<Refusal>, T::Error> {
        if len > Piece::LARGEST_FILE || usize::from(Piece::count_for(len)) * self.to.len() > MOST_PIECES {
            return Ok(Some(Refusal::TooLarge));
        }
        Ok(if self.is_repeat { None } else { self.demand(len).judge(tables, context)?.err() })
    }
}

impl Command {
    /// `drafts` are one for each recipient, with empty bodies.
    pub fn accept_upload(id: UploadId, len: u32, drafts: Vec<Draft>) -> Self {
        let pieces = (0..Piece::count_for(len)).map(|index| Piece { index, file_len: len });
        let draft_of = |piece: Piece, draft: &Draft| {
            let mut draft = draft.clone();
            let envelope = &mut draft.content.envelope;
            if !piece.is_last() {
                *envelope = Envelope {
                    channel: envelope.channel.take(),
                    priority: envelope.priority,
                    salt: envelope.salt,
                    ..Envelope::default()
                };
                (envelope.keep_for_s, draft.retry) = (Some(draft.deadline.as_secs()), None);
            }
            envelope.piece = (piece.count() > 1).then_some(piece);
            envelope.commit(Threads::Current, &[]);
            draft
        };
        let all = pieces.flat_map(|piece| drafts.iter().map(move |draft| draft_of(piece, draft)));
        Self::AcceptUpload { id, len, drafts: all.take(MOST_PIECES + 1).collect() }
    }
}

fn refused<E>(refusal: Refusal) -> Result<Vec<Change>, E> {
    Ok(vec![Change::Refused(refusal)])
}

/// Whether it has been erased yet makes no difference to one that has expired.
fn find<T: Tables>(tables: &mut T, context: &Context, id: UploadId) -> Result<Option<Upload>, T::Error> {
    Ok(tables.upload(id)?.filter(|upload| context.now < upload.expires_at))
}

/// `None` deletes.
fn put<T: Tables>(tables: &mut T, id: UploadId, upload: Option<&Upload>) -> Result<(), T::Error> {
    tables.usage().set_upload(id, upload);
    let (bytes, uploads) = (tables.usage().bytes(), tables.usage().uploads());
    let header = tables.header();
    (header.outbox_bytes, header.uploads) = (bytes, uploads);
    tables.put_upload(id, upload)
}

fn renew<T: Tables>(tables: &mut T, context: &Context, id: UploadId, upload: Upload) -> Result<(), T::Error> {
    put(tables, id, Some(&Upload { expires_at: context.now.saturating_add(upload.life), ..upload }))
}

pub fn begin<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: UploadId,
    upload: Upload,
    label: &Content,
) -> Result<Vec<Change>, T::Error> {
    if tables.upload(id)?.is_some() {
        return Ok(Vec::new());
    }
    if tables.usage().open_uploads_of(upload.payer.account) >= MOST_OPEN_UPLOADS {
        return refused(Refusal::TooManyUploads);
    }
    if let Some(refusal) = upload.refusal(tables, context, upload.len.unwrap_or(0))? {
        return refused(refusal);
    }
    tables.put_staged(id, Staged::Label, Some(label))?;
    renew(tables, context, id, upload).map(|()| Vec::new())
}

pub fn stage<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: UploadId,
    stored: u32,
    piece: &Content,
) -> Result<Vec<Change>, T::Error> {
    let Some(mut upload) = find(tables, context, id)? else { return refused(Refusal::NoSuchUpload) };
    if piece.body.is_empty() {
        return renew(tables, context, id, upload).map(|()| Vec::new());
    }
    let index = stored / Piece::LEN;
    let end = u64::from(index * Piece::LEN) + piece.own_len() as u64;
    if upload.accepted.is_some() || upload.is_repeat || stored != upload.stored || end <= stored.into() {
        return refused(Refusal::WrongOffset);
    }
    if piece.own_len() > Piece::LEN as usize || end > upload.len.unwrap_or(Piece::LARGEST_FILE).into() {
        return refused(Refusal::TooLarge);
    }
    if let Some(refusal) = upload.refusal(tables, context, upload.len.unwrap_or(end as u32))? {
        return refused(refusal);
    }
    tables.put_staged(id, Staged::Piece(index as u16), Some(piece))?;
    upload.hashes.extend(piece.envelope.commitment.map(|it| (index as u16, it.body)));
    upload.compressed.remove(&(index as u16));
    upload.compressed.extend(piece.envelope.expanded_len.map(|_| (index as u16, piece.body.len() as u32)));
    renew(tables, context, id, Upload { stored: end as u32, ..upload }).map(|()| Vec::new())
}

pub fn pass_over<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: UploadId,
    bytes: Range<u32>,
    label: &Content,
) -> Result<Vec<Change>, T::Error> {
    let Some(upload) = find(tables, context, id)? else { return refused(Refusal::NoSuchUpload) };
    if upload.accepted.is_some() || !upload.is_repeat || bytes.start != upload.stored {
        return refused(Refusal::WrongOffset);
    }
    tables.put_staged(id, Staged::Label, Some(label))?;
    renew(tables, context, id, Upload { stored: bytes.end, ..upload }).map(|()| Vec::new())
}

/// `drafts` are as [`Command::accept_upload`] makes them.
pub fn accept<T: Tables>(
    tables: &mut T,
    context: &Context,
    id: UploadId,
    len: u32,
    drafts: &[Draft],
) -> Result<Vec<Change>, T::Error> {
    let Some(upload) = find(tables, context, id)? else { return refused(Refusal::NoSuchUpload) };
    if let Some(accepted) = upload.accepted {
        return Ok(vec![Change::Accepted(vec![Admission::Repeat(accepted)])]);
    }
    if drafts.len() > MOST_PIECES {
        return refused(Refusal::TooLarge);
    }
    let recipients = drafts.len() / usize::from(Piece::count_for(len));
    if len != upload.stored || upload.len.is_some_and(|declared| declared != len) || recipients == 0 {
        return refused(Refusal::WrongOffset);
    }
    let files = &drafts[drafts.len() - recipients..];
    let originals = match accept::originals(tables, files)? {
        Ok(originals) => originals,
        Err(refusal) => return refused(refusal),
    };
    let new: Vec<usize> = (0..recipients).filter(|nth| originals[*nth] == Err(*nth)).collect();
    // Its key has lapsed meanwhile.
    if upload.is_repeat && !new.is_empty() {
        return refused(Refusal::NoSuchUpload);
    }
    let mut demand = Upload { to: new.iter().map(|nth| files[*nth].to).collect(), ..upload.clone() }.demand(len);
    for &nth in &new {
        let (stream, of_recipient) =
            (accept::stream_of(tables, &files[nth]), demand.by_recipient.get_mut(&files[nth].to));
        // Two copies for one recipient would mix their pieces.
        if let Some((_, streams)) = of_recipient.filter(|(_, streams)| streams.is_empty()) {
            streams.insert(stream);
        } else {
            return refused(Refusal::KeyConflict(nth));
        }
    }
    let giving_way = match demand.judge_unless_repeats(tables, context)? {
        Ok(giving_way) => giving_way,
        Err(refusal) => return refused(refusal),
    };

    let context = &accept::with_best_clock(tables.header(), context);
    let mut admissions: Vec<Admission> = Vec::with_capacity(drafts.len());
    for (index, copies) in (0..).zip(drafts.chunks(recipients)) {
        let (piece, first) = (Piece { index, file_len: len }, admissions.len());
        let compressed_len = upload.compressed.get(&index).copied();
        let shared_body = (new.len() > 1).then(|| tables.header().accepted + 1);
        for (nth, draft) in copies.iter().enumerate() {
            admissions.push(match originals[nth] {
                Err(original) if original == nth => {
                    let charge = Charge { account: upload.payer.account, shared_body, ..Charge::default() };
                    let (mut draft, body_len) = (draft.clone(), compressed_len.unwrap_or(piece.body_len()));
                    draft.content.envelope.expanded_len = compressed_len.map(|_| piece.body_len());
                    complete_commitment(&mut draft.content, upload.hashes.get(&index).copied(), len);
                    let (message, draft) = accept::number(tables, context, draft, body_len, charge);
                    super::outbox::recount(tables, None, &message);
                    let draft = (usize::from(index) * recipients + nth, &draft);
                    tables.insert_outgoing(&message, draft, (len > 0).then_some((id, Staged::Piece(index))))?;
                    Admission::New(message, None)
                }
                _ if !piece.is_last() => continue,
                Ok(id) => Admission::Repeat(id),
                Err(original) => Admission::Repeat(admissions[first + original].id()),
            });
        }
    }
    erase_staged(tables, id, &upload)?;
    let accepted = Some(admissions[admissions.len() - recipients].id());
    renew(tables, context, id, Upload { accepted, to: Vec::new(), hashes: BTreeMap::new(), ..upload })?;
    accept::announce(tables, admissions, giving_way)
}

/// Its draft has committed to an empty body.
fn complete_commitment(blank: &mut Content, body: Option<u64>, file_len: u32) {
    if file_len == 0 {
        return;
    }
    blank.envelope.commitment = blank.envelope.commitment.zip(body).map(|(it, body)| Commitment { body, ..it });
}

fn erase_staged<T: Tables>(tables: &mut T, id: UploadId, upload: &Upload) -> Result<(), T::Error> {
    upload.pieces().chain([Staged::Label]).try_for_each(|staged| tables.put_staged(id, staged, None))
}

pub fn abandon<T: Tables>(tables: &mut T, id: UploadId) -> Result<(), T::Error> {
    let Some(upload) = tables.upload(id)? else { return Ok(()) };
    erase_staged(tables, id, &upload)?;
    put(tables, id, None)
}

pub fn terminate<T: Tables>(tables: &mut T, id: UploadId) -> Result<Vec<Change>, T::Error> {
    match tables.upload(id)?.and_then(|upload| upload.accepted) {
        Some(message) => refused(Refusal::UploadAccepted(message)),
        None => abandon(tables, id).map(|()| Vec::new()),
    }
}

/// An upload that has found no room, and is for the same message as some that are unfinished.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Successor {
    pub len: u32,
    pub to: OfficeId,
    pub priority: Priority,
    pub is_repeat: bool,
}

/// Ends the uploads only if their room is enough for `successor`.
pub fn make_way<T: Tables>(
    tables: &mut T,
    context: &Context,
    ids: &[UploadId],
    Successor { len, to, priority, is_repeat }: Successor,
) -> Result<Vec<Change>, T::Error> {
    let mut unfinished = Vec::new();
    for &id in ids {
        unfinished.extend(tables.upload(id)?.filter(|it| it.accepted.is_none()).map(|upload| (id, upload)));
    }
    let Some((_, first)) = unfinished.first() else { return Ok(Vec::new()) };
    let stored = unfinished.iter().map(|(_, upload)| upload.charge()).sum::<u64>().min(len.into()) as u32;
    let in_their_room = Upload { stored, to: vec![to], priority, is_repeat, ..first.clone() };
    if let Some(refusal) = in_their_room.refusal(tables, context, len)? {
        return refused(refusal);
    }
    unfinished.iter().try_for_each(|(id, _)| abandon(tables, *id)).map(|()| Vec::new())
}

pub fn expire<T: Tables>(tables: &mut T, context: &Context) -> Result<(), T::Error> {
    tables.usage().uploads_expired_by(context.now).into_iter().try_for_each(|id| abandon(tables, id))
}
