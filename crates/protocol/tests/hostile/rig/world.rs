//! Two real offices and a stolen one, joined by faultless relays under virtual time.

use super::driver::Driver;
use super::thief::Thief;
use super::until_idle;
use splitmesh_flow::Slot;
use splitmesh_protocol::store::MemoryTables;
use splitmesh_protocol::wire::{Body, Frame};
use splitmesh_protocol::{LinkAction, LinkId, MAX_FRAME, Machine, MessageId, Notice, OfficeConfig, Time};
use splitmesh_roster::founding::Founded;
use splitmesh_roster::{OfficeId, Roster};
use std::collections::VecDeque;

pub const VICTIM: OfficeId = OfficeId(0);
pub const FRIEND: OfficeId = OfficeId(1);
pub const STOLEN: OfficeId = OfficeId(2);
const HOP: Time = Time::from_millis(5);

pub struct World {
    pub now: Time,
    began_at: Option<Time>,
    pub victim: Driver,
    pub friend: Driver,
    pub thief: Thief,
    /// Nothing that the victim says reaches the friend.
    pub is_friend_deaf: bool,
    /// What the relays hold.
    pub roster: Roster,
    /// The relay that hostile frames come from. It forwards honestly, but answers no `Sync`.
    jammer: Slot,
    in_transit: VecDeque<(Time, OfficeId, Slot, Vec<u8>)>,
}

impl World {
    /// With its links up.
    pub fn new(network: &Founded, victims_config: OfficeConfig) -> Self {
        Self::with_store(network, victims_config, MemoryTables::default(), Some(Time::from_secs(1_800_000_000)))
    }

    /// With `began_at`, the relays tell the time.
    pub fn with_store(
        network: &Founded,
        victims_config: OfficeConfig,
        store: MemoryTables,
        began_at: Option<Time>,
    ) -> Self {
        let roster = &network.roster;
        let mailbox = roster.mailbox(FRIEND).and_then(|named| Some(roster.office(named.office())?.name.clone()));
        let mut world = Self {
            now: Time::ZERO,
            began_at,
            victim: Driver::on(store, network, 0, victims_config),
            friend: Driver::new(network, 1, OfficeConfig { mailbox, ..OfficeConfig::default() }),
            thief: Thief::new(network),
            is_friend_deaf: false,
            roster: network.roster.clone(),
            jammer: network.roster.relays().next().unwrap().0,
            in_transit: VecDeque::new(),
        };
        world.run_for(Time::from_secs(1));
        assert!(world.victim.office.status(world.now).can_send);
        world.jammer = *world.victim.links.keys().next().unwrap();
        world
    }

    pub fn driver(&mut self, office: OfficeId) -> &mut Driver {
        if office == VICTIM { &mut self.victim } else { &mut self.friend }
    }

    pub fn send(&mut self, from: OfficeId, to: OfficeId, len: usize) -> MessageId {
        let now = self.now;
        self.driver(from).accept(now, to, len)
    }

    /// Hands the victim a frame from the jammer, at once.
    pub fn jam(&mut self, frame: &[u8]) {
        self.arrive(VICTIM, self.jammer, frame);
        self.turn(VICTIM);
    }

    /// The same, for a body in the stolen office's name.
    pub fn inject(&mut self, body: &[u8]) {
        self.jam(&Frame::Deliver { from: STOLEN, via: None, body }.encode());
    }

    pub fn run_for(&mut self, time: Time) {
        let end = self.now + time;
        loop {
            let arrival = self.in_transit.front().map_or(Time::MAX, |(at, ..)| *at);
            let next = arrival.min(self.victim.due).min(self.friend.due);
            let now = next.clamp(self.now, end);
            self.now = now;
            if next > end {
                return;
            }
            while let Some((_, office, slot, frame)) = self.in_transit.pop_front_if(|(at, ..)| *at <= next) {
                self.arrive(office, slot, &frame);
            }
            for office in [VICTIM, FRIEND] {
                if self.driver(office).due <= now {
                    self.turn(office);
                }
            }
        }
    }

    fn arrive(&mut self, office: OfficeId, slot: Slot, frame: &[u8]) {
        let now = self.now;
        let driver = self.driver(office);
        if let Some(link) = driver.links.get(&slot) {
            driver.on_frame(now, *link, frame);
            driver.due = now;
        }
    }

