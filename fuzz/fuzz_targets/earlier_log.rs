//! Entries of the log that members of 0.4 and 0.5 shared. A fuller outbox may refuse one, but never changes it.
#![no_main]

use splitmesh_node::member::translator;
use splitmesh_store::group_log::Fullness;

libfuzzer_sys::fuzz_target!(|input: ([u16; 3], &[u8])| {
    let ([messages, bytes, queues], raw) = (input.0.map(u64::from), input.1);
    // A manifest with no blobs, a time, and limits that leave room.
    let head = postcard::to_stdvec(&([0_u8; 5], 1_u8, [0_u8; 3], [1_u64 << 16; 4])).unwrap();
    let stop = [&head[..], &[6, 0, 1, 5, 0]].concat();
    assert!(translator(None)(&stop).is_some(), "the head is no longer an entry's");
    for entry in [raw, &[&head, raw].concat()] {
        let in_empty_outbox = translator(Some(Fullness::default()))(entry);
        for mut translate in [Some(Fullness { messages, bytes, queues }), None].map(translator) {
            let [first, again] = [translate(entry), translate(entry)];
            assert!(first.is_none() || first == in_empty_outbox);
            assert!(again.is_none() || again == first);
        }
    }
});
