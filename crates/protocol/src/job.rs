//! Splitting, joining, sealing and spilling, handed out so that a busy office can do them on other threads.

mod buffer;
mod gathered;
mod patch;
mod share_log;

pub(crate) use buffer::{Block, Buffer, Extent};
pub use buffer::{HeapScratch, Scratch, Spilled};
pub(crate) use gathered::Gathered;
pub(crate) use patch::Patch;
pub(crate) use share_log::{Frames, LogEdit, LogWork, Logged};
pub use share_log::{LogName, ShareLog};

use crate::store::Content;
use crate::wire::{Author, AuthorsKey, Manifest, PairSecret, SealedHeader};
use bytes::Bytes;
use splitmesh_flow::Ledger;
use splitmesh_planted::{Bug, is_planted};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{
    Batch, Entropy, Error, Key, Nonce, Purpose, SeedShare, Shares, Stock, Threads, Train, Unpacked, hash_to_sign,
};
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// So many are coded in the time that one is checked.
const BYTES_A_SIGNATURE: usize = 48 << 10;

pub struct Job {
    pub(crate) peer: OfficeId,
    /// Tells a result that is still wanted from one whose work was dropped and begun again.
    pub(crate) ticket: u64,
    pub(crate) work: Work,
}

pub struct Done {
    pub(crate) peer: OfficeId,
    pub(crate) ticket: u64,
    pub(crate) output: Output,
}

pub(crate) enum Work {
    /// A message with no key has one drawn and is signed, and the first shares then begin with the rows of stock.
    Split(Box<(Manifest, Author, Purpose)>, Vec<(Content, Option<Key>)>, Option<Stock>),
    /// Some shares of a message are shared as this train.
    SplitPatch(Box<(Patch, Train, PatchSecrets)>, Purpose),
    /// One stripe, while others are still to come.
    Decode(Train, usize, Stripe),
    /// All stripes, in order.
    Join(Box<(Manifest, AuthorsKey)>, Vec<Stripe>),
    /// A batch of stock, with the `n` and `z` of its seed's sharing.
    Draw {
        columns: Range<u64>,
        rows: usize,
        seed: (usize, usize),
        purpose: Purpose,
    },
    Seal(Box<Sealing>),
    /// Of a sealing key.
    DrawSeed,
    /// Writes so many bytes of arriving mail to the scratch disk.
    Spill {
        scratch: Option<Arc<dyn Scratch>>,
        extents: Vec<Extent>,
        bytes: usize,
    },
    /// Reads the bodies of whole messages, of about so many bytes, from the scratch disk.
    ReadBack(Buffer, usize),
    Log(LogWork),
}

pub(crate) struct Sealing {
    pub secret: PairSecret,
    pub author: Author,
    /// The recipient's.
    pub public: Vec<u8>,
    pub mail: Vec<(SealedHeader, Content)>,
}

/// The message's content and key, and the patch's key unless that is to be drawn.
pub(crate) type PatchSecrets = (Content, Key, Option<Key>);

/// With the nonce of the stock's mask, if it spent any.
pub(crate) type Split = (Vec<Key>, Shares, Option<Nonce>);

/// A batch of stock, and the shares of its seed.
pub(crate) type Drawn = (Batch, Vec<SeedShare>);

pub(crate) enum Stripe {
    Gathered(Gathered),
    Decoded(Buffer),
}

impl Stripe {
    fn is_resident(&self) -> bool {
        let (Self::Gathered(Gathered { blocks, .. }) | Self::Decoded(blocks)) = self;
        blocks.is_resident()
    }
}

pub(crate) enum Output {
    Split(Result<Split, Error>),
    Decoded(Result<Vec<u8>, Error>),
    Joined(Result<Vec<Content>, Error>),
    Drawn(Result<Drawn, Error>),
    Sealed(Result<Vec<Bytes>, Error>),
    Seed(Result<[u8; 32], Error>),
    Spilled(usize, io::Result<()>),
    ReadBack(Vec<Vec<u8>>),
    Logged(Logged),
    /// What a job needed from the scratch disk is lost.
    Unreadable(io::Error),
}

