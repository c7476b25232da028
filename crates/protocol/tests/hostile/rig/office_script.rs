//! Plays any bytes as the moves of a stolen office and a jammer against a real office, which also has honest mail.

use super::draw::Draw;
use super::driver::content;
use super::thief::{manifest, queue_offer};
use super::world::{FRIEND, STOLEN, VICTIM, World};
use super::{SMALL_NETWORK, heap_of};
use arbitrary::Unstructured;
use splitmesh_protocol::store::{Command, Progress};
use splitmesh_protocol::wire::{Ack, LinkReport, Manifest, Offer, Serial, StockFrame, StockHeader, Token};
use splitmesh_protocol::{MessageId, OfficeConfig, Time};
use splitmesh_roster::{Card, Epoch, LoneSpell, Update};
use splitmesh_sharing::Shape;
use std::sync::LazyLock;

const MOVES: usize = 200;
const MEMORY: usize = 4 << 20;
/// However small the budget, one message of the largest size has room each way.
const LARGEST_MESSAGES: usize = 2 * (8 << 20);
/// Links, the planner's cache and the conversations themselves.
const UNBUDGETED: usize = 1 << 20;

/// What the stolen office can sign, and its revocation.
pub static UPDATES: LazyLock<Vec<Update>> = LazyLock::new(|| {
    let mut network = SMALL_NETWORK.clone();
    let mut updates = Vec::new();
    for links in [None, Some(1), Some(8), Some(240)] {
        let card = Card { links, blocked: Some(Vec::new()), ..Card::default() };
        updates.push(network.roster.sign_card(&network.offices[STOLEN.0 as usize], card).unwrap());
        network.roster.apply(updates.last().unwrap()).unwrap();
    }
    let (roster, thief) = (&mut network.roster, &network.offices[STOLEN.0 as usize]);
    for extreme in [0, u64::MAX] {
        updates.push(roster.sign_epoch(thief, Epoch { number: extreme as u32, id: extreme }).unwrap());
        roster.apply(updates.last().unwrap()).unwrap();
        updates.push(roster.sign_store_since(thief, extreme, true).unwrap());
        roster.apply(updates.last().unwrap()).unwrap();
        updates.push(roster.sign_outgrown(thief, LoneSpell { group: extreme, next_member: extreme as u16 }).unwrap());
        roster.apply(updates.last().unwrap()).unwrap();
    }
    updates.push(network.revoke(STOLEN).unwrap());
    updates
});

/// How far the thief got.
pub struct Reached {
    pub delivered: usize,
    pub repairs: u64,
    pub evictions: u64,
}

struct Play<'a> {
    world: World,
    draw: Draw<'a>,
    collected: usize,
}

pub fn play(script: &[u8]) -> Reached {
    let mut draw = Draw(Unstructured::new(script));
    let config = OfficeConfig { memory_bytes: MEMORY, uplink_kbit_s: draw.maybe(|_| 8000), ..OfficeConfig::default() };
    let mut play =
        Play { world: World::with_store(&SMALL_NETWORK, config, Default::default(), None), draw, collected: 0 };
    play.world.introduce_thief();
    for _ in 0..MOVES {
        if play.draw.0.is_empty() {
            break;
        }
        play.make_move();
        let used = play.world.victim.office.status(play.world.now).memory_bytes;
        assert!(used <= MEMORY + LARGEST_MESSAGES, "{used} bytes are in use");
    }
    play.finish()
}

