//! Draws hostile values from a script's bytes. Numbers are mostly small, so that they meet, and sometimes extreme.

use super::thief::victims_authors;
use arbitrary::{Arbitrary, Unstructured};
use splitmesh_flow::{OperatorId, Slot};
use splitmesh_protocol::store::Authors;
use splitmesh_protocol::store::{CheckedDates, ClockOffset, Era};
use splitmesh_protocol::wire::{
    Ack, Bits, Demand, Frame, Greeting, Heard, Latest, LinkReport, Manifest, Offer, OldestOwed, Page, QueueAck,
    RejectionNote, StartRank, Words,
};
use splitmesh_protocol::wire::{
    Assignment, MuteTarget, QueueOffer, Refusal, Settled, Spend, StockAck, StockHeader, TransferAck, TransferId,
};
use splitmesh_protocol::wire::{Control, Grant, Token, Want};
use splitmesh_protocol::{Incarnation, Ranges, StoreId, Stream, Time};
use splitmesh_roster::{Edition, OfficeId, PublicKey, Update, Versions};
use splitmesh_sharing::{Priority, SIGNATURE_LEN, Shape, Train};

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
    pub fn incarnation(&mut self) -> Incarnation {
        Incarnation(self.pick(&[1000, 0, 1, u64::MAX]))
    }

    pub fn slot(&mut self) -> Slot {
        Slot { operator: OperatorId(self.number() as u16), index: self.number() as u16 }
    }

    pub fn office(&mut self) -> OfficeId {
        OfficeId(self.number() as u32)
    }

    fn ranges(&mut self) -> Ranges {
        self.some(|draw| draw.number()..draw.number()).into_iter().collect()
    }

    fn stream(&mut self) -> Stream {
        match self.below(16) {
            13 => Stream::of_notes(),
            14 => Stream::of_parcels(Priority::Normal),
            15 => Stream::of_parcels_from(self.office(), Priority::Normal),
            _ => Stream(self.pick(&[1, 1, 1, 0, 2, 3, u64::MAX - 2])),
        }
    }

    fn bits(&mut self) -> Bits {
        let mask: u16 = self.any();
        (0..16).filter(|index| mask >> index & 1 == 1).chain(self.maybe(|draw| draw.number() as u16)).collect()
    }

    pub fn report(&mut self) -> LinkReport {
        LinkReport {
            loss_per_mille: self.maybe(Self::any),
            version: self.number() as u32,
            slots: (0..5).map(|operator| (OperatorId(operator), self.bits())).collect(),
            site_delays: self.some(|draw| (draw.any(), draw.number() as u16)),
            downlink_kbit_s: self.maybe(|draw| draw.number() as u32),
            is_partial: self.any(),
            is_short: self.any(),
        }
    }

    pub fn greeting(&mut self) -> Greeting {
        let [knew, vouches_for] = [(); 2].map(|()| [self.maybe(Self::incarnation), self.maybe(Self::incarnation)]);
        Greeting {
            has_no_gap: self.maybe(|_| true),
            knew,
            vouches_for,
            last_received: self.maybe(Self::latest),
            disowns: self.maybe(Self::incarnation),
            store: self.maybe(|draw| StoreId::new(PublicKey([9; 32]), draw.number() as u32)),
        }
    }

    fn latest(&mut self) -> Latest {
        let era = Era { key: self.number(), epoch: self.number() as u32 };
        Latest { incarnation: self.incarnation(), seq: self.number(), era }
    }

    fn queue(&mut self) -> (Stream, Incarnation) {
        (self.stream(), self.incarnation())
    }

    pub fn oldest_owed(&mut self) -> OldestOwed {
        let start = self.maybe(Self::latest).map(|start| (start.incarnation, start.era, start.seq));
        OldestOwed { stream: self.stream(), seq: self.number(), start }
    }

    #[allow(dead_code, reason = "the fuzz targets share this file")]
    pub fn rejection_note(&mut self) -> RejectionNote {
        let text = |draw: &mut Self| "é".repeat(draw.any::<u8>().into());
        RejectionNote {
            words: self.some(|draw| Words { queue: draw.queue(), positions: draw.ranges(), text: text(draw) }),
            heard: self.some(|draw| Heard {
                queue: draw.queue(),
                positions: draw.ranges(),
                settled_below: draw.number(),
            }),
        }
    }

    pub fn offer(&mut self) -> Offer {
        let mut queues = self.some(|draw| QueueOffer {
            stream: draw.stream(),
            ended: draw.maybe(Self::incarnation),
            owed: draw.ranges(),
            end: draw.number(),
            is_cut: draw.below(4) == 3,
            ask_from: draw.number(),
            audit_from: draw.maybe(Self::number),
            doubt_below: draw.maybe(Self::number),
            delivered_below: draw.maybe(Self::number),
            after: draw.maybe(Self::incarnation),
            first_offset: ClockOffset::of(std::time::Duration::from_secs(draw.number())),
            checked_dates: draw.maybe(|draw| {
                Box::new(CheckedDates {
                    until: draw.number(),
                    except: draw.maybe(|draw| (draw.number(), draw.number())),
                })
            }),
            reopen_below: draw.maybe(Self::number),
            rows_end: draw.maybe(Self::number),
        });
        queues.sort_by_key(|queue| (queue.stream, queue.ended.is_none()));
        Offer {
            settled: self.maybe(|draw| Settled { below_seq: draw.number(), next_seq: draw.number() }),
            page: self.maybe(|draw| Box::new(Page { from: draw.queue(), until: draw.maybe(Self::queue) })),
            oldest_owed: self.maybe(|draw| draw.oldest_owed().into()),
            queues,
            epoch: self.maybe(|draw| draw.number() as u32),
            settled_below: self.number(),
            demand: self.maybe(|draw| Demand {
                share_len: draw.number() as u16,
                wants: draw.some(Self::want),
                kbit_s: draw.maybe(|draw| draw.number() as u32),
            }),
            please_link: self.maybe(|draw| draw.some(|draw| (draw.number() as u16, draw.number() as u16))),
        }
    }

    fn offset(&mut self) -> u64 {
        self.number().min(Control::MAX_OFFSET)
    }

    fn want(&mut self) -> Want {
        let (id, sent) = (TransferId(self.below(4) as u64), self.offset());
        Want { id, priority: self.below(4), sent, end: self.offset().max(sent), space: self.number() as u32 }
    }

    /// `offer` and `transfers` are what the victim has really sent.
    pub fn ack(&mut self, offer: Option<u64>, transfers: &[TransferId]) -> Ack {
        let queues = self.some(|draw| QueueAck {
            trail: draw.maybe(|draw| {
                let runs: Vec<_> = draw.some(|draw| [(); 3].map(|()| draw.number()));
                minicbor::decode(&minicbor::to_vec(runs).unwrap()).unwrap()
            }),
            authors: draw.maybe(|draw| Authors(draw.number())).or(victims_authors()),
            forgotten: draw.maybe(Self::latest),
            stream: draw.stream(),
            ended: draw.maybe(Self::incarnation),
            next: draw.number(),
            uncollected: draw.ranges(),
            collected: draw.ranges(),
            skipped: draw.ranges(),
            known_from: draw.maybe(Self::number),
            lost: draw.maybe(Self::ranges),
            audit_cut_at: draw.maybe(Self::number),
            damaged: draw.ranges(),
            latest: draw.maybe(Self::latest),
            is_overtaken: draw.any(),
            reopens_from: draw.maybe(Self::number),
            has_gone_back: draw.any(),
            rejections_from: draw.maybe(|draw| draw.any()),
            rejected: draw.maybe(Self::ranges),
            rows_end: draw.maybe(Self::number),
        });
        let ids = [transfers, &[TransferId(0)]].concat();
        let grant = |draw: &mut Self| Grant {
            id: draw.pick(&ids),
            seen: draw.offset(),
            granted: draw.offset(),
            end: draw.offset(),
            kbit_s: draw.maybe(|draw| draw.number() as u32),
        };
        let grants = self.maybe(|draw| draw.some(grant));
        let transfers = self.some(|draw| TransferAck {
            id: draw.pick(&ids),
            received: draw.offset(),
            is_stalled: draw.any(),
            complete: draw.bits(),
            incomplete: draw.some(|draw| (draw.number() as u16, draw.bits())),
        });
        let answers = [offer, offer, self.maybe(Self::number)];
        let full_from = (self.below(8) == 7).then(|| self.number() as u8);
        Ack {
            answers: self.pick(&answers),
            queues,
            first_window: self.maybe(|draw| draw.number() as u32),
            token: Token(self.any()),
            grants,
            transfers,
            is_receiving: self.any(),
            full_from,
            is_fetching: self.maybe(|_| true),
            full_streams: (self.below(8) == 7).then(|| self.some(Self::stream)),
            stock: self.maybe(|draw| StockAck {
                room_kib: draw.pick(&[0, 64, u16::MAX]),
                batches: draw.some(|draw| (draw.column(), draw.bits())),
            }),
        }
    }

    pub fn manifest(&mut self) -> Manifest {
        let (z, k) = (self.pick(&[1, 2, 40, 1000]), self.pick(&[1, 2, 40, 1000]));
        let payload_len = self.pick(&[4096, 65_536, 1 << 20, 8 << 20]);
        let shape = Shape::new(z + k + u16::from(self.below(4)), z, k, payload_len).unwrap();
        let train = Train::new(vec![shape; self.pick(&[1, 1, 2, 7])]).or_else(|_| Train::new(vec![shape])).unwrap();
        let (first, step) = (self.number().min(u64::MAX - 20), self.pick(&[1, 1, 3]));
        let seqs = (0..train.shapes().len() as u64).map(|at| first + at * step).collect();
        Manifest {
            rescue: 0,
            patches: None,
            incarnation: self.incarnation(),
            sharing: self.incarnation(),
            seqs,
            train,
            waiver: (self.below(8) == 7).then(|| Box::new([self.any(); SIGNATURE_LEN])),
        }
    }

    /// Mostly where a batch begins.
    fn column(&mut self) -> u64 {
        self.number().saturating_mul(self.pick(&[1024, 1024, 1024, 1]))
    }

    pub fn spend(&mut self) -> Spend {
        Spend {
            start: self.column(),
            columns: self.pick(&[1, 4, 1024, 2048, u16::MAX]),
            row_bits: self.pick(&[0, 1, 3, 5, 63, u64::MAX]),
            nonce: [self.any(); 16],
        }
    }

    pub fn stock_header(&mut self) -> StockHeader {
        let (row, z) = (self.number() as u16, self.pick(&[1, 2, 6, 254, u16::MAX]));
        StockHeader {
            incarnation: self.incarnation(),
            start: self.column(),
            row,
            z,
            unspent: self.column() as u32,
            columns: 0,
            seed_share: [self.any(); 32],
        }
    }

    fn start(&mut self) -> StartRank {
        let count = |draw: &mut Self| (draw.number() as u32, draw.number());
        StartRank {
            epoch: self.number() as u32,
            number: self.number(),
            received: count(self),
            accepted: self.maybe(count),
            incarnation: self.maybe(Self::incarnation),
            keyings: self.maybe(Self::number),
        }
    }

    /// Any kind of frame, whoever it is meant for, or plain bytes.
    pub fn frame(&mut self, body: &[u8], updates: &[Update]) -> Vec<u8> {
        let frame = match self.below(23) {
            19 => Frame::OrderBeats(self.maybe(|draw| splitmesh_protocol::wire::Timetable {
                first_ms: draw.number() as u32,
                period_ms: draw.number() as u32,
            })),
            20 => Frame::Beat { roster_digest: self.maybe(Self::number) },
            21 => Frame::Clock { clock_ms: self.number() },
            0..3 => Frame::Forward { to: self.office(), via: self.maybe(Self::slot), body },
            3 | 4 => Frame::Pass { from: self.office(), to: self.office(), body },
            5 => Frame::Deliver { from: self.office(), via: self.maybe(Self::slot), body },
            6 => Frame::Ping,
            7 => Frame::Pong {
                roster_digest: self.number(),
                clock_ms: self.maybe(Self::number),
                edition: Edition { charter: self.number() as u32, voids: self.number(), first_voters: None },
                is_unconfirmed: self.maybe(Self::any),
                lead_showing: self.maybe(|draw| draw.number() as i16),
                lead: self.maybe(|draw| draw.number() as i16),
                unlisted_anchors: None,
                caveats: self.maybe(|draw| splitmesh_protocol::wire::Caveats {
                    is_unsettled: draw.any(),
                    is_new: draw.any(),
                    anchor_may_lack_rules: draw.any(),
                    is_anchor_away: draw.any(),
                    is_stranded: draw.any(),
                    refuses_closing: draw.any(),
                }),
            },
            8 => Frame::Sync { versions: Versions::default(), mutual: self.any(), to_stranger: self.any() },
            9 => Frame::Update(Box::new(self.pick(updates))),
            10 => Frame::Refused(self.pick(&[Refusal::Unknown, Refusal::Revoked])),
            11 => Frame::Space { millis: self.number() as u8 },
            12 => Frame::Hello {
                incarnation: self.number(),
                serves: self.any(),
                nonce: self.maybe(Self::number),
                assignment: self.maybe(|draw| Assignment {
                    member: draw.number() as u16,
                    map_version: draw.number() as u32,
                    shards: draw.number(),
                }),
                start: self.maybe(Self::start),
                may_wait_ms: self.maybe(|draw| draw.number() as u16),
            },
            13 => Frame::Vacancy {
                after_ms: self.any(),
                has_missed_a_start: self.maybe(Self::any),
                last_start: self.maybe(Self::start),
            },
            14 => Frame::Twin { nonce: self.maybe(Self::number), proof: None },
            15 => Frame::Mute { target: MuteTarget::Lane(self.office(), Some(self.slot())), seconds: self.any() },
            16 => Frame::MoreUpdates,
            17 => Frame::NextPage,
            22 => Frame::AskServing(self.office()),
            _ => return self.bytes().to_vec(),
        };
        frame.encode()
    }
}
