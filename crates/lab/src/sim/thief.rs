//! Someone who holds an office's key, and speaks on its links while the office itself runs on.

use super::world::Sim;
use crate::workload::Node;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::wire::{Address, Author, Control, Frame, Manifest, ShareFrame};
use splitmesh_roster::OfficeId;
use splitmesh_sharing::{Envelope, Key, OsEntropy, STRIPE_LEN, Shape, TagKey, Train, payload_len, split};

const JUNK_FRAME: usize = 6_000;

pub struct Thief {
    office: usize,
    victim: OfficeId,
    key: TagKey,
    frames: usize,
    /// Far above the numbers of the office's own messages.
    next_seq: u64,
}

impl Thief {
    pub fn new(sim: &Sim, office: usize, victim: usize) -> Option<Self> {
        Some(Self {
            office,
            victim: OfficeId(victim as u32),
            key: sim.key_between(office, victim)?,
            frames: 0,
            next_seq: 1 << 32,
        })
    }

    pub fn office(&self) -> usize {
        self.office
    }

    /// Each body takes the next link.
    fn send(&mut self, sim: &mut Sim, body: &[u8]) {
        self.frames += 1;
        sim.speak_as(self.office, self.frames, &Frame::Forward { to: self.victim, via: None, body }.encode());
    }

    pub fn send_control(&mut self, sim: &mut Sim, control: &Control) {
        let (identity, network) =
            (sim.host(Node::Office(self.office)).identity.clone(), sim.deployment.network.roster.network());
        let address = Address { from: OfficeId(self.office as u32), to: self.victim };
        self.send(sim, &control.seal(&self.key, &Author { identity, network, address }));
    }

    pub fn send_junk(&mut self, sim: &mut Sim, bytes: usize) {
        (0..bytes.div_ceil(JUNK_FRAME)).for_each(|_| self.send(sim, &[7; JUNK_FRAME]));
    }

    fn next_manifest(&mut self, sim: &Sim, shape: Shape) -> Option<Vec<u8>> {
        let start = sim.office_node(self.office).disk.tables.header.start;
        let incarnation = start.map_or(Incarnation(0), |start| start.incarnation);
        let (train, seqs) = (Train::new(vec![shape]).ok()?, vec![self.next_seq]);
        self.next_seq += 1;
        Some(
            Manifest { incarnation, sharing: incarnation, rescue: 0, patches: None, seqs, train, waiver: None }
                .encode(),
        )
    }

    /// Sends about `bytes` of messages that decode, and asks for no credit.
    pub fn send_whole_messages(&mut self, sim: &mut Sim, bytes: usize) {
        let (envelope, body) = (Envelope::default(), [0; 20_000]);
        let Ok(shape) = Shape::new(5, 1, 4, payload_len(&envelope, body.len())) else { return };
        let key = Key::draw(&shape, &mut OsEntropy);
        let Ok(shares) = key.and_then(|key| split(&shape, &key, &envelope, &body)) else { return };
        for _ in 0..bytes.div_ceil(usize::from(shape.n) * shape.share_len as usize) {
            let Some(manifest) = self.next_manifest(sim, shape) else { return };
            for index in 0..shape.n {
                self.send(sim, &ShareFrame::seal(&manifest, index, 0, shares.get(index), &self.key));
            }
        }
    }

    /// The first stripe of some shares of a new message, in the name of the office's living incarnation.
    pub fn send_shares(&mut self, sim: &mut Sim, shape: Shape, indices: std::ops::Range<u16>) {
        let Some(manifest) = self.next_manifest(sim, shape) else { return };
        let data = vec![0; STRIPE_LEN.min(shape.share_len as usize)];
        indices.for_each(|index| self.send(sim, &ShareFrame::seal(&manifest, index, 0, &data, &self.key)));
    }

    /// Sends about `bytes`, of messages that each lack one share.
    pub fn leave_messages_incomplete(&mut self, sim: &mut Sim, bytes: usize) {
        let Ok(shape) = Shape::new(4, 1, 2, 4_096) else { return };
        (0..bytes.div_ceil(4_096)).for_each(|_| self.send_shares(sim, shape, 0..2));
    }
}

impl Sim {
    /// A jammer writes `frame` on its own link to an office.
    pub fn deliver_as(&mut self, relay: usize, office: usize, frame: &[u8]) {
        let to = self.index_of(Node::Office(office));
        self.at_host(Node::Relay(relay), |host, network| {
            let link = host.sockets.links().into_iter().find(|(_, on)| on.peer() == to);
            link.iter().for_each(|(link, _)| host.sockets.write(*link, frame));
            host.sockets.flush(&mut host.context, network);
        });
    }
}