    fn turn(&mut self, office: OfficeId) {
        let now = self.now;
        let due = until_idle(now, || {
            let due = self.driver(office).office.advance(now);
            let mut told = self.driver(office).do_tasks(now);
            while let Some(action) = self.driver(office).office.poll_link() {
                told |= matches!(action, LinkAction::Dial { .. });
                self.act(office, action);
            }
            while let Some(notice) = self.driver(office).office.poll_notice() {
                match notice {
                    Notice::Warning(warning) => self.driver(office).warnings.push(warning),
                    Notice::Dispatch(dispatch) => self.driver(office).dispatches.push(dispatch),
                    Notice::RosterUpdated(_) => {}
                }
            }
            if told { now } else { due }
        });
        self.driver(office).due = due;
    }

    fn act(&mut self, office: OfficeId, action: LinkAction) {
        match action {
            LinkAction::Dial { link, addresses } => self.connect(office, link, &addresses[0]),
            LinkAction::ResendOften { .. } => {}
            LinkAction::Close { link } => self.driver(office).links.retain(|_, open| *open != link),
            LinkAction::Send { link, frame } => {
                assert!(frame.len() <= MAX_FRAME);
                let driver = self.driver(office);
                driver.sent_bytes += frame.len();
                let (&slot, _) = driver.links.iter().find(|(_, open)| **open == link).expect("the link is open");
                self.relay(office, slot, Frame::parse(&frame).unwrap());
            }
        }
    }

    fn connect(&mut self, office: OfficeId, link: LinkId, address: &str) {
        let (slot, relay) = self.roster.relays().find(|(_, relay)| relay.address == address).unwrap();
        let (now, key) = (self.now, relay.key);
        self.driver(office).links.insert(slot, link);
        self.driver(office).office.on_connected(now, link, key);
    }

    fn relay(&mut self, from: OfficeId, slot: Slot, frame: Frame) {
        match frame {
            Frame::Ping => self.enqueue(
                from,
                slot,
                &Frame::Pong {
                    roster_digest: self.roster.digest(),
                    clock_ms: self.began_at.map(|at| (at + self.now).as_millis() as u64),
                    edition: self.roster.edition(),
                    is_unconfirmed: None,
                    lead: None,
                    lead_showing: None,
                    caveats: None,
                    unlisted_anchors: None,
                },
            ),
            Frame::Hello { serves: false, nonce: Some(_), .. } => {
                self.enqueue(from, slot, &Frame::Vacancy { after_ms: 0, has_missed_a_start: None, last_start: None })
            }
            Frame::Sync { versions, .. } if slot != self.jammer => {
                for update in self.roster.updates_since(&versions) {
                    self.enqueue(from, slot, &Frame::Update(Box::new(update)));
                }
            }
            Frame::Update(update) if from == FRIEND => _ = self.roster.apply(&update),
            Frame::Forward { to, via, body } => {
                if let Ok(Body::Shares(shares)) = Body::parse(body) {
                    let manifest = shares.manifest().unwrap();
                    for seq in manifest.seqs {
                        // A train may still be on its way when the first of its messages has settled.
                        let sent =
                            self.driver(from).sent(MessageId { from, to, incarnation: manifest.incarnation, seq });
                        assert!(
                            sent.message.keyed && sent.message.rescues >= manifest.rescue,
                            "a share left before its ledger was durable"
                        );
                        let is_allowed =
                            |slot| sent.keying.iter().all(|keying| keying.ledger.share_at(slot) == Some(shares.index));
                        assert!(is_allowed(slot) && via.is_none_or(is_allowed), "a share left its ledger");
                    }
                }
                match to {
                    STOLEN if from == VICTIM => self.thief.hear(body),
                    FRIEND if self.is_friend_deaf => {}
                    VICTIM | FRIEND => {
                        self.enqueue(to, via.unwrap_or(slot), &Frame::Deliver { from, via: via.map(|_| slot), body });
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn enqueue(&mut self, to: OfficeId, slot: Slot, frame: &Frame) {
        self.in_transit.push_back((self.now + HOP, to, slot, frame.encode()));
    }

    /// Has the victim take the thief's present incarnation for the stolen office's living one.
    pub fn introduce_thief(&mut self) {
        for _ in 0..2 {
            let body = self.thief.control(|control| (control.ask, control.greeting) = (1, Some(Default::default())));
            self.inject(&body);
            self.run_for(HOP);
        }
    }
}
