//! What offices say to each other. A body's first byte gives its kind, and its last 16 are a tag.
//!
//! ```text
//! shares:  0, or 128 + token | CBOR [index, stripe, offset, spend] | CBOR manifest | the shares' bytes | tag
//! control: 1 | encrypted(CBOR control frame | signature) | tag
//! a note:  2, or 16 to 19 | encrypted CBOR | tag
//! stock:   3 | CBOR [incarnation, start, row, z, unspent, columns, share of the seed] | random bytes | tag
//! ```

use super::Spend;
use super::cbor::append;
use super::{Author, CheckedFrame, Control, ControlSignature, Health, Malformed, Manifest, TransferId, forward_header};
use super::{DispatchShare, Echo, Findings, Waybill};
use crate::Incarnation;
use crate::job::Block;
use minicbor::{Decode, Decoder, Encode};
use splitmesh_flow::Clearance;
use splitmesh_roster::{NetworkId, OfficeId};
use splitmesh_sharing::{Seed, SeedShare, TAG_LEN, TagKey};
use std::marker::PhantomData;
use std::ops::Range;

const SHARES: u8 = 0;
const CONTROL: u8 = 1;
pub(super) const HEALTH: u8 = 2;
const STOCK: u8 = 3;
const SEEK: u8 = 5;
const ABSENT: u8 = 6;
const OTHER_VERSION: u8 = 7;
const SERVING: u8 = 8;
pub(super) const WAYBILL: u8 = 16;
pub(super) const ECHO: u8 = 17;
pub(super) const FINDINGS: u8 = 18;
pub(super) const DISPATCH: u8 = 19;
/// Added to the token of shares that bear one.
const SHARES_WITH_TOKEN: u8 = 128;
/// Control frames are padded to a multiple of this, so that their length says little of the numbers in them.
const CONTROL_PADDING: usize = 32;

/// The key for one direction. It binds each tag to the network, the sender and the recipient.
pub fn tag_key(secret: &[u8; 32], network: NetworkId, from: OfficeId, to: OfficeId) -> TagKey {
    TagKey::derive(secret, &[&network.0[..], &from.0.to_le_bytes(), &to.0.to_le_bytes()].concat())
}

