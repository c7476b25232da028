//! What a stolen office or observer can say in support's words: questions, answers, reports and shares.
#![no_main]

use splitmesh_api::{read_reply, read_request};
use splitmesh_protocol::wire::{Backlog, DispatchShare, Health, Note, Waits};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let numbered = |json: &[u8]| [&[0; 8], json].concat();
    if let Some(question) = read_request(bytes) {
        assert_eq!(read_request(&numbered(&serde_json::to_vec(&question).unwrap())), Some(question));
    }
    if let Some(answer) = read_reply(bytes) {
        let again = read_reply(&numbered(&serde_json::to_vec(&answer).unwrap())).unwrap();
        assert_eq!(std::mem::discriminant(&again), std::mem::discriminant(&answer));
    }
    if let Some(health) = minicbor::decode::<Health>(bytes).ok().filter(Note::is_within_limits) {
        check(&health);
    }
    if let Some(share) = minicbor::decode::<DispatchShare>(bytes).ok().filter(Note::is_within_limits) {
        let shape = share.shape();
        let shares = Vec::from_iter((0..shape.needed() as u16).map(|index| (index, &share.data[..])));
        // An office gathers no more than this.
        if shares.len() * share.data.len() <= 1 << 20 {
            let _ = splitmesh_sharing::join(&shape, &shares);
        }
    }
});

fn check(health: &Health) {
    // An observer keeps it as JSON.
    assert_eq!(&serde_json::from_slice::<Health>(&serde_json::to_vec(health).unwrap()).unwrap(), health);
    health.takes_dispatches();
    if let Some(waits) = &health.waits {
        for waits in [waits, &Waits::merged([waits, waits])] {
            assert!(waits.percentile_ms(50) <= waits.percentile_ms(99));
            assert_eq!(waits.percentile_ms(99).is_some(), waits.count() > 0);
        }
    }
    let summary = Backlog::summary(health.backlogs.clone().unwrap_or_default());
    assert!(summary.iter().all(|backlog| !backlog.reason().is_empty()));
}
