//! A stolen office that hands the victim parcels, as their maker or as a mailbox.

use crate::rig::SMALL_NETWORK;
use crate::rig::draw::Draw;
use crate::rig::driver::{Seeded, content};
use crate::rig::thief::{holding, holding_all, queue_offer};
use crate::rig::world::{FRIEND, STOLEN, VICTIM, World};
use crate::{NETWORK, assert_friend_is_served, field_office, twins};
use arbitrary::Unstructured;
use bytes::Bytes;
use splitmesh_protocol::store::{ClockOffset, Content, Era, MemoryTables, Progress, Tables};
use splitmesh_protocol::wire::{
    Address, Author, Greeting, Item, Offer, PairSecret, QueueAck, QueueOffer, Receipt, SealedDeadline, SealedHeader,
    WordsKey,
};
use splitmesh_protocol::{Incarnation, MessageId, OfficeConfig, StoreId, Stream, Time};
use splitmesh_roster::NamedMailbox;
use splitmesh_roster::founding::Founded;
use splitmesh_sharing::{Envelope, KemKey, Piece, Priority, Shape, TagKey, encapsulate};

const FROM_THIEF: Address = Address { from: STOLEN, to: VICTIM };

struct Carrier {
    secret: PairSecret,
    author: Author,
    public: Vec<u8>,
    store: StoreId,
    entropy: Seeded,
    carried: u64,
    line: Stream,
}

impl Carrier {
    /// It offers the victim all the parcels that it will ever carry.
    fn new(world: &mut World, network: &Founded) -> Self {
        Self::on_line(world, network, Stream::of_parcels(Priority::Normal))
    }

    fn on_line(world: &mut World, network: &Founded, stream: Stream) -> Self {
        let offer = Offer { queues: vec![QueueOffer { stream, ..queue_offer(None, 0..0, 0) }], ..Offer::default() };
        let body = world.thief.control(|control| control.offer = Some(offer));
        world.inject(&body);
        let (roster, [victim, thief]) = (&network.roster, [VICTIM, STOLEN].map(|id| &network.offices[id.0 as usize]));
        Self {
            secret: PairSecret {
                secret: thief.agree(roster.office(VICTIM).unwrap().key).unwrap(),
                network: roster.network(),
                theirs: victim.public(),
            },
            author: world.thief.author.clone(),
            public: KemKey::derive(&victim.seed()).public(),
            store: StoreId::in_roster(roster, VICTIM).unwrap(),
            entropy: Seeded(fastrand::Rng::with_seed(1)),
            carried: 0,
            line: stream,
        }
    }

    fn header(&self, item: Item) -> SealedHeader {
        let (round, predecessor, follows, began, epoch) = Default::default();
        let (stream, incarnation) = (Stream::DEFAULT, Incarnation(7));
        SealedHeader {
            follows_below: None,
            oldest_owed: None,
            reply_key: None,
            may_have_gone_back: None,
            first_offset: None,
            is_date_unchecked: None,
            keeping: None,
            outlasts: None,
            erases: None,
            keeps_unsent: None,
            sealed_at_s: None,
            rows_ends: None,
            deadline: None,
            key_returns: None,
            settled_below: None,
            withdraws_in: None,
            reopens: None,
            needs_vouching: None,
            store: self.store,
            round,
            stream,
            incarnation,
            item,
            predecessor,
            follows,
            began,
            epoch,
            asks: vec![(incarnation, 0)],
            knew: None,
        }
    }

    fn seal(&mut self, address: Address, header: &SealedHeader, content: &Content) -> Bytes {
        let author = Author { address, ..self.author.clone() };
        self.secret.seal_mail(&author, &self.public, header, content, &mut self.entropy).unwrap()
    }

    fn carry(&mut self, world: &mut World, body: Bytes) {
        let parcel = Content { envelope: self.line.parcel_envelope(), body };
        let bodies = world.thief.carry(Incarnation(0), self.carried, Shape::new(3, 1, 2, 8192).unwrap(), &parcel);
        bodies.iter().for_each(|body| world.inject(body));
        self.carried += 1;
    }
}