/// A body as a relay can read it. Nothing in it may be believed until its tag has been checked.
#[derive(Debug)]
pub enum Body<'a> {
    Shares(ShareFrame<'a>),
    Control(SealedControl<'a>),
    Health(Sealed<'a, Health>),
    Waybill(Sealed<'a, Waybill>),
    Echo(Sealed<'a, Echo>),
    Findings(Sealed<'a, Findings>),
    Dispatch(Sealed<'a, DispatchShare>),
    Stock(StockFrame<'a>),
    /// Asks a relay whether the office is linked to it.
    Seek,
    /// The relay's answer, in that office's name, if it is not.
    Absent,
    /// From a relay of 0.7: that office last tried to link under another version. It may be stale, so it is ignored.
    OtherVersion,
    /// A relay's answer to [`Frame::AskServing`](super::Frame::AskServing), in that office's name. These four have no tag.
    Serving(Incarnation),
    /// From a newer node. It is skipped.
    Unknown,
}

impl<'a> Body<'a> {
    /// The first byte of shares that bear no token.
    pub(crate) const BLIND_SHARES: u8 = SHARES;
    pub(crate) const SEEK: &'static [u8] = &[SEEK];
    pub(crate) const ABSENT: &'static [u8] = &[ABSENT];

    pub(crate) fn serving(incarnation: Incarnation) -> Vec<u8> {
        [&[SERVING][..], &incarnation.0.to_le_bytes()].concat()
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        match bytes.split_first().ok_or(Malformed)? {
            (&(SHARES | SHARES_WITH_TOKEN..), _) => ShareFrame::parse(bytes).map(Self::Shares).ok_or(Malformed),
            (&CONTROL, sealed) => Ok(Self::Control(SealedControl { sealed, checked: None })),
            (&HEALTH, sealed) => Ok(Self::Health(Sealed(sealed, PhantomData))),
            (&WAYBILL, sealed) => Ok(Self::Waybill(Sealed(sealed, PhantomData))),
            (&ECHO, sealed) => Ok(Self::Echo(Sealed(sealed, PhantomData))),
            (&FINDINGS, sealed) => Ok(Self::Findings(Sealed(sealed, PhantomData))),
            (&DISPATCH, sealed) => Ok(Self::Dispatch(Sealed(sealed, PhantomData))),
            (&STOCK, _) => StockFrame::parse(bytes).map(Self::Stock).ok_or(Malformed),
            (&SEEK, []) => Ok(Self::Seek),
            (&ABSENT, []) => Ok(Self::Absent),
            (&OTHER_VERSION, []) => Ok(Self::OtherVersion),
            (&SERVING, rest) if let Ok(id) = rest.try_into() => Ok(Self::Serving(Incarnation(u64::from_le_bytes(id)))),
            _ => Ok(Self::Unknown),
        }
    }
}

#[derive(Clone, Copy, Debug, Encode, Decode)]
pub(super) struct Place {
    #[n(0)]
    index: u16,
    /// Left out for the first.
    #[n(1)]
    stripe: Option<u16>,
    /// Left out until the transfer has a grant.
    #[n(2)]
    offset_kib: Option<u32>,
    #[n(3)]
    spend: Option<Spend>,
}

impl Place {
    pub fn new(index: u16, stripe: u16, offset: Option<u64>, spend: Option<Spend>) -> Self {
        let offset_kib = offset.map(|offset| u32::try_from(offset >> 10).unwrap_or(u32::MAX));
        Self { index, stripe: (stripe > 0).then_some(stripe), offset_kib, spend }
    }
}

/// What parsing finds in a share's body.
#[derive(Clone, Copy, Debug)]
pub(super) struct Layout {
    token: Token,
    place: Place,
    manifest_at: usize,
    data_at: usize,
}

impl Layout {
    fn of(body: &[u8]) -> Option<Self> {
        let mut decoder = Decoder::new(body.get(1..body.len().checked_sub(TAG_LEN)?)?);
        let (place, manifest_at) = (decoder.decode().ok()?, 1 + decoder.position());
        decoder.skip().ok()?;
        Some(Self { token: Token(body[0] & !SHARES_WITH_TOKEN), place, manifest_at, data_at: 1 + decoder.position() })
    }

    pub fn data(&self, body_len: usize) -> Range<usize> {
        self.data_at..body_len - TAG_LEN
    }
}

/// An ack gives one, and shares repeat the newest that their sender has heard. Zero is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Token(pub u8);

impl Token {
    /// One that cannot be foreseen, and that has not been in use lately.
    pub(crate) fn next(self, rng: &mut fastrand::Rng) -> Self {
        Self((self.0 + rng.u8(..8)) % (SHARES_WITH_TOKEN - 1) + 1)
    }

    pub(super) fn kind(self) -> u8 {
        if self.0 == 0 { SHARES } else { SHARES_WITH_TOKEN | self.0 }
    }
}

/// What a share frame tells of its sender's credit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    pub token: Token,
    pub offset: Option<u64>,
}

/// One stripe of one share of each message of a train.
#[derive(Clone, Copy, Debug)]
pub struct ShareFrame<'a> {
    pub index: u16,
    pub stripe: u16,
    pub token: Token,
    /// All the bytes of shares that its transfer has sent up to this one, to the KiB below.
    pub offset: Option<u64>,
    /// The stock that its transfer spends. Only some of a transfer's frames name it.
    pub spend: Option<Spend>,
    pub data: &'a [u8],
    manifest: &'a [u8],
    tagged: &'a [u8],
    tag: &'a [u8; TAG_LEN],
    layout: Layout,
    checked: Option<&'a CheckedFrame>,
}

impl<'a> ShareFrame<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        Some(Self::laid_out(bytes, Layout::of(bytes)?, None))
    }

    /// It reads none of `body`.
    pub(super) fn laid_out(body: &'a [u8], layout: Layout, checked: Option<&'a CheckedFrame>) -> Self {
        let (tagged, tag) = body.split_last_chunk().expect("a layout leaves room for the tag");
        let (manifest, data) = (&body[layout.manifest_at..layout.data_at], &body[layout.data(body.len())]);
        let Layout { token, place: Place { index, stripe, offset_kib, spend }, .. } = layout;
        let (stripe, offset) = (stripe.unwrap_or(0), offset_kib.map(|kib| u64::from(kib) << 10));
        Self { index, stripe, token, offset, spend, data, manifest, tagged, tag, layout, checked }
    }

    /// The body that it was parsed from.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [self.tagged, self.tag].concat()
    }

    pub(super) fn layout(&self) -> Layout {
        self.layout
    }

    /// `data`, if another thread has copied it and nobody has taken that copy.
    pub(crate) fn take_block(&self) -> Option<Block> {
        self.checked?.take_block()
    }

    pub fn transfer(&self) -> TransferId {
        self.checked.and_then(CheckedFrame::transfer).unwrap_or_else(|| TransferId::of(self.manifest))
    }

    /// Every frame of a transfer has the same one, so it need be read only once.
    pub fn manifest(&self) -> Result<Manifest, Malformed> {
        Manifest::decode(self.manifest)
    }

    pub fn is_tagged_by(&self, key: &TagKey) -> bool {
        self.checked.is_some_and(|checked| checked.is_tagged_by(key)) || key.verify(self.tagged, self.tag)
    }

    /// For tests that play a stolen office. An office sends shares only with a [`Clearance`].
    pub fn seal(manifest: &[u8], index: u16, stripe: u16, data: &[u8], key: &TagKey) -> Vec<u8> {
        Self::seal_spending(manifest, (index, stripe, None), data, key)
    }

    /// The same, for a frame that may name stock.
    pub fn seal_spending(
        manifest: &[u8],
        (index, stripe, spend): (u16, u16, Option<Spend>),
        data: &[u8],
        key: &TagKey,
    ) -> Vec<u8> {
        append_tagged(Vec::new(), SHARES, &Place::new(index, stripe, None, spend), [manifest, data], key)
    }
}

fn append_tagged(mut bytes: Vec<u8>, kind: u8, header: &impl Encode<()>, rest: [&[u8]; 2], key: &TagKey) -> Vec<u8> {
    let start = bytes.len();
    bytes.push(kind);
    append(header, &mut bytes);
    rest.into_iter().for_each(|part| bytes.extend_from_slice(part));
    let tag = key.tag(&bytes[start..]);
    bytes.extend_from_slice(&tag);
    bytes
}

/// Where one row of a batch of stock belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct StockHeader {
    #[n(0)]
    pub incarnation: Incarnation,
    /// The number of its first column. An incarnation never gives one number to two columns for one recipient.
    #[n(1)]
    pub start: u64,
    /// Past the last row, a frame brings only its share of the seed.
    #[n(2)]
    pub row: u16,
    /// This many shares of the batch's seed say nothing of it.
    #[n(3)]
    pub z: u16,
    /// How many columns before `start` are still to be spent. The recipient can forget all earlier ones.
    #[n(4)]
    pub unspent: u32,
    #[n(5)]
    pub columns: u16,
    #[cbor(n(6), with = "minicbor::bytes")]
    pub seed_share: SeedShare,
}

impl StockHeader {
    /// How many rows the batch has.
    pub fn rows(&self) -> u16 {
        self.z.min(Spend::MAX_ROWS)
    }

    /// The length of this frame's row.
    pub fn row_len(&self) -> usize {
        if self.row < self.rows() { self.columns.into() } else { 0 }
    }
}

/// Key shares of messages that are yet to be written.
#[derive(Clone, Copy, Debug)]
pub struct StockFrame<'a> {
    pub header: StockHeader,
    pub data: &'a [u8],
    tagged: &'a [u8],
    tag: &'a [u8; TAG_LEN],
}

