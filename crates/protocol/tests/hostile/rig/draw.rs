//! Draws hostile values from a script's bytes. Numbers are mostly small, so that they meet, and sometimes extreme.

use arbitrary::{Arbitrary, Unstructured};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_protocol::wire::{Account, Bits, LinkReport, Offer, PartialAccount, RunAccount, RunOffer, Seqs};
use splitmesh_protocol::wire::{Frame, LatestRun, MuteTarget, Refusal, ShareHeader, Tail, Uptime};
use splitmesh_protocol::{RunId, Time};
use splitmesh_roster::{OfficeId, Update, Versions};
use splitmesh_sharing::Shape;

/// Gives zeros once its bytes run out.
pub struct Draw<'a>(pub Unstructured<'a>);

impl<'a> Draw<'a> {
    pub fn any<T: Arbitrary<'a> + Default>(&mut self) -> T {
        self.0.arbitrary().unwrap_or_default()
    }

    pub fn below(&mut self, limit: u8) -> u8 {
        self.any::<u8>() % limit
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[usize::from(self.any::<u8>()) % choices.len()].clone()
    }

    pub fn number(&mut self) -> u64 {
        match self.any::<u8>() {
            small @ ..192 => u64::from(small % 6),
            192..224 => self.any::<u16>().into(),
            224..240 => self.any::<u64>() >> self.below(64),
            last => u64::MAX - u64::from(last % 4),
        }
    }

    pub fn bytes(&mut self) -> &'a [u8] {
        let len = usize::from(self.any::<u8>()).min(self.0.len());
        self.0.bytes(len).unwrap_or_default()
    }

    pub fn maybe<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.any::<bool>().then(|| draw(self))
    }

    fn some<T>(&mut self, mut draw: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.below(4)).map(|_| draw(self)).collect()
    }

    pub fn pause(&mut self) -> Time {
        Time::from_millis(self.pick(&[1, 5, 20, 100, 300, 2000, 11_000, 130_000]))
    }

    /// One of them is the victim's own.
    pub fn run(&mut self) -> RunId {
        RunId(self.pick(&[1000, 0, 1, u64::MAX]))
    }

    pub fn slot(&mut self) -> Slot {
        Slot { operator: OperatorId(self.number() as u16), index: self.number() as u16 }
    }

    pub fn office(&mut self) -> OfficeId {
        OfficeId(self.number() as u32)
    }

    fn seqs(&mut self) -> Seqs {
        let mut seqs = Seqs::default();
        self.some(|draw| seqs.insert(draw.number()..draw.number()));
        seqs
    }

    fn bits(&mut self) -> Bits {
        let mask: u16 = self.any();
        (0..16).filter(|index| mask >> index & 1 == 1).chain(self.maybe(|draw| draw.number() as u16)).collect()
    }

    pub fn report(&mut self) -> LinkReport {
        LinkReport {
            version: self.number() as u32,
            slots: (0..5).map(|operator| (OperatorId(operator), self.bits())).collect(),
            site_delays: self.some(|draw| (draw.any(), draw.number() as u16)),
            downlink_kbit_s: self.maybe(|draw| draw.number() as u32),
        }
    }

    pub fn offer(&mut self) -> Offer {
        let runs = self.some(|draw| RunOffer {
            run: draw.run(),
            floor: draw.number(),
            from: draw.number(),
            wanted: draw.seqs(),
            end: draw.number(),
            tail: draw.pick(&[Tail::Open, Tail::Ended, Tail::Cut]),
            doubt_below: draw.number(),
            delivered_below: draw.number(),
        });
        let (least_grant, full_grant, please_link) = (self.number(), self.number(), self.some(Self::slot));
        Offer { runs, least_grant, full_grant, please_link, uptime: self.maybe(Self::uptime) }
    }

    /// One of the boots is the victim's own.
    fn uptime(&mut self) -> Uptime {
        Uptime { boot: self.pick(&[77, 78]), ms: self.number() }
    }

    pub fn account(&mut self) -> Account {
        let runs = self.some(|draw| RunAccount {
            run: draw.run(),
            next: draw.number(),
            passed: draw.seqs(),
            known_from: draw.number(),
            uncollected: draw.seqs(),
            closed: draw.below(8) == 7,
        });
        let partial = |draw: &mut Self| PartialAccount {
            run: draw.run(),
            seq: draw.number(),
            sharing: draw.run(),
            have: draw.maybe(Self::bits),
            idle_ms: draw.number() as u32,
        };
        let partials = self.maybe(|draw| draw.some(partial));
        Account {
            crowded: self.below(4) == 3,
            offer_count: self.number(),
            runs,
            grant: self.number(),
            partials,
            idle_ms: self.number() as u32,
            arriving_kbit_s: self.number() as u32,
            unlisted: self.maybe(|draw| LatestRun { run: draw.run(), started_by: draw.maybe(Self::uptime) }),
        }
    }

    pub fn share_header(&mut self) -> ShareHeader {
        let (z, k) = (self.pick(&[1, 2, 40, 1000]), self.pick(&[1, 2, 40, 1000]));
        let payload_len = self.pick(&[4096, 65_536, 1 << 20, 8 << 20]);
        let mut shape = Shape::new(z + k + u16::from(self.below(4)), z, k, payload_len).unwrap();
        if self.below(16) == 15 {
            shape = Shape { codec: self.any(), n: self.any(), z: self.any(), k: self.any(), share_len: self.any() };
        }
        let (index, part) = (self.number() as u16, self.pick(&[0, 0, 0, 1, 2, u16::MAX]));
        ShareHeader { run: self.run(), seq: self.number(), sharing: self.run(), shape, index, part }
    }

    /// Any kind of frame, whoever it is meant for, or plain bytes.
    pub fn frame(&mut self, body: &[u8], updates: &[Update]) -> Vec<u8> {
        let frame = match self.below(17) {
            0..3 => Frame::Forward { to: self.office(), via: self.maybe(Self::slot), body },
            3 | 4 => Frame::Pass { from: self.office(), to: self.office(), body },
            5 => Frame::Deliver { from: self.office(), via: self.maybe(Self::slot), body },
            6 => Frame::Ping,
            7 => Frame::Pong { roster_digest: self.number(), clock_ms: self.maybe(Self::number) },
            8 => Frame::Sync { versions: Versions::default(), mutual: self.any() },
            9 => Frame::Update(Box::new(self.pick(updates))),
            10 => Frame::Refused(self.pick(&[Refusal::Unknown, Refusal::Revoked])),
            11 => Frame::Space { millis: self.number() as u8 },
            12 => Frame::Hello { incarnation: self.number(), serves: self.any(), nonce: self.maybe(Self::number) },
            13 => Frame::Vacancy { after_ms: self.any() },
            14 => Frame::Twin { nonce: self.maybe(Self::number), proof: None },
            15 => Frame::Mute { target: MuteTarget::Lane(self.office(), Some(self.slot())), seconds: self.any() },
            _ => return self.bytes().to_vec(),
        };
        frame.encode()
    }
}