#[test]
fn a_kernel_that_repeats_itself_gives_no_two_parcels_the_same_capsule() {
    let [one, other] = ["yes", "no!"].map(|words| {
        let mut carrier = Carrier::new(&mut field_office(), &NETWORK);
        let header = carrier.header(Item::Message { seq: 0, in_doubt: false });
        carrier.seal(FROM_THIEF, &header, &Content::of_bytes(words))
    });
    assert!(one.chunks_exact(64).zip(other.chunks_exact(64)).all(|(one, other)| one != other));
}

#[test]
fn a_parcel_is_released_only_under_its_makers_name_unaltered_and_once() {
    let mut world = field_office();
    let mut carrier = Carrier::new(&mut world, &NETWORK);
    let (header, content) = (carrier.header(Item::Message { seq: 0, in_doubt: false }), content(1, 100));
    let forged = carrier.seal(Address { from: FRIEND, to: VICTIM }, &header, &content);
    carrier.carry(&mut world, forged);
    let sound = carrier.seal(FROM_THIEF, &header, &content);
    for at in (0..sound.len()).step_by(7) {
        let mut altered = sound.to_vec();
        altered[at] ^= 1;
        carrier.carry(&mut world, altered.into());
        carrier.carry(&mut world, sound.slice(..at));
    }
    assert!(world.victim.inbox.is_empty());
    (0..2).for_each(|_| carrier.carry(&mut world, sound.clone()));
    assert_eq!(Vec::from_iter(world.victim.inbox.iter().map(|(id, got)| (id.from, got))), [(STOLEN, &content)]);
}

/// The thief plays the office, its copy and the mailbox. The office has outlived the copy, and holds a new epoch.
#[test]
fn mail_that_is_sealed_again_is_marked_however_often_its_senders_copy_has_restarted() {
    let (mut world, original) = (twins::forgetful_world(), Incarnation(7));
    for start in (original.0..).take(twins::CURSORS_KEPT + 4) {
        twins::write(&mut world, Incarnation(start), 0..twins::CHANNELS);
    }
    let began = Era { key: Era::key_hash(NETWORK.offices[STOLEN.0 as usize].public()), epoch: 1 };
    let marks = [(0, 0, 0), (1, twins::CHANNELS, 1)].map(|(carried, seq, accepted_in)| {
        world.thief.serial.incarnation = Incarnation(0);
        world.introduce_thief();
        let mut carrier = Carrier { carried, ..Carrier::new(&mut world, &NETWORK) };
        let (content, item) = (twins::message(original, seq, accepted_in), Item::Message { seq, in_doubt: false });
        let header = SealedHeader { stream: Stream::of(&content.envelope), began, epoch: 1, ..carrier.header(item) };
        let parcel = carrier.seal(FROM_THIEF, &header, &content);
        carrier.carry(&mut world, parcel);
        world.run_for(Time::from_secs(1));
        let id = MessageId { from: STOLEN, to: VICTIM, incarnation: original, seq };
        world.victim.tables.incoming(id).unwrap().map(|row| row.in_doubt)
    });
    assert_eq!(marks, [Some(true), Some(false)]);
}

#[test]
fn an_offices_own_key_signs_no_parcel_to_it() {
    let [victim, sender] = [VICTIM, STOLEN].map(|id| &NETWORK.offices[id.0 as usize]);
    for (signer, delivered) in [(victim, 0), (sender, 1)] {
        let mut world = field_office();
        let mut carrier = Carrier::new(&mut world, &NETWORK);
        carrier.author.identity = signer.clone();
        let header = carrier.header(Item::Message { seq: 0, in_doubt: false });
        let parcel = carrier.seal(FROM_THIEF, &header, &content(1, 100));
        carrier.carry(&mut world, parcel);
        assert_eq!(world.victim.inbox.len(), delivered);
    }
}

#[test]
fn an_offices_own_key_signs_no_parcel_that_its_mailbox_brings_from_a_third() {
    let mut network = NETWORK.clone();
    network.allow_all_mailboxes().unwrap();
    let [victim, friend] = [VICTIM, FRIEND].map(|id| &network.offices[id.0 as usize]);
    for (signer, delivered) in [(victim, 0), (friend, 1)] {
        let mailbox = Some(network.roster.office(STOLEN).unwrap().name.clone());
        let config = OfficeConfig { mailbox, ..OfficeConfig::default() };
        let mut world = World::with_store(&network, config, MemoryTables::default(), Some(TODAY));
        world.introduce_thief();
        let mut carrier = Carrier::new(&mut world, &network);
        (carrier.secret.secret, carrier.author.identity) = (victim.agree(friend.public()).unwrap(), signer.clone());
        let header = carrier.header(Item::Message { seq: 0, in_doubt: false });
        let parcel = carrier.seal(Address { from: FRIEND, to: VICTIM }, &header, &content(1, 100));
        carrier.carry(&mut world, parcel);
        world.run_for(Time::from_secs(2));
        assert_eq!(world.victim.inbox.len(), delivered);
    }
}

