//! Whoever holds a stolen office's key: all that it says is well tagged.

use super::driver::Driver;
use super::driver::{Seeded, content};
use super::world::{STOLEN, VICTIM};
use splitmesh_protocol::store::Content;
use splitmesh_protocol::store::{Authors, Trail};
use splitmesh_protocol::wire::{
    Address, Author, Body, Control, Manifest, QueueAck, QueueOffer, Serial, ShareFrame, Spend, TransferId, tag_key,
};
use splitmesh_protocol::{Incarnation, Ranges, Stream};
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::{Key, STRIPE_LEN, Shape, Signed, TagKey, Threads, Train, hash_to_sign, split};
use std::sync::LazyLock;

pub struct Thief {
    pub key: TagKey,
    pub author: Author,
    hearing: TagKey,
    pub serial: Serial,
    /// The victim's newest frame.
    pub heard: Option<Serial>,
    /// The count of the newest that held an offer.
    pub was_greeted: bool,
    pub offer_heard: Option<u64>,
    pub transfers_heard: Vec<TransferId>,
    pub streams_heard: std::collections::BTreeSet<Stream>,
}

/// Of one message.
pub fn manifest(incarnation: Incarnation, seq: u64, shape: Shape) -> Manifest {
    Manifest {
        rescue: 0,
        patches: None,
        incarnation,
        sharing: incarnation,
        seqs: vec![seq],
        train: Train::new(vec![shape]).unwrap(),
        waiver: None,
    }
}

/// Of the default stream.
pub fn queue_offer(ended: Option<u64>, owed: impl Into<Ranges>, end: u64) -> QueueOffer {
    let (stream, ended, owed) = (Stream::DEFAULT, ended.map(Incarnation), owed.into());
    let [audit_from, doubt_below, delivered_below] = [None; 3];
    QueueOffer {
        rows_end: None,
        stream,
        ended,
        owed,
        end,
        is_cut: false,
        ask_from: 0,
        audit_from,
        doubt_below,
        delivered_below,
        after: None,
        reopen_below: None,
        first_offset: None,
        checked_dates: None,
    }
}

/// What the thief can read in any message that the victim's first start sends it.
pub fn victims_authors() -> Option<Authors> {
    static AUTHORS: LazyLock<Authors> = LazyLock::new(|| {
        let mut victim = Driver::new(&super::NETWORK, 0, Default::default());
        victim.do_tasks(Default::default());
        victim.accept(Default::default(), STOLEN, 0);
        Authors::of(victim.accepted[0].1.envelope.password)
    });
    Some(*AUTHORS)
}

/// All that the victim has sent is in the inbox, with proof.
pub fn holding_all(victim: &Driver) -> QueueAck {
    let mut trail = Trail::default();
    victim.accepted.iter().for_each(|(id, content)| trail.follow(id.seq, id.seq, &content.envelope));
    QueueAck { trail: Some(trail), ..holding(victim.accepted.len() as u64) }
}

/// All of the default stream below `next` is in the inbox.
pub fn holding(next: u64) -> QueueAck {
    QueueAck {
        authors: victims_authors(),
        trail: None,
        rows_end: None,
        forgotten: None,
        reopens_from: None,
        has_gone_back: None,
        rejected: None,
        rejections_from: None,
        stream: Stream::DEFAULT,
        ended: None,
        next,
        uncollected: (0..next).into(),
        collected: Ranges::default(),
        skipped: Ranges::default(),
        known_from: None,
        lost: None,
        audit_cut_at: None,
        damaged: Ranges::default(),
        latest: None,
        is_overtaken: None,
    }
}

impl Thief {
    pub fn new(network: &Founded) -> Self {
        let secret = network.offices[STOLEN.0 as usize].agree(network.roster.office(VICTIM).unwrap().key).unwrap();
        let [key, hearing] =
            [(STOLEN, VICTIM), (VICTIM, STOLEN)].map(|(from, to)| tag_key(&secret, network.roster.network(), from, to));
        let (identity, address) = (network.offices[STOLEN.0 as usize].clone(), Address { from: STOLEN, to: VICTIM });
        Self {
            key,
            author: Author { identity, network: network.roster.network(), address },
            hearing,
            serial: Serial { incarnation: Incarnation(0), count: 0 },
            heard: None,
            was_greeted: false,
            offer_heard: None,
            transfers_heard: Vec::new(),
            streams_heard: Default::default(),
        }
    }

