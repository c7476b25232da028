//! Reads blobs from whichever of their holders answers with sound bytes.

use super::label::Label;
use crate::cipher::Cipher;
use crate::content::bodies::{BodyFile, Source};
use crate::content::ciphertexts::Ciphertext;
use crate::database::Database;
use crate::error::unless_damaged;
use crate::{Error, Reader, Result};
use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all};
use rustix::fs::Advice;
use splitmesh_placement::{Address, BLOCK, Blob, Location, MemberId, Reading, Shelf, Written};
use splitmesh_protocol::store::{Content, with_secrets};
use splitmesh_sharing::Envelope;
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The other members, as a reader needs them.
pub trait Peers: Send + Sync {
    /// Leaves out the copies on members that have been removed, and puts the best first.
    fn sort_sources(&self, copies: &mut Vec<Location>);
    /// These bytes of the member's file, end to end. `None` if it does not answer.
    fn read(&self, member: MemberId, ranges: Vec<Range<u64>>) -> BoxFuture<'static, Option<Bytes>>;
    /// Has the member look at its copy, which seems to be damaged.
    fn suspect(&self, member: MemberId, address: Address);
    /// Until the guard is dropped, the members that answer erase nothing that this one lists from now on. It blocks.
    /// Call the guard once the snapshot has begun, so that they stop holding what is written later.
    fn pin(&self) -> Result<Box<dyn Fn() + Send>>;
}

/// Blocks. It may be called on a runtime, since what it waits for runs on other threads.
pub fn wait_for<T>(future: impl Future<Output = T>) -> T {
    pollster::block_on(tokio::task::unconstrained(future))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Envelope,
    Whole,
}

/// All that it takes to read one blob.
#[derive(Clone)]
pub struct Locator {
    address: Address,
    len: u64,
    label: Label,
    copies: Vec<Location>,
}

/// What was asked for of a blob, decrypted.
#[derive(Default)]
pub struct Opened {
    pub body: Vec<u8>,
    routing: Vec<u8>,
    secrets: Option<Vec<u8>>,
}

impl Locator {
    pub(crate) fn of(Blob { address, len, label, copies, .. }: Blob) -> Result<Self> {
        Ok(Self { address, len, label: Label::decode(&label)?, copies })
    }

    pub(super) fn of_written(label: Label, written: &Written) -> Self {
        Self { address: 0, len: written.len, label, copies: written.locations().collect() }
    }

    pub fn is_same_blob(&self, other: &Self) -> bool {
        self.address == other.address
    }

    /// Within the blob, without its parity.
    fn range(&self, part: Part) -> Range<u64> {
        let sealed = self.label.without_parity(0);
        if part == Part::Whole { sealed.bytes() } else { sealed.body.end()..sealed.bytes().end }
    }

    /// The blob, if it began at `offset`. Only its length shows whether it has parity.
    fn at(&self, offset: u64) -> Ciphertext {
        let mut ciphertext = self.label.without_parity(offset);
        ciphertext.body.has_parity = offset + self.len > ciphertext.bytes().end;
        ciphertext
    }

    /// The blob begins at `offset` of the source.
    fn open(&self, cipher: &Cipher, source: Source, offset: u64, part: Part) -> Result<Opened> {
        let (stored, what) = (self.label.at(offset), format_args!("a copy"));
        let body = (part == Part::Whole).then(|| source.open_body(cipher, stored.body(), what)).transpose()?;
        let secrets = (self.label.envelope_len > 0).then(|| source.open_envelope(cipher, stored, what)).transpose()?;
        Ok(Opened { body: body.unwrap_or_default(), routing: self.label.routing.clone(), secrets })
    }

    fn mended(&self, cipher: &Cipher, bytes: &[u8]) -> Option<Bytes> {
        let (whole, mut bytes) = (self.at(0), bytes.to_vec());
        (whole.bytes().end == bytes.len() as u64 && whole.mend(cipher, &mut bytes)).then(|| bytes.into())
    }
}

impl Opened {
    pub fn into_content(self) -> Result<Content> {
        let decode = |bytes: &[u8]| Envelope::decode(bytes).ok_or_else(|| Error::damaged("an envelope is malformed"));
        let secrets = self.secrets.as_deref().map(decode).transpose()?.unwrap_or_default();
        Ok(Content { envelope: with_secrets(decode(&self.routing)?, &secrets), body: self.body.into() })
    }
}