impl<'a> StockFrame<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (tagged, tag) = bytes.split_last_chunk()?;
        let mut decoder = Decoder::new(tagged.get(1..)?);
        let header: StockHeader = decoder.decode().ok()?;
        let data = &decoder.input()[decoder.position()..];
        let is_sound = data.len() == header.row_len()
            && header.row < Seed::SHARES
            && (1..Seed::SHARES).contains(&header.z)
            && header.start < u64::MAX / 2;
        is_sound.then_some(Self { header, data, tagged, tag })
    }

    pub fn is_tagged_by(&self, key: &TagKey) -> bool {
        key.verify(self.tagged, self.tag)
    }

    /// For tests that play a stolen office. An office sends stock only by [`Self::forward`].
    pub fn seal(header: &StockHeader, data: &[u8], key: &TagKey) -> Vec<u8> {
        append_tagged(Vec::new(), STOCK, header, [data, &[]], key)
    }

    /// The whole frame for a link, along the lane that the stock's ledger cleared.
    pub(crate) fn forward(
        clearance: &Clearance,
        header: StockHeader,
        data: &[u8],
        to: OfficeId,
        key: &TagKey,
    ) -> Vec<u8> {
        let frame = forward_header(to, clearance.lane().second, 32 + data.len() + TAG_LEN);
        append_tagged(frame, STOCK, &StockHeader { row: clearance.index(), ..header }, [data, &[]], key)
    }
}

