//! Plays any bytes as the moves of a stolen office and a jammer against a real office, which also has honest mail.

use super::draw::Draw;
use super::world::{FRIEND, STOLEN, VICTIM, World};
use super::{SMALL_NETWORK, heap_of};
use arbitrary::Unstructured;
use splitmesh_protocol::wire::Stamp;
use splitmesh_protocol::{MessageId, OfficeConfig, Progress, Time};
use splitmesh_roster::{Card, Update};
use splitmesh_sharing::Shape;
use std::collections::BTreeSet;
use std::sync::LazyLock;

const MOVES: usize = 200;
const MEMORY: usize = 4 << 20;
/// One sender can have a message that is too large for the budget. See "Limits" in docs/protocol.md.
const LARGEST_CHARGE: usize = 320 << 20;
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
    /// The largest grant that the thief has asked for, in an offer or by a share's shape.
    asked: usize,
    collected: usize,
}

pub fn play(script: &[u8]) -> Reached {
    let mut draw = Draw(Unstructured::new(script));
    let config = OfficeConfig { memory_bytes: MEMORY, uplink_kbit_s: draw.maybe(|_| 8000), ..OfficeConfig::default() };
    let mut play = Play { world: World::new(&SMALL_NETWORK, config), draw, asked: 0, collected: 0 };
    play.world.introduce_thief();
    for _ in 0..MOVES {
        if play.draw.0.is_empty() {
            break;
        }
        play.make_move();
        let used = play.world.victim.office.status(play.world.now).memory_bytes;
        assert!(used <= 2 * MEMORY + play.asked.min(LARGEST_CHARGE), "{used} bytes are in use");
    }
    play.finish()
}

impl Play<'_> {
    fn make_move(&mut self) {
        let Self { world, draw, asked, .. } = self;
        let mut header = |draw: &mut Draw| {
            let header = draw.share_header();
            *asked = (*asked).max(usize::from(header.shape.n) * header.shape.share_len as usize);
            header
        };
        match draw.below(16) {
            0..5 => self.talk(),
            5 | 6 => world.inject(&world.thief.noise(header(draw))),
            7 | 8 => {
                let shape = Shape::new(3, 1, 2, draw.pick(&[4096, 100_000])).unwrap();
                let bodies = world.thief.message(draw.run(), draw.number(), shape, 100);
                bodies.iter().for_each(|body| world.inject(body));
            }
            9 => {
                let bytes = draw.bytes();
                world.inject(&[bytes, &world.thief.key.tag(bytes)].concat());
            }
            10 => {
                let body = world.thief.noise(header(draw));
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

    fn talk(&mut self) {
        let Self { world, draw, asked, .. } = self;
        if draw.below(16) == 15 {
            world.thief.stamp.run = draw.run();
        }
        let body = world.thief.talk(|talk| {
            if draw.below(16) == 15 {
                talk.stamp.count = draw.number();
                talk.echo = draw.maybe(|draw| Stamp { run: draw.run(), count: draw.number() });
            }
            (talk.ask, talk.report_held) = (draw.below(9), draw.number() as u32);
            talk.report = draw.maybe(Draw::report);
            talk.offer = draw.maybe(Draw::offer);
            talk.account = draw.maybe(Draw::account);
            let least = talk.offer.as_ref().map_or(0, |offer| offer.least_grant);
            *asked = (*asked).max(least as usize);
        });
        world.inject(&body);
    }

    fn use_the_office(&mut self) {
        let (now, victim) = (self.world.now, &mut self.world.victim);
        match self.draw.below(3) {
            0 => victim.disk_stalled ^= true,
            1 => {
                let id = MessageId { from: VICTIM, to: STOLEN, run: self.draw.run(), seq: self.draw.number() };
                victim.office.cancel(now, id);
            }
            _ => {
                for (id, content) in &victim.inbox[std::mem::replace(&mut self.collected, victim.inbox.len())..] {
                    victim.office.on_collected(now, *id, content.body.len() as u32);
                }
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
            let rows: Vec<_> = world.desk(from).outbox.iter().filter(|(id, _)| id.to == to).collect();
            assert!(rows.iter().all(|(_, row)| matches!(row.progress, Progress::Delivered | Progress::Collected)));
            let sent: Vec<_> = rows.into_iter().map(|(id, row)| (*id, row.content.clone())).collect();
            assert_eq!(world.desk(to).received_from(from), sent);
        }
        let stolen = world.victim.received_from(STOLEN);
        assert_eq!(stolen.iter().map(|(id, _)| id).collect::<BTreeSet<_>>().len(), stolen.len(), "a duplicate");

        let status = world.victim.office.status(world.now);
        let heap = heap_of(world.victim.office);
        assert!(heap <= status.memory_bytes + UNBUDGETED, "it holds {heap} bytes and reports {}", status.memory_bytes);
        Reached { delivered: stolen.len(), repairs: status.counters.repairs, evictions: status.counters.evictions }
    }
}