#[test]
fn an_offices_own_key_signs_no_sealed_receipt_to_it() {
    let [victim, stolen] = [VICTIM, STOLEN].map(|id| &NETWORK.offices[id.0 as usize]);
    for (signer, progress) in [(victim, Progress::Pending), (stolen, Progress::Delivered)] {
        let mut world = World::new(&NETWORK, OfficeConfig::default());
        let store = StoreId::in_roster(&NETWORK.roster, STOLEN).unwrap();
        name_store(&mut world, store);
        let id = world.send(VICTIM, STOLEN, 100);
        world.run_for(Time::from_secs(2));
        let mut carrier = Carrier::new(&mut world, &NETWORK);
        let queues = vec![QueueAck { ended: Some(id.incarnation), ..holding_all(&world.victim) }];
        let author = Author { identity: signer.clone(), ..carrier.author.clone() };
        let receipt = carrier.secret.seal_receipt(&author, &Receipt { store, queues, refused: vec![], vouches: None });
        carrier.carry(&mut world, receipt);
        assert_eq!(world.victim.sent(id).message.progress, progress);
    }
}

/// The victim then takes receipts in the name of that store.
fn name_store(world: &mut World, store: StoreId) {
    let greeting = Greeting { store: Some(store), ..Greeting::default() };
    for _ in 0..2 {
        let body = world.thief.control(|control| (control.ask, control.greeting) = (1, Some(greeting)));
        world.inject(&body);
        world.run_for(Time::from_millis(5));
    }
}

const TODAY: Time = Time::from_secs(1_800_000_000);

/// A parcel in the friend's name, as version 0.4 sealed them, and made with the victim's key alone.
fn takes_unsigned_parcel(carrier_is_its_mailbox: bool) -> bool {
    let mut network = NETWORK.clone();
    let mailbox = carrier_is_its_mailbox.then(|| network.roster.office(STOLEN).unwrap().name.clone());
    network.allow_all_mailboxes().unwrap();
    let (config, network) = (OfficeConfig { mailbox, ..OfficeConfig::default() }, &network);
    let mut world = World::with_store(network, config, MemoryTables::default(), Some(TODAY));
    let victim = &network.offices[VICTIM.0 as usize];
    world.introduce_thief();
    let mut carrier = Carrier::new(&mut world, network);
    let (capsule, encapsulated) = encapsulate(&carrier.public, &mut carrier.entropy).unwrap();
    let mut parcel = [&FRIEND.0.to_le_bytes()[..], &VICTIM.0.to_le_bytes(), &[0], &capsule].concat();
    let secret = victim.agree(network.roster.office(FRIEND).unwrap().key).unwrap();
    let key = TagKey::derive(&secret, &[b"parcel", &network.roster.network().0[..], &parcel, &encapsulated].concat());
    let (start, header) = (parcel.len(), carrier.header(Item::Message { seq: 0, in_doubt: false }));
    parcel.extend(minicbor::to_vec((header, <&minicbor::bytes::ByteSlice>::from(&[][..]))).unwrap());
    key.seal(&[], &mut parcel, start);
    carrier.carry(&mut world, parcel.into());
    world.run_for(Time::from_secs(2));
    !world.victim.inbox.is_empty()
}