/// One member's way to every copy.
#[derive(Clone)]
pub struct Copies {
    me: MemberId,
    file: Arc<File>,
    cipher: Arc<Cipher>,
    /// `None` reads only this member's own copies.
    pub(crate) peers: Option<Arc<dyn Peers>>,
}

impl Copies {
    pub(crate) fn new(me: MemberId, file: &BodyFile, peers: Option<Arc<dyn Peers>>) -> Self {
        Self { me, file: file.file.clone(), cipher: file.cipher.clone(), peers }
    }

    pub(crate) fn member(&self) -> MemberId {
        self.me
    }

    /// It asks each holder once for all that it is to give, and all holders at once.
    ///
    /// A blob is damaged only if no member lists a copy. One whose copies could not be read is unavailable.
    pub async fn read(&self, locators: &[Locator], part: Part) -> Vec<Result<Opened>> {
        let has_met_damage = AtomicBool::new(false);
        let local = |locator: &Locator, offset| {
            let open = |source: Source| locator.open(&self.cipher, source, offset, part);
            locator.at(offset).open_part((&self.file, &self.cipher), format_args!("a copy"), open).ok()
        };
        let remote = |locator: &Locator, bytes: Bytes| {
            let source = Source::Memory { bytes: &bytes, start: locator.range(part).start };
            locator.open(&self.cipher, source, 0, part).inspect_err(|_| has_met_damage.store(true, Relaxed)).ok()
        };
        let mut read = self.gather(locators, |locator| locator.range(part), local, remote).await;
        // Mending takes all of a blob, with its parity.
        if has_met_damage.load(Relaxed) {
            for (locator, read) in locators.iter().zip(&mut read) {
                if read.is_err() {
                    let mended = self.read_sealed(std::slice::from_ref(locator)).await.remove(0);
                    *read = mended
                        .and_then(|it| locator.open(&self.cipher, Source::Memory { bytes: &it, start: 0 }, 0, part));
                }
            }
        }
        read
    }

    /// The sealed bytes, checked.
    pub(crate) async fn read_sealed(&self, locators: &[Locator]) -> Vec<Result<Bytes>> {
        let local = |locator: &Locator, offset| self.own_copy(locator, offset).ok().flatten();
        let remote = |locator: &Locator, bytes: Bytes| locator.mended(&self.cipher, &bytes);
        self.gather(locators, |locator| 0..locator.len, local, remote).await
    }

    async fn gather<T>(
        &self,
        locators: &[Locator],
        range: impl Fn(&Locator) -> Range<u64>,
        local: impl Fn(&Locator, u64) -> Option<T>,
        remote: impl Fn(&Locator, Bytes) -> Option<T>,
    ) -> Vec<Result<T>> {
        let ranges = Vec::from_iter(locators.iter().map(range));
        let mut sources: Vec<_> = locators.iter().map(|locator| self.sources(locator)).collect();
        let failure = |sources: &Vec<Location>| match sources.is_empty() {
            true => Error::damaged("no member has a good copy of a message's content"),
            false => Error::Unavailable("a message's content".into()),
        };
        let mut read: Vec<_> = sources.iter().map(|sources| Err(failure(sources))).collect();
        // An envelope with no secret field lies whole in the catalog.
        for (index, locator) in locators.iter().enumerate().filter(|(index, _)| ranges[*index].is_empty()) {
            read[index] = remote(locator, Bytes::new()).ok_or_else(|| failure(&sources[index]));
            sources[index].clear();
        }
        while sources.iter().any(|sources| !sources.is_empty()) {
            let mut asked = BTreeMap::<MemberId, Vec<(usize, u64)>>::new();
            for (index, sources) in sources.iter_mut().enumerate().filter(|(_, sources)| !sources.is_empty()) {
                let Location { member, offset } = sources.remove(0);
                asked.entry(member).or_default().push((index, offset));
            }
            let own = asked.remove(&self.me).unwrap_or_default();
            let answers = join_all(asked.into_iter().map(|(member, asked)| self.ask(member, asked, &ranges)));
            let mut note = |member, index: usize, opened: Option<T>| match opened {
                Some(opened) => (read[index], sources[index]) = (Ok(opened), Vec::new()),
                None => self.peers.iter().for_each(|peers| peers.suspect(member, locators[index].address)),
            };
            own.into_iter().for_each(|(index, offset)| note(self.me, index, local(&locators[index], offset)));
            for (member, index, bytes) in answers.await.into_iter().flatten() {
                note(member, index, remote(&locators[index], bytes));
            }
        }
        read
    }

