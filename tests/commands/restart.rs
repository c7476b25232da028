//! Stopping and reusing a network.

use crate::common::{Network, is_alive};
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;

#[test]
fn a_network_stops_on_a_signal_and_comes_back_with_its_addresses_and_mail() {
    crate::common::with_all_ports_to_itself(|| {
        let mut network = Network::small();
        let (sender, recipient) = network.pair();
        sender.send(recipient, b"kept", &["--wait"]);
        assert_eq!(network.relays.iter().map(|relay| &relay.operator).collect::<BTreeSet<_>>().len(), 12);
        let listing = network.path("nodes.json");
        assert_eq!(std::fs::metadata(&listing).unwrap().permissions().mode() & 0o777, 0o600, "it holds tokens");
        let before = network.offices.clone();

        for signal in [Signal::INT, Signal::TERM] {
            let offices = network.offices.iter().map(|office| office.pid);
            let pids: Vec<u32> = offices.chain(network.relays.iter().map(|relay| relay.pid)).collect();
            crate::common::signal(pids[0], Signal::STOP);
            assert!(network.up.stop(signal).success());
            assert!(!pids.into_iter().any(is_alive));
            assert!(!std::fs::exists(&listing).unwrap());
            network.restart();
        }

        assert_eq!((&network.offices[1].api, &network.offices[1].token), (&before[1].api, &before[1].token));
        assert_eq!(network.offices[1].run(&["recv"]).ok().stdout(), "kept");
    });
}