#[test]
fn an_unsigned_receipt_is_not_taken() {
    let mut world = World::with_store(&NETWORK, OfficeConfig::default(), MemoryTables::default(), Some(TODAY));
    let store = StoreId::in_roster(&NETWORK.roster, STOLEN).unwrap();
    name_store(&mut world, store);
    let id = world.send(VICTIM, STOLEN, 100);
    world.run_for(Time::from_secs(2));
    let mut carrier = Carrier::new(&mut world, &NETWORK);
    let mut parcel = [&STOLEN.0.to_le_bytes()[..], &VICTIM.0.to_le_bytes(), &[1]].concat();
    let context = [b"parcel", &NETWORK.roster.network().0[..], &parcel].concat();
    let (start, queues) = (parcel.len(), vec![QueueAck { ended: Some(id.incarnation), ..holding_all(&world.victim) }]);
    parcel.extend(minicbor::to_vec(Receipt { store, queues, refused: vec![], vouches: None }).unwrap());
    TagKey::derive(&carrier.secret.secret, &context).seal(&[], &mut parcel, start);
    carrier.carry(&mut world, parcel.into());
    assert_eq!(world.victim.sent(id).message.progress, Progress::Pending);
}

#[test]
fn an_unsigned_parcel_is_not_taken_from_just_any_office() {
    assert!(!takes_unsigned_parcel(false));
}

#[test]
fn an_offices_own_key_and_its_mailbox_forge_no_mail_to_it() {
    assert!(!takes_unsigned_parcel(true));
}

#[test]
fn an_office_that_is_nobodys_mailbox_holds_no_parcel() {
    let mut world = field_office();
    let mut carrier = Carrier::new(&mut world, &NETWORK);
    let parcel = carrier.seal(Address { from: STOLEN, to: FRIEND }, &carrier.header(Item::Inquiry), &content(0, 0));
    carrier.carry(&mut world, parcel);
    let refused = world.victim.tables.open().cursors.iter().map(|(_, cursor)| cursor.lost.count()).sum::<u64>();
    assert_eq!((refused, world.victim.tables.header.outbox_messages), (1, 0));
}

/// A line waits for the tombstones of its mail, so the notes must never count as a line of mail.
#[test]
fn mail_that_is_left_as_a_note_and_withdrawn_does_not_stop_a_mailbox() {
    let mut network = NETWORK.clone();
    network.allow_all_mailboxes().unwrap();
    let friend = &network.offices[FRIEND.0 as usize];
    let named = NamedMailbox::new(VICTIM, KemKey::derive(&friend.seed()).public());
    let profile = network.roster.sign_mailbox(friend, Some(named)).unwrap();
    network.roster.apply(&profile).unwrap();
    let mut world = World::new(&network, OfficeConfig::default());
    world.run_for(Time::from_secs(120));
    world.introduce_thief();
    world.is_friend_deaf = true;
    let public = world.roster.named_mailbox(FRIEND).unwrap().key.clone();
    let mut carrier = Carrier { public, ..Carrier::on_line(&mut world, &network, Stream::of_notes()) };
    carrier.secret.theirs = friend.public();
    for item in [Item::Message { seq: 0, in_doubt: false }, Item::Tombstone(1)] {
        let header = SealedHeader { erases: Some(1), ..carrier.header(item) };
        let parcel = carrier.seal(Address { from: STOLEN, to: FRIEND }, &header, &content(0, 0));
        carrier.carry(&mut world, parcel);
        world.run_for(Time::from_secs(1));
    }
    let held: Vec<_> = world.victim.accepted.iter().map(|(id, _)| *id).filter(|id| id.to == FRIEND).collect();
    assert_eq!(held.len(), 2);
    world.is_friend_deaf = false;
    world.send(FRIEND, VICTIM, 10);
    world.run_for(Time::from_secs(120));
    assert!(world.victim.sent(held[1]).message.progress.is_settled(), "the notes wait for themselves");
}

#[test]
fn endless_inquiries_get_few_receipts_and_hold_up_no_mail() {
    let mut world = field_office();
    let (mut carrier, mut ticks) = (Carrier::new(&mut world, &NETWORK), 0);
    let inquiry = carrier.seal(FROM_THIEF, &carrier.header(Item::Inquiry), &content(0, 0));
    assert_friend_is_served(&mut world, 100_000, |world| {
        ticks += 1;
        // Just far enough apart for each to be answered by itself.
        if ticks % 30 == 0 {
            carrier.carry(world, inquiry.clone());
        }
    });
    let receipts = world.victim.accepted.iter().filter(|(id, _)| id.to == STOLEN).count();
    assert!((1..10).contains(&receipts), "{receipts} receipts for {} inquiries", carrier.carried);
}