    pub(super) fn sources(&self, locator: &Locator) -> Vec<Location> {
        let mut sources = locator.copies.clone();
        match &self.peers {
            Some(peers) => peers.sort_sources(&mut sources),
            None => sources.retain(|copy| copy.member == self.me),
        }
        sources
    }

    /// Sends at once. `asked` has each locator's index and the offset of the member's copy.
    fn ask(
        &self,
        member: MemberId,
        asked: Vec<(usize, u64)>,
        in_blobs: &[Range<u64>],
    ) -> impl Future<Output = Vec<(MemberId, usize, Bytes)>> + use<> {
        let in_file = |&(index, offset): &(usize, u64)| {
            let within = &in_blobs[index];
            offset + within.start..offset + within.end
        };
        let ranges: Vec<_> = asked.iter().map(in_file).collect();
        let answer = self.peers.as_ref().map(|peers| peers.read(member, ranges.clone()));
        async move {
            let Some(answer) = answer else { return Vec::new() };
            let mut bytes = answer.await.unwrap_or_default();
            let cut = |((index, _), range): ((usize, u64), Range<u64>)| {
                let len = (range.end - range.start) as usize;
                (len <= bytes.len()).then(|| (member, index, bytes.split_to(len)))
            };
            asked.into_iter().zip(ranges).map_while(cut).collect()
        }
    }

    /// `None` if it is damaged beyond its parity.
    fn own_copy(&self, locator: &Locator, offset: u64) -> Result<Option<Bytes>> {
        let (stored, mended) = locator.at(offset).read_mended(&self.file, &self.cipher, format_args!("a copy"));
        Ok(unless_damaged(mended)?.map(|()| stored.into()))
    }

    /// Blocks for as long as another member takes to answer.
    pub(crate) fn read_one(&self, db: &Database, address: Address, part: Part) -> Result<Opened> {
        let locator = db.locate(address)?;
        match wait_for(self.read(&[locator], part)).remove(0) {
            // With no peers, there is nobody whose return could help.
            Err(Error::Unavailable(what)) if self.peers.is_none() => Err(Error::checksum(&what)),
            read => read,
        }
    }
}

impl Database {
    /// Content that has just been erased reads as damaged, as it does in a file.
    pub(crate) fn locate(&self, address: Address) -> Result<Locator> {
        let blob = self.blob(address).map_err(Error::at_this_member_alone)?;
        Locator::of(blob.ok_or_else(|| Error::damaged("a message's content is not in the catalog"))?)
    }
}

/// Whether it was written before version 0.7.
pub fn lacks_parity(blob: &Blob) -> bool {
    Locator::of(blob.clone()).is_ok_and(|locator| !locator.at(0).body.has_parity)
}

impl Shelf for Reader {
    type Error = Error;

    fn list(&mut self, from: Address, limit: usize) -> Result<Vec<Blob>> {
        self.db.blobs(from, limit)
    }

    fn end(&mut self) -> Result<Address> {
        self.db.end_of_blobs()
    }

    fn read(&mut self, blob: &Blob, offset: u64) -> Result<Reading> {
        let copies = self.bodies.copies().ok_or_else(|| Error::damaged("this store is no member's"))?;
        // The kernel's copy would hide what has happened to the disk's.
        let _ = rustix::fs::fadvise(
            &*copies.file,
            offset,
            blob.len.next_multiple_of(BLOCK).try_into().ok(),
            Advice::DontNeed,
        );
        let mut locator = Locator::of(blob.clone())?;
        let read = || copies.own_copy(&locator, offset);
        // One read that went wrong proves nothing.
        Ok(match read().ok().flatten().map_or_else(read, |sound| Ok(Some(sound))) {
            Ok(Some(sound)) => Reading::Sound(sound),
            Ok(None) => Reading::Damaged,
            Err(_) => {
                locator.copies.retain(|copy| copy.member != copies.me);
                Reading::Unreadable { is_sound_elsewhere: wait_for(copies.read_sealed(&[locator]))[0].is_ok() }
            }
        })
    }
}