impl Job {
    /// Roughly how many bytes it works through.
    pub fn bytes(&self) -> usize {
        match &self.work {
            Work::Split(of, ..) => needed_bytes(&of.0.train),
            Work::SplitPatch(of, _) => needed_bytes(&of.0.of.train) + needed_bytes(&of.1),
            Work::Join(of, _) => needed_bytes(&of.0.train),
            Work::Decode(train, stripe, _) => train.shape().needed() * train.columns(*stripe).len(),
            Work::Draw { columns, rows, .. } => (columns.end - columns.start) as usize * rows,
            Work::Spill { bytes, .. } | Work::ReadBack(_, bytes) => *bytes,
            Work::Log(work) => work.bytes(),
            Work::DrawSeed => 0,
            Work::Seal(sealing) => sealing.mail.iter().map(|(_, content)| content.body.len()).sum(),
        }
    }

    /// Its time, as bytes of coding. Only that of a split, or of a join that reads no disk, can be foreseen.
    pub fn cost(&self) -> Option<usize> {
        let signatures = match &self.work {
            Work::Split(of, ..) => of.0.seqs.len(),
            Work::Join(of, stripes) if stripes.iter().all(Stripe::is_resident) => of.0.seqs.len(),
            _ => return None,
        };
        Some(self.bytes() + signatures * BYTES_A_SIGNATURE)
    }

    pub fn run(self, entropy: &mut dyn Entropy) -> Done {
        self.run_with(Threads::Current, entropy)
    }

    pub fn run_with(self, threads: Threads, entropy: &mut dyn Entropy) -> Done {
        let Self { peer, ticket, work } = self;
        let output = match work {
            Work::Split(of, messages, stock) => Output::Split(split(&of, threads, messages, stock, entropy)),
            Work::SplitPatch(of, purpose) => {
                let (patch, train, secrets) = *of;
                let split = patch.split(&train, secrets, threads, purpose, entropy);
                Output::Split(split.map(|(keys, shares)| (keys, shares, None)))
            }
            Work::Decode(train, at, stripe) => {
                decode(&train, threads, at, stripe).map_or_else(Output::Unreadable, Output::Decoded)
            }
            Work::Draw { columns, rows, seed, purpose } => {
                let entropy =
                    &mut purpose.and(columns.start.to_le_bytes()).and(columns.end.to_le_bytes()).hedge(entropy);
                Output::Drawn(Batch::draw(columns, rows, seed, entropy))
            }
            Work::Seal(sealing) => {
                let Sealing { secret, author, public, mail } = *sealing;
                let seal = |(header, content)| secret.seal_mail(&author, &public, &header, &content, entropy);
                Output::Sealed(mail.into_iter().map(seal).collect())
            }
            Work::Join(of, stripes) => {
                let decoded =
                    stripes.into_iter().enumerate().map(|(at, stripe)| decode(&of.0.train, threads, at, stripe));
                let joined =
                    |decoded: Result<_, Error>| Output::Joined(decoded.and_then(|it| unpack(&of, threads, it)));
                decoded.collect::<io::Result<_>>().map_or_else(Output::Unreadable, joined)
            }
            Work::Spill { scratch, extents, bytes } => {
                let scratch = scratch.ok_or_else(|| io::Error::other("there is no scratch disk"));
                Output::Spilled(bytes, scratch.and_then(|it| extents.iter().try_for_each(|extent| extent.spill(&*it))))
            }
            Work::ReadBack(bodies, _) => bodies.load().map_or_else(Output::Unreadable, Output::ReadBack),
            // A new store's new key would stop a replay too.
            Work::DrawSeed if is_planted(Bug::IgnoreSealedEpoch) => Output::Seed(Ok([0; 32])),
            Work::DrawSeed => Output::Seed(entropy.secret()),
            Work::Log(work) => Output::Logged(work.run()),
        };
        Done { peer, ticket, output }
    }
}