/// A frame of an older protocol has no signature.
pub(super) type SignedControl = (Control, Option<ControlSignature>);

#[derive(Clone, Copy, Debug)]
pub struct SealedControl<'a> {
    sealed: &'a [u8],
    checked: Option<&'a CheckedFrame>,
}

impl<'a> SealedControl<'a> {
    pub(super) fn checked(body: &'a [u8], checked: &'a CheckedFrame) -> Self {
        Self { sealed: &body[1..], checked: Some(checked) }
    }

    /// The same for each copy of one frame. Anyone can forge it, as anyone can replay that frame.
    pub(crate) fn fingerprint(self) -> Option<u64> {
        Some(u64::from_le_bytes(*self.sealed.last_chunk()?) ^ self.sealed.len() as u64)
    }

    /// `None` if its tag is wrong. Either office may have made it, and [`Self::open_signed`] tells which.
    pub fn open(self, key: &TagKey) -> Option<Result<Control, Malformed>> {
        Some(self.open_signed(key)?.map(|(control, _)| control))
    }

    pub fn open_signed(self, key: &TagKey) -> Option<Result<SignedControl, Malformed>> {
        if let Some(opened) = self.checked.filter(|it| it.is_tagged_by(key)).and_then(CheckedFrame::take_control) {
            return Some(Ok(opened));
        }
        let plain = key.open(&[CONTROL], self.sealed)?;
        let control = minicbor::decode(&plain).ok().filter(Control::is_within_limits);
        Some(control.map(|control| (control, ControlSignature::of(&plain))).ok_or(Malformed))
    }
}

impl Control {
    /// The body that carries it.
    pub fn seal(&self, key: &TagKey, author: &Author) -> Vec<u8> {
        let mut bytes = padded(CONTROL, self);
        bytes.extend(author.sign_control(&bytes[1..]));
        key.seal(&[CONTROL], &mut bytes, 1);
        bytes
    }

    pub(crate) fn sealed_len(&self) -> usize {
        padded(CONTROL, self).len() + splitmesh_sharing::SIGNATURE_LEN + TAG_LEN
    }
}

/// A body that needs no session, and gets no answer.
pub trait Note: Encode<()> + for<'b> Decode<'b, ()> {
    const KIND: u8;

    fn is_within_limits(&self) -> bool {
        true
    }

    /// The body that carries it.
    fn seal(&self, key: &TagKey) -> Vec<u8> {
        let mut bytes = padded(Self::KIND, self);
        key.seal(&[Self::KIND], &mut bytes, 1);
        bytes
    }
}

#[derive(Debug)]
pub struct Sealed<'a, T>(&'a [u8], PhantomData<T>);

impl<T: Note> Sealed<'_, T> {
    /// `None` if its tag is wrong.
    pub fn open(&self, key: &TagKey) -> Option<Result<T, Malformed>> {
        let plain = key.open(&[T::KIND], self.0)?;
        Some(minicbor::decode(&plain).ok().filter(T::is_within_limits).ok_or(Malformed))
    }

    pub(crate) fn byte_len(&self) -> usize {
        1 + self.0.len()
    }
}

fn padded(kind: u8, content: &impl Encode<()>) -> Vec<u8> {
    let mut bytes = vec![kind];
    append(content, &mut bytes);
    bytes.resize(1 + (bytes.len() - 1).next_multiple_of(CONTROL_PADDING), 0);
    bytes
}