impl Play<'_> {
    fn make_move(&mut self) {
        let Self { world, draw, .. } = self;
        let noise = |world: &World, draw: &mut Draw| {
            let place = (draw.number() as u16, draw.pick(&[0, 0, 0, 1, 2, u16::MAX]), draw.maybe(Draw::spend));
            world.thief.noise_spending(&draw.manifest(), place)
        };
        match draw.below(20) {
            18 | 19 => self.play_along(),
            16 | 17 => {
                let (header, columns) = (draw.stock_header(), draw.pick(&[1024, 2048, 4096, 1, 60_000]));
                for row in (header.row..=u16::MAX).take(draw.pick(&[1, 6])) {
                    let header = StockHeader { row, columns, ..header };
                    world.inject(&StockFrame::seal(&header, &vec![7; header.row_len()], &world.thief.key));
                }
            }
            0..5 => self.send_control(),
            5 | 6 => world.inject(&noise(world, draw)),
            7 | 8 => self.send_message(),
            9 => {
                let (kind, bytes, key) = (draw.below(5), draw.bytes(), &world.thief.key);
                let mut body = [&[kind], bytes].concat();
                if kind == 1 {
                    body.extend(world.thief.author.sign_control(bytes));
                    key.seal(&[kind], &mut body, 1)
                } else {
                    body.extend(key.tag(&body))
                }
                world.inject(&body);
            }
            10 => {
                let body = noise(world, draw);
                world.jam(&draw.frame(&body, &UPDATES));
            }
            11 | 12 => {
                let (from, to) = draw.pick(&[(VICTIM, STOLEN), (VICTIM, FRIEND), (FRIEND, VICTIM)]);
                world.send(from, to, draw.pick(&[0, 0, 20_000, 150_000]));
            }
            13 => self.use_the_office(),
            _ => world.run_for(draw.pause()),
        }
    }

    /// It decodes, and is mostly signed. Its waiver, if any, is true or forged.
    fn send_message(&mut self) {
        let Self { world, draw, .. } = self;
        let shape = Shape::new(3, 1, 2, draw.pick(&[4096, 100_000])).unwrap();
        let (incarnation, seq) = (draw.incarnation(), draw.number());
        let (mut manifest, content) = (manifest(incarnation, seq, shape), content(seq, 100));
        manifest.waiver = match draw.below(8) {
            4 => return self.send_patched(&manifest),
            5 | 6 => Some(world.thief.author.waive(&manifest)),
            7 => Some(world.thief.author.waive(&draw.manifest())),
            _ => None,
        };
        let signed = (draw.below(4) < 3).then(|| world.thief.sign(incarnation, seq, &content));
        world.thief.share(&manifest, signed, &content).iter().for_each(|body| world.inject(body));
    }

    /// It is a share short, and its patch has any stripes, indices and lengths.
    fn send_patched(&mut self, base: &Manifest) {
        let Self { world, draw, .. } = self;
        world.thief.share(base, None, &content(0, 100))[1..].iter().for_each(|body| world.inject(body));
        let mut patch = Vec::new();
        for _ in 0..draw.below(4) {
            let [stripe, index] = [(); 2].map(|()| draw.pick(&[0, 0, 1, 2, 3, u16::MAX]));
            let len = base.train.columns(stripe.into()).len();
            patch.extend(
                [stripe, index].into_iter().flat_map(u16::to_le_bytes).chain(vec![7; draw.pick(&[len, len, 1])]),
            );
        }
        world.thief.patch(base, patch).iter().for_each(|body| world.inject(body));
    }

    fn send_control(&mut self) {
        let Self { world, draw, .. } = self;
        if draw.below(16) == 15 {
            world.thief.serial.incarnation = draw.incarnation();
        }
        let (offer, transfers) = (world.thief.offer_heard, world.thief.transfers_heard.clone());
        let body = world.thief.control(|control| {
            if draw.below(16) == 15 {
                control.serial.count = draw.number();
                control.echo = draw.maybe(|draw| Serial { incarnation: draw.incarnation(), count: draw.number() });
            }
            (control.ask, control.report_held) = (draw.below(9), draw.number() as u32);
            control.report = draw.maybe(Draw::report);
            control.greeting = draw.maybe(Draw::greeting);
            control.is_budget_spent = (draw.below(8) == 7).then_some(true);
            if draw.below(8) == 7 {
                control.protocol = draw.maybe(|draw| draw.number() as u8);
                control.delay_ms = draw.maybe(|draw| draw.number() as u16);
                control.crowded_window = draw.maybe(|draw| draw.number() as u32);
                (control.token, control.owes_nothing) = (draw.maybe(|draw| Token(draw.any())), draw.any());
            }
            control.offer = draw.maybe(Draw::offer);
            control.ack = draw.maybe(|draw| draw.ack(offer, &transfers));
        });
        world.inject(&body);
    }

    /// Random frames seldom get a transfer going, so at times the thief says what an honest office would.
    fn play_along(&mut self) {
        let world = &mut self.world;
        world.introduce_thief();
        let slots = LinkReport::listing(world.roster.relays().map(|(slot, _)| slot));
        let report = LinkReport { version: world.thief.serial.count as u32, slots, ..LinkReport::default() };
        let ack = Ack { answers: world.thief.offer_heard, first_window: Some(u32::MAX), ..Ack::default() };
        let offer = Offer { queues: vec![queue_offer(None, 0..0, 0)], epoch: Some(0), ..Offer::default() };
        let body = world.thief.control(|control| {
            (control.report, control.ack, control.offer) = (Some(report), Some(ack), Some(offer));
        });
        world.inject(&body);
    }

    fn use_the_office(&mut self) {
        let (now, victim) = (self.world.now, &mut self.world.victim);
        match self.draw.below(3) {
            0 => victim.disk_stalled ^= true,
            1 => {
                let id = MessageId {
                    from: VICTIM,
                    to: STOLEN,
                    incarnation: self.draw.incarnation(),
                    seq: self.draw.number(),
                };
                victim.apply(now, &Command::Cancel(id));
            }
            _ => {
                let new = &victim.inbox[std::mem::replace(&mut self.collected, victim.inbox.len())..];
                victim.apply(now, &Command::Collect(new.iter().map(|(id, _)| *id).collect()));
            }
        }
        victim.due = now;
    }

    /// Whatever the thief did, honest mail gets through: whole, once and in order.
    fn finish(self) -> Reached {
        let mut world = self.world;
        world.victim.disk_stalled = false;
        world.send(VICTIM, FRIEND, 100);
        world.send(FRIEND, VICTIM, 100);
        world.run_for(Time::from_secs(120));
        for (from, to) in [(VICTIM, FRIEND), (FRIEND, VICTIM)] {
            let sender = world.driver(from);
            let sent: Vec<_> = sender.accepted.iter().filter(|(id, _)| id.to == to).cloned().collect();
            let mut states = sent.iter().map(|(id, _)| sender.sent(*id).message.progress);
            let late = sent.iter().find(|_| !matches!(states.next(), Some(Progress::Delivered | Progress::Collected)));
            assert_eq!(
                late.map(|(id, _)| (
                    id,
                    sender.office.activity(*id, splitmesh_sharing::Priority::Normal),
                    sender.office.status(sender.due).memory_bytes
                )),
                None
            );
            assert_eq!(world.driver(to).received_from(from), sent);
        }
        let stolen = world.victim.received_from(STOLEN);
        assert_eq!(
            stolen.iter().map(|(id, _)| id).collect::<std::collections::BTreeSet<_>>().len(),
            stolen.len(),
            "a duplicate"
        );

        let status = world.victim.office.status(world.now);
        let heap = heap_of(world.victim.office);
        assert!(heap <= status.memory_bytes + UNBUDGETED, "it holds {heap} bytes and reports {}", status.memory_bytes);
        Reached { delivered: stolen.len(), repairs: status.counters.repairs, evictions: status.counters.evictions }
    }
}
