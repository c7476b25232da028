use super::*;
use anyhow::Result;

/// Offices `a`, `b`, `c` and its mailbox `hq` (3 members in 2 zones), and relays `r0` and up, dealt over operators `op0` to `op11`.
pub fn parse(relays: usize, traffic: &str, faults: &str) -> Result<Workload> {
    let dir = tempfile::tempdir()?;
    let relays: String = (0..relays).map(|i| format!("r{i},op{},north,100\n", i % 12)).collect();
    let offices = "a,north,10,80,20,,,,,,,\nb,south,0.256,8,300,,,,,,,\nc,south,5,5,5,op0 op1,1,hq,,,,\n\
        hq,north,1,1,1,,3,,1,2,10,500\n";
    for (name, header, rows) in [
        ("regions", &read::REGIONS[..], "north,north,4\nnorth,south,50\nsouth,south,4\n"),
        ("relays", &read::RELAYS, &relays),
        ("offices", &[&read::OFFICES[..], &read::OFFICE_EXTRAS].concat(), offices),
        ("traffic", &read::TRAFFIC, traffic),
        ("faults", &read::FAULTS, faults),
    ] {
        std::fs::write(dir.path().join(format!("{name}.csv")), format!("{}\n{rows}", header.join(",")))?;
    }
    Workload::read(dir.path())
}

#[test]
fn every_action_survives_writing_and_reading() {
    let faults = "0,drop,r0,0.5\n0,alter,r1,\n0,hold,r2,200\n0,replay,r3,\n0,forge,r4,\n0,misroute,r5,\n1,honest,r0,\n\
        2,leave,r6,\n3,join,new,op6 south 200\n4,kill,op1,\n5,start,op1,\n6,pause,a,\n7,resume,a,\n8,cut,new,\n\
        9,heal,new,\n10,snapshot,b,\n11,restore,b,\n12,wipe,c,\n13,skew,a,-46800000\n\
        14,early-pong,r0,\n14,drop-control,r0,0.5\n14,stall,r0,\n14,pick,r0,a c\n15,kill,a,clean\n\
        16,kill,hq#2,clean\n17,snapshot,hq,\n18,restore,hq#3,\n19,skew,hq#1,5\n";
    let mut workload = parse(24, "0,a,b,4096\n1.5,b,c,0\n", faults).unwrap();
    workload.channels = vec!["security, urgent".into()];
    (workload.traffic[1].channel, workload.traffic[1].priority) = (Some(0), Priority::Bulk);
    workload.relays[2].claims = Claims { site: Some("nowhere".into()), mbit_s: Some(1e5) };
    workload.operators[3].owner = 4;
    assert_eq!(workload.faults.len(), 28);
    let dir = tempfile::tempdir().unwrap();
    workload.write(dir.path()).unwrap();
    assert_eq!(Workload::read(dir.path()).unwrap(), workload);
}

#[test]
fn a_fault_on_a_zone_strikes_each_of_its_members() {
    let faults = |rows| parse(12, "", rows).unwrap().faults;
    assert_eq!(faults("1,cut,hq@1,\n2,wipe,hq@2,\n"), faults("1,cut,hq#1,\n1,cut,hq#2,\n2,wipe,hq#3,\n"));
}

#[test]
fn a_joining_relay_takes_a_vacated_slot_before_a_new_one() {
    let workload = parse(24, "", "1,leave,r13,\n2,join,x,op1 north 1\n3,join,y,op1 north 1\n").unwrap();
    let slots: Vec<_> = workload.relays[24..].iter().map(|relay| relay.slot).collect();
    assert_eq!(slots, [workload.relays[13].slot, 2]);
}

#[test]
fn what_cannot_be_played_is_refused_with_its_line() {
    for (traffic, faults, expected) in [
        ("0,a,nobody,1\n", "", "traffic.csv, line 2: no office is named \"nobody\""),
        ("5,a,b,1\n4,a,b,1\n", "", "line 3: rows must be sorted"),
        ("0,a,b,-1\n", "", "bytes is \"-1\""),
        ("NaN,a,b,1\n", "", "must be 0 or more"),
        ("", "0,explode,r0,\n", "there is no action \"explode\""),
        ("", "0,drop,a,\n", "no relay is named \"a\""),
        ("", "0,drop,r0,2\n", "at most 1"),
        ("", "0,kill,r0,now\n", "takes no arg"),
        ("", "0,restore,a,\n", "no earlier snapshot"),
        ("", "0,snapshot,hq#1,\n1,restore,hq,\n", "no earlier snapshot"),
        ("", "0,kill,hq#4,\n", "hq has no member 4"),
        ("", "0,kill,hq@3,\n", "hq has no zone 3"),
        ("", "0,wipe,hq,\n", "wipe one at a time"),
        ("", "0,join,r0,op0 north 1\n", "used twice"),
        ("", "0,join,x,op0 mars 1\n", "no region \"mars\""),
    ] {
        let error = format!("{:#}", parse(12, traffic, faults).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}
