//! The group on real sockets, disks and threads. The simulator has the faults.

mod rig;

use bytes::Bytes;
use rig::{Machine, grow, new_connector};
use splitmesh_group::{Error, Group, Phase, Transfer, admin, found};
use splitmesh_ports::free_address;
use std::sync::Arc;
use std::time::Duration;

/// Proposes until it is confirmed: on a busy machine a member may be out of the view for a moment.
async fn write(machine: &Machine, body: &str) {
    while machine.group().propose(0, body.to_owned().into()).await.is_err() {
        machine.until(|status| status.phase == Phase::Serving).await;
    }
}

async fn holds(machine: &Machine, body: &str) -> bool {
    while machine.group().barrier().await.is_err() {
        machine.until(|status| status.phase == Phase::Serving).await;
    }
    machine.ledger.0.lock().entries.iter().any(|held| held == body.as_bytes())
}

#[tokio::test]
async fn a_group_grows_loses_its_leader_and_takes_it_back_empty() {
    let mut machines = grow(3).await;
    let large = "#".repeat(3 << 20);
    write(&machines[1], &large).await;
    for machine in &machines {
        assert!(holds(machine, "from before").await && holds(machine, &large).await);
        assert!(machine.group().now() >= Duration::from_secs(1000));
    }
    assert_eq!(machines[2].group().ask(1, "who am I: ".into()).await.unwrap(), Bytes::from("who am I: \0\x02"));
    let answer =
        machines[2].group().transfer(1, 0..1, Transfer { head: "head".into(), content: "content".into() }).await;
    assert_eq!(answer.unwrap(), Transfer { head: "content".into(), content: "head".into() });

    let before = machines[0].until(|status| status.leader.is_some() && status.failures_to_spare == 1).await;
    let (lost, other) = (usize::from(before.leader.unwrap()), usize::from(before.leader.unwrap() + 1) % 3);
    machines[lost].config.seat.peers = vec![machines[other].config.seat.address.clone()];
    machines[lost] = Machine::new(machines[lost].config.seat.clone(), machines[lost].config.connector.clone());
    assert_eq!(machines[other].serves_among(2).await.failures_to_spare, 0);
    write(&machines[other], "meanwhile").await;
    machines[lost].start();
    assert_eq!(machines[lost].serves_among(3).await.view.incarnation, before.view.incarnation);
    assert!(holds(&machines[lost], &large).await && holds(&machines[lost], "meanwhile").await);
}

#[tokio::test]
async fn a_reboot_waits_for_a_dead_member_until_it_is_replaced() {
    let mut machines = grow(3).await;
    write(&machines[2], "kept").await;
    machines[2].running = None;
    machines[1].running.take().unwrap().stop();
    _ = std::fs::remove_file(format!("/dev/shm/splitmesh-{:016x}-1", machines[1].config.seat.group));
    machines[1].start();
    machines[1].until(|status| status.phase == Phase::Polling { waiting_for: vec![2] }).await;
    assert_eq!(machines[1].operate(admin::list).await.unwrap().len(), 2);

    let seat =
        machines[1].operate(|seat, connector| admin::replace(seat, connector, 2, &free_address(), true)).await.unwrap();
    assert_eq!(seat.member, 3);
    let mut new = Machine::new(seat, machines[0].config.connector.clone());
    new.start();
    new.serves_among(3).await;
    assert!(holds(&new, "kept").await);
    machines[2].start();
    machines[2].until(|status| status.phase == Phase::Removed).await;
}

#[tokio::test]
async fn the_log_is_encrypted_and_a_restart_keeps_it() {
    let mut machine = grow(1).await.remove(0);
    let dir = machine.config.dir.clone();
    let files = || dir.read_dir().unwrap().map(|file| file.unwrap().path());
    write(&machine, "################").await;
    for bytes in files().filter_map(|path| std::fs::read(path).ok()) {
        assert!(!bytes.windows(16).any(|window| window == [b'#'; 16]));
    }

    let before = machine.serves_among(1).await.view;
    machine.running.take().unwrap().stop();
    assert!(found(&machine.config, Duration::ZERO).is_err());
    let mut wrong = machine.config.clone();
    wrong.disk_key[0] += 1;
    assert!(matches!(Group::start(wrong, machine.ledger.clone()), Err(Error::Disk(_))));
    machine.start();
    let after = machine.serves_among(1).await.view;
    assert!(after.number > before.number && after.incarnation != before.incarnation);
    assert_eq!(machine.ledger.0.lock().entries.len(), 2);
}

#[tokio::test]
async fn strangers_clones_and_bad_requests_are_refused() {
    let machine = grow(1).await.remove(0);
    let is_unheard = |result: Result<_, _>| matches!(result, Err(Error::NobodyAnswers(_)));
    assert!(is_unheard(machine.operate(|seat, _| admin::list(seat, &new_connector())).await));
    let distrust = |connector: &splitmesh_group::Connector| splitmesh_group::Connector {
        check_peer: Arc::new(|_| Err(std::io::ErrorKind::PermissionDenied.into())),
        ..connector.clone()
    };
    assert!(is_unheard(machine.operate(move |seat, connector| admin::list(seat, &distrust(connector))).await));
    let other_group = |seat: &splitmesh_group::Seat| splitmesh_group::Seat { group: 2, ..seat.clone() };
    assert!(is_unheard(machine.operate(move |seat, connector| admin::list(&other_group(seat), connector)).await));

    let refusals = machine.operate(|seat, connector| {
        let adds = [admin::add(seat, connector, "no port"), admin::add(seat, connector, &seat.address)]
            .map(Result::unwrap_err);
        adds.into_iter()
            .chain([0, 9].map(|member| admin::remove(seat, connector, member, false).unwrap_err()))
            .collect::<Vec<_>>()
    });
    let reasons = ["host:port", "already at", "only one", "no member 9"];
    for (refusal, reason) in refusals.await.iter().zip(reasons) {
        assert!(refusal.to_string().contains(reason), "{refusal}");
    }

    let mut clone = Machine::new(machine.config.seat.clone(), machine.config.connector.clone());
    clone.config.seat.listen = Some(free_address().parse().unwrap());
    found(&clone.config, Duration::ZERO).unwrap();
    clone.start();
    clone.until(|status| matches!(status.phase, Phase::Refused(_))).await;
    write(&machine, "undisturbed").await;
}
