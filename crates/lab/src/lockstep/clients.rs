//! Applications at both offices, which follow the API's guide and tell the checker all that they hear.

use super::checker::Letter;
use super::http::Request;
use super::network::{Network, Office};
use futures_util::future::select;
use serde_json::json;
use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

const CHANNELS: u8 = 2;
const WORKERS: u8 = 3;
/// No lease lapses within a run.
const CLAIM: &str = "POST /v1/inbox/claim?limit=5&wait_s=1&lease_s=86400";

/// Those that still run have a clone of `is_over`.
pub struct Senders {
    network: Rc<Network>,
    is_over: Rc<Cell<bool>>,
}

pub fn start(network: &Rc<Network>) -> Senders {
    let (world, is_over) = (&network.world, Rc::<Cell<bool>>::default());
    let [gap, work] = [[400, 1_500], [50, 1_500]].map(|millis| millis[world.rng().usize(..2)]);
    for office in Office::BOTH {
        (0..CHANNELS).for_each(|channel| world.spawn(send(network.clone(), office, channel, gap, is_over.clone())));
        (0..WORKERS).for_each(|worker| world.spawn(receive(network.clone(), office, worker, work)));
        world.spawn(look_back(network.clone(), office));
        world.spawn(read_along(network.clone(), office));
    }
    Senders { network: network.clone(), is_over }
}

impl Senders {
    /// Returns once every member of each sender says of all its mail that it has been collected.
    pub async fn finish(self) {
        let Self { network, is_over } = self;
        is_over.set(true);
        while Rc::strong_count(&is_over) > 1 || !network.checker().is_all_collected() {
            network.pause(500).await;
        }
        for office in Office::BOTH {
            for &machine in network.machines_of(office) {
                let list = async || network.ask(machine, &Request::new("GET /v1/messages?limit=10000")).await;
                while !list().await.is_some_and(|it| it.status == 200 && network.checker().on_last_list(office, &it)) {
                    network.pause(1_000).await;
                }
            }
        }
    }
}

async fn submit(network: &Network, letter: Letter) {
    let line =
        format!("POST /v1/messages?to={}&channel={}&subject={letter}", letter.from.other().name(), letter.channel);
    let request = Request { line, key: Some(letter.to_string()), body: letter.body() };
    let answer = network.insist(letter.from, &request, &[202]).await;
    network.checker().on_accepted(letter, &answer);
}

async fn send(network: Rc<Network>, from: Office, channel: u8, gap: u64, is_over: Rc<Cell<bool>>) {
    for number in (0..).take_while(|_| !is_over.get()) {
        let letter = Letter { from, channel, number };
        network.checker().before_send(letter);
        submit(&network, letter).await;
        network.pause(gap).await;
    }
}

/// Asks after mail that has been accepted, or sends it again under its key.
async fn look_back(network: Rc<Network>, office: Office) {
    let mut rng = network.world.rng();
    loop {
        network.pause(500).await;
        let accepted = network.checker().accepted_by(office);
        let latest = accepted.len().saturating_sub(if rng.bool() { 3 } else { usize::MAX });
        let Some((letter, id)) = rng.choice(&accepted[latest..]) else { continue };
        if rng.u8(..4) == 0 {
            submit(&network, *letter).await;
        } else {
            let answer = network.insist(office, &Request::new(format!("GET /v1/messages/{id}")), &[200]).await;
            network.checker().on_state(*letter, &answer.json(), &answer);
        }
    }
}

/// Reads the whole inbox in bulk, and leaves it to the workers.
async fn read_along(network: Rc<Network>, office: Office) {
    loop {
        network.pause(500).await;
        let answer = network.insist(office, &Request::new("GET /v1/inbox/bodies?wait_s=1"), &[200]).await;
        network.checker().on_bodies(office, &answer);
    }
}

async fn receive(network: Rc<Network>, office: Office, worker: u8, work: u64) {
    for number in 0u32.. {
        let key = format!("{}-{worker}-{number}", office.name());
        let claim = Request { key: Some(key.clone()), ..Request::new(CLAIM) };
        let (first_try, second_try) = (pin!(network.insist(office, &claim, &[200])), async {
            network.pause(if number % 4 == 0 { 20 } else { 60_000 }).await;
            network.insist(office, &claim, &[200]).await
        });
        let answer = select(first_try, pin!(second_try)).await.factor_first().0;
        let held = network.checker().on_claim(office, &key, &answer);
        for (letter, id) in &held {
            let answer = network.insist(office, &Request::new(format!("GET /v1/inbox/{id}")), &[200, 404]).await;
            network.checker().on_body(*letter, &answer);
        }
        network.pause(work).await;
        if !held.is_empty() {
            let (letters, ids): (Vec<_>, Vec<_>) = held.into_iter().unzip();
            let collect =
                Request { body: json!({ "ids": ids }).to_string().into(), ..Request::new("POST /v1/collect") };
            network.checker().before_collect(&letters);
            let answer = network.insist(office, &collect, &[204]).await;
            network.checker().on_collected(&letters, &answer);
        }
    }
}
