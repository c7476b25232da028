//! A peer of a later version, whose frames hold fields and kinds that this one does not know. The thief plays it.

use crate::field_office;
use crate::rig::driver::content;
use crate::rig::thief::{manifest, queue_offer};
use crate::rig::world::STOLEN;
use splitmesh_protocol::Incarnation;
use splitmesh_protocol::wire::{Body, Control, Frame, Offer, ShareFrame};
use splitmesh_sharing::Shape;

const NULL: u8 = 0xf6;
/// The text "newer".
const VALUE: &[u8] = b"\x65newer";

/// Adds field 23 to a short CBOR map.
fn extend_map(map: &[u8]) -> Vec<u8> {
    [&[map[0] + 1], &map[1..], &[23], VALUE].concat()
}

/// Adds field 20 to a short CBOR array.
fn extend_array(array: &[u8]) -> Vec<u8> {
    [&[0x80 + 21], &array[1..], &vec![NULL; 20 - usize::from(array[0] - 0x80)], VALUE].concat()
}

fn replace(bytes: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let at = bytes.windows(old.len()).position(|window| window == old).unwrap();
    [&bytes[..at], new, &bytes[at + old.len()..]].concat()
}

#[test]
fn unknown_fields_and_kinds_are_skipped_and_the_message_is_delivered() {
    let mut world = field_office();
    let key = world.thief.key.clone();
    world.thief.serial.count += 1;
    let queue = queue_offer(None, 0..1, 1);
    let offer = Offer { queues: vec![queue.clone()], epoch: Some(0), ..Offer::default() };
    let control = Control { offer: Some(offer.clone()), ..Control::bare(world.thief.serial, world.thief.heard) };
    let mut plain = extend_map(&minicbor::to_vec(control).unwrap());
    for part in [minicbor::to_vec(offer).unwrap(), minicbor::to_vec(queue).unwrap()] {
        plain = replace(&plain, &part, &extend_map(&part));
    }
    let mut sealed = [&[1], &plain[..], &world.thief.author.sign_control(&plain)].concat();
    key.seal(&[1], &mut sealed, 1);

    let shape = Shape::new(9, 1, 8, 4096).unwrap();
    let mut newer_manifest = [manifest(Incarnation(0), 0, shape).encode(), extend_array(&[0x80])].concat();
    // After the incarnation and the number comes the bit that announces a tail.
    newer_manifest[9] |= 1;
    let reseal = |body: Vec<u8>| {
        let Ok(Body::Shares(shares)) = Body::parse(&body) else { panic!("not a share") };
        ShareFrame::seal(&newer_manifest, shares.index, shares.stripe, shares.data, &key)
    };
    let shares = world.thief.message(Incarnation(0), 0, shape, 100).into_iter().map(reseal);
    let header = extend_array(&Frame::Deliver { from: STOLEN, via: None, body: &[] }.encode());
    let (unknown_frame, unknown_body) = ([0x81, 23], vec![200; 40]);
    world.jam(&unknown_frame);
    [unknown_body, sealed].into_iter().chain(shares).for_each(|body| world.jam(&[&header[..], &body].concat()));

    assert_eq!(world.victim.inbox.iter().map(|(_, content)| content).collect::<Vec<_>>(), [&content(0, 100)]);
    let status = world.victim.office.status(world.now);
    assert_eq!((status.counters.dropped_frames, status.links_up), (1, 120), "only the unknown body is dropped");
}
