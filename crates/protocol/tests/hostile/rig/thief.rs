//! Whoever holds a stolen office's key: all that it says is well tagged.

use super::desk::{Seeded, content};
use super::world::{STOLEN, VICTIM};
use splitmesh_protocol::RunId;
use splitmesh_protocol::wire::{Body, PART_LEN, ShareHeader, Stamp, Talk, tag_key};
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::{Key, Shape, TagKey, split};

pub struct Thief {
    pub key: TagKey,
    pub stamp: Stamp,
    /// The victim's newest stamp.
    pub heard: Option<Stamp>,
}

impl Thief {
    pub fn new(network: &Founded) -> Self {
        let secret = network.offices[STOLEN.0 as usize].agree(network.roster.office(VICTIM).unwrap()).unwrap();
        let key = tag_key(&secret, network.roster.network(), STOLEN, VICTIM);
        Self { key, stamp: Stamp { run: RunId(0), count: 0 }, heard: None }
    }

    pub fn hear(&mut self, body: &[u8]) {
        if let Body::Talk(talk) = Body::parse(body).expect("an office's own bodies parse") {
            self.heard = Some(talk.stamp);
        }
    }

    /// A fresh talk that says what `fill` puts in it.
    pub fn talk(&mut self, fill: impl FnOnce(&mut Talk)) -> Vec<u8> {
        self.stamp.count += 1;
        let (stamp, echo) = (self.stamp, self.heard);
        let mut talk = Talk { stamp, echo, ask: 0, report_held: 0, report: None, offer: None, account: None };
        fill(&mut talk);
        Body::Talk(Box::new(talk)).seal(&self.key)
    }

    /// One part of a share, of the right length and with no meaning.
    pub fn noise(&self, header: ShareHeader) -> Vec<u8> {
        let left = (header.shape.share_len as usize).saturating_sub(usize::from(header.part) * PART_LEN);
        Body::Share(header, &vec![7; left.min(PART_LEN)]).seal(&self.key)
    }

    /// Just enough bodies to decode a true message of `len` bytes, padded to fill `shape`.
    pub fn message(&self, run: RunId, seq: u64, shape: Shape, len: usize) -> Vec<Vec<u8>> {
        let (key, content) = (Key::draw(&shape, &mut Seeded(fastrand::Rng::with_seed(seq))), content(seq, len));
        let shares = split(&shape, &key.unwrap(), &content.envelope, &content.body).unwrap();
        let parts = |index| {
            let header = move |part| ShareHeader { run, seq, sharing: run, shape, index, part };
            (0..).zip(shares.get(index).chunks(PART_LEN)).map(move |(part, data)| Body::Share(header(part), data))
        };
        (0..shape.z + shape.k).flat_map(parts).map(|body| body.seal(&self.key)).collect()
    }
}