fn any_parcel(draw: &mut Draw, carrier: &mut Carrier) -> Bytes {
    let place = |draw: &mut Draw| (draw.incarnation(), draw.number());
    let item = match draw.below(6) {
        0 => {
            let (mut queues, refused) = (draw.ack(None, &[]).queues, vec![(Stream::DEFAULT, draw.number() as u32)]);
            // Random queues seldom name the victim's mail.
            queues.extend(draw.maybe(|draw| QueueAck { ended: Some(draw.incarnation()), ..holding(draw.number()) }));
            return carrier.secret.seal_receipt(
                &carrier.author,
                &Receipt {
                    store: StoreId::in_roster(&SMALL_NETWORK.roster, STOLEN).unwrap(),
                    queues,
                    refused,
                    vouches: draw.maybe(|draw| (draw.incarnation(), draw.any())),
                },
            );
        }
        1 => Item::Tombstone(draw.number()),
        2 => Item::Inquiry,
        5 => {
            let key = draw.maybe(|_| WordsKey::Public(&carrier.public));
            return carrier.secret.seal_rejections(&carrier.author, key, &draw.rejection_note()).unwrap();
        }
        _ => Item::Message { seq: draw.number(), in_doubt: draw.any() },
    };
    let header = SealedHeader {
        incarnation: draw.incarnation(),
        predecessor: draw.maybe(place),
        follows: Vec::from_iter(draw.maybe(Draw::incarnation)),
        began: Era { key: draw.number(), epoch: draw.number() as u32 },
        epoch: draw.number() as u32,
        asks: Vec::from_iter(draw.maybe(place)),
        reopens: draw.any(),
        knew: draw.maybe(Draw::incarnation),
        settled_below: draw.maybe(Draw::number),
        withdraws_in: draw.maybe(|draw| draw.number() as u32),
        needs_vouching: draw.any(),
        may_have_gone_back: draw.maybe(|_| true),
        is_date_unchecked: draw.any(),
        erases: Some(u8::MAX),
        keeps_unsent: None,
        first_offset: ClockOffset::of(Time::from_secs(draw.number())),
        deadline: draw.maybe(|draw| SealedDeadline { at_s: draw.number() }),
        key_returns: draw.maybe(|draw| draw.number() as u8),
        follows_below: draw.maybe(Draw::number),
        oldest_owed: draw.maybe(Draw::oldest_owed),
        rows_ends: draw.maybe(|draw| vec![draw.maybe(Draw::number)]),
        ..carrier.header(item)
    };
    let piece = draw.maybe(|draw| Piece { index: draw.number() as u16, file_len: draw.number() as u32 });
    let envelope = Envelope { position: draw.maybe(Draw::number), piece, ..Envelope::default() };
    carrier.seal(FROM_THIEF, &header, &Content { envelope, ..content(0, 10) })
}

#[test]
fn an_office_outlasts_random_parcels() {
    let (mut released, mut settled) = (0, 0);
    for seed in 0..60 {
        let mut script = vec![0; 4000];
        fastrand::Rng::with_seed(seed).fill(&mut script);
        let (mut draw, mut world) = (
            Draw(Unstructured::new(&script)),
            World::with_store(
                &SMALL_NETWORK,
                OfficeConfig::default(),
                MemoryTables::default(),
                (seed % 2 == 1).then_some(TODAY),
            ),
        );
        name_store(&mut world, StoreId::in_roster(&SMALL_NETWORK.roster, STOLEN).unwrap());
        let sent: Vec<_> = (0..4).map(|_| world.send(VICTIM, STOLEN, 10)).collect();
        let mut carrier = Carrier::new(&mut world, &SMALL_NETWORK);
        while !draw.0.is_empty() {
            let parcel = any_parcel(&mut draw, &mut carrier);
            carrier.carry(&mut world, parcel);
            world.run_for(Time::from_millis(draw.pick(&[0, 0, 20, 700])));
        }
        world.send(FRIEND, VICTIM, 100);
        world.run_for(Time::from_secs(10));
        assert_eq!(world.victim.received_from(FRIEND).len(), 1, "seed {seed}");
        released += world.victim.received_from(STOLEN).len();
        settled += sent.iter().filter(|id| world.victim.sent(**id).message.progress.is_settled()).count();
    }
    assert!(released > 0 && settled > 0, "{released} released, {settled} settled");
}