    pub fn hear(&mut self, body: &[u8]) {
        match Body::parse(body).expect("an office's own bodies parse") {
            Body::Control(sealed) => {
                let control = sealed.open(&self.hearing).expect("it is well tagged").expect("it is within the limits");
                (self.heard, self.was_greeted) = (Some(control.serial), control.greeting.is_some());
                self.streams_heard.extend(control.offer.iter().flat_map(|offer| &offer.queues).map(|it| it.stream));
                self.offer_heard = control.offer.map(|_| control.serial.count).or(self.offer_heard);
            }
            Body::Shares(shares) if !self.transfers_heard.contains(&shares.transfer()) => {
                self.transfers_heard.push(shares.transfer())
            }
            _ => {}
        }
    }

    /// A fresh control frame that says what `fill` puts in it.
    pub fn control(&mut self, fill: impl FnOnce(&mut Control)) -> Vec<u8> {
        self.serial.count += 1;
        let mut control = Control::bare(self.serial, self.heard);
        fill(&mut control);
        control.seal(&self.key, &self.author)
    }

    /// One stripe of a share, of the right length and with no meaning.
    pub fn noise(&self, manifest: &Manifest, index: u16, stripe: u16) -> Vec<u8> {
        self.noise_spending(manifest, (index, stripe, None))
    }

    /// The same, less the stock that it names.
    pub fn noise_spending(
        &self,
        manifest: &Manifest,
        place @ (index, stripe, spend): (u16, u16, Option<Spend>),
    ) -> Vec<u8> {
        let len = manifest.train.columns(stripe.into()).len();
        let data = vec![7; len.saturating_sub(spend.map_or(0, |spend| spend.stocked(index, stripe)))];
        ShareFrame::seal_spending(&manifest.encode(), place, &data, &self.key)
    }

    /// Just enough bodies to decode a true message of `len` bytes, padded to fill `shape`.
    pub fn message(&self, incarnation: Incarnation, seq: u64, shape: Shape, len: usize) -> Vec<Vec<u8>> {
        self.carry(incarnation, seq, shape, &content(seq, len))
    }

    pub fn carry(&self, incarnation: Incarnation, seq: u64, shape: Shape, content: &Content) -> Vec<Vec<u8>> {
        self.share(&manifest(incarnation, seq, shape), Some(self.sign(incarnation, seq, content)), content)
    }

    pub fn patch(&self, base: &Manifest, body: Vec<u8>) -> Vec<Vec<u8>> {
        let plain = manifest(base.incarnation, base.seqs[0], Shape::new(3, 1, 2, 4096 + body.len()).unwrap());
        let patches = Some(TransferId::of(&base.encode()));
        self.share(&Manifest { rescue: 1, patches, ..plain }, None, &Content::of_bytes(body))
    }

    pub fn sign(&self, incarnation: Incarnation, seq: u64, content: &Content) -> Signed {
        self.author.sign(incarnation, seq, hash_to_sign(Threads::Current, &content.envelope, &content.body).unwrap())
    }

    pub fn share(&self, manifest: &Manifest, signed: Option<Signed>, content: &Content) -> Vec<Vec<u8>> {
        let shape = *manifest.train.shape();
        let key = Key::draw(&shape, &mut Seeded(fastrand::Rng::with_seed(manifest.seqs[0]))).unwrap();
        let key = signed.into_iter().fold(key, Key::with_signature);
        let (shares, manifest) = (split(&shape, &key, &content.envelope, &content.body).unwrap(), &manifest.encode());
        let stripes = |index| {
            let seal = move |(stripe, data)| ShareFrame::seal(manifest, index, stripe, data, &self.key);
            (0..).zip(shares.get(index).chunks(STRIPE_LEN)).map(seal)
        };
        (0..shape.z + shape.k).flat_map(stripes).collect()
    }
}
