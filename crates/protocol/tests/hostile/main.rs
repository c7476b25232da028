//! What a stolen office or a jammer can do to a real office or relay. All times are virtual.

mod dispatches;
mod idle;
mod jammer;
mod lateness;
mod newer_peer;
mod old_channel;
mod older_peer;
mod rig;
mod roster;
mod scripts;
mod stolen_identity;
mod stolen_parcels;
mod stolen_recipient;
mod stolen_sender;
mod twins;

use rig::NETWORK;
use rig::world::{FRIEND, VICTIM, World};
use splitmesh_protocol::{OfficeConfig, Time};

const TICK: Time = Time::from_millis(20);
const UPLINK_BYTES_S: usize = 48_000;

/// The victim is a field office on a thin uplink, and has met the thief.
fn field_office() -> World {
    let uplink_kbit_s = Some(UPLINK_BYTES_S as u32 / 125);
    let mut world = World::new(&NETWORK, OfficeConfig { uplink_kbit_s, ..OfficeConfig::default() });
    world.introduce_thief();
    world
}

fn keep_up(world: &mut World, seconds: u32, attack: &mut impl FnMut(&mut World)) {
    for _ in 0..seconds * 50 {
        attack(world);
        world.run_for(TICK);
    }
}

/// Once the attack is well under way, a message of `len` bytes may take twice its time on the uplink, and 5 s more.
fn assert_friend_is_served(world: &mut World, len: usize, mut attack: impl FnMut(&mut World)) {
    keep_up(world, 60, &mut attack);
    world.send(VICTIM, FRIEND, len);
    keep_up(world, 5 + (2 * len * 8 / 5 / UPLINK_BYTES_S) as u32, &mut attack);
    assert_eq!(world.friend.inbox.len(), 1, "the honest message is held up");
}