/// What every draw for shares begins with: their recipient, and the ledger that says which relays see them.
pub(crate) fn purpose(peer: OfficeId, ledger: &Ledger) -> Purpose {
    Purpose::default().and(peer.0.to_le_bytes()).and(postcard::to_stdvec(ledger).expect("a ledger is plain data"))
}

fn needed_bytes(train: &Train) -> usize {
    train.shape().needed() * train.width()
}

fn split(
    (manifest, author, purpose): &(Manifest, Author, Purpose),
    threads: Threads,
    messages: Vec<(Content, Option<Key>)>,
    stock: Option<Stock>,
    entropy: &mut dyn Entropy,
) -> Result<Split, Error> {
    let Manifest { incarnation, seqs, train, .. } = manifest;
    let (contents, keys): (Vec<Content>, Vec<Option<Key>>) = messages.into_iter().unzip();
    let hashed = |nth: usize| Ok((nth, hash_to_sign(threads, &contents[nth].envelope, &contents[nth].body)?));
    let fresh: Vec<_> = (0..keys.len()).filter(|nth| keys[*nth].is_none()).map(hashed).collect::<Result<_, Error>>()?;
    let purpose = fresh.iter().fold(purpose.and(manifest.encode()), |purpose, (_, hash)| purpose.and(hash));
    let entropy = &mut stock.as_ref().map_or(purpose, |stock| stock.add_to(purpose)).hedge(entropy);
    let mut keys: Vec<Key> = keys.into_iter().map(Option::unwrap_or_default).collect();
    for &(nth, hash) in &fresh {
        keys[nth] =
            Key::draw(&train.shapes()[nth], entropy)?.with_signature(author.sign(*incarnation, seqs[nth], hash));
    }
    let messages: Vec<_> =
        keys.iter().zip(&contents).map(|(key, content)| (key, &content.envelope, &content.body[..])).collect();
    let mut shares = train.split(threads, &messages)?;
    let nonce = stock.map(|stock| stock.spend(train, threads, (&mut keys, &mut shares), entropy)).transpose()?;
    fresh.into_iter().for_each(|(nth, _)| shares.bind(nth, &mut keys[nth]));
    Ok((keys, shares, nonce))
}

fn decode(train: &Train, threads: Threads, at: usize, stripe: Stripe) -> io::Result<Result<Vec<u8>, Error>> {
    match stripe {
        Stripe::Gathered(gathered) => gathered.with_shares(|shares| train.decode(threads, at, shares)),
        Stripe::Decoded(fragments) => Ok(fragments.load()?.pop().ok_or(Error::BadTrain)),
    }
}

fn unpack(
    (manifest, author): &(Manifest, AuthorsKey),
    threads: Threads,
    decoded: Vec<Vec<u8>>,
) -> Result<Vec<Content>, Error> {
    let unpacked: Vec<_> = manifest.train.unpack(threads, decoded).into_iter().collect::<Result<_, _>>()?;
    // What a patch brings is checked with the message that it finishes.
    if manifest.patches.is_none() && !author.wrote(manifest, &unpacked) && !is_planted(Bug::SkipTagsAndDigest) {
        return Err(Error::NotSigned);
    }
    // A body's buffer still holds its padding, which a stolen sender can make as large as it likes.
    // Cutting it off takes a copy, which a large body is spared if it has little.
    let content = |Unpacked { envelope, mut body, .. }| {
        if body.capacity() - body.len() > body.len() / 256 {
            body.shrink_to_fit();
        }
        Content { envelope, body: body.into() }
    };
    Ok(unpacked.into_iter().map(content).collect())
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Job({} for office {})", self.ticket, self.peer.0)
    }
}

impl std::fmt::Debug for Done {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Done({} for office {})", self.ticket, self.peer.0)
    }
}

#[cfg(test)]
mod tests;
