//! Frames and bodies: whatever parses is written back to bytes that parse the same, and no tag is forged.
#![no_main]

use splitmesh_protocol::wire::{
    Address, Author, Body, Control, DispatchShare, Echo, Findings, Frame, Health, Note, Sealed, ShareFrame, StockFrame,
    Waybill,
};
use splitmesh_roster::{Identity, NetworkId, OfficeId};
use splitmesh_sharing::TagKey;
use std::sync::LazyLock;

static KEY: LazyLock<TagKey> = LazyLock::new(|| TagKey::derive(&[1; 32], b""));
static AUTHOR: LazyLock<Author> = LazyLock::new(|| Author {
    identity: Identity::from_seed([3; 32]),
    network: NetworkId(Default::default()),
    address: Address { from: OfficeId(0), to: OfficeId(1) },
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(frame) = Frame::parse(bytes) {
        let encoded = frame.encode();
        assert_eq!(Frame::parse(&encoded).unwrap().encode(), encoded);
    }
    let other_key = TagKey::derive(&[2; 32], bytes);
    match Body::parse(bytes) {
        Ok(Body::Shares(shares)) => {
            assert!(!shares.is_tagged_by(&other_key));
            if let Ok(manifest) = shares.manifest() {
                assert!(
                    manifest.seqs.is_sorted_by(|a, b| a < b) && manifest.seqs.len() == manifest.train.shapes().len()
                );
                let body = ShareFrame::seal(&manifest.encode(), shares.index, shares.stripe, shares.data, &KEY);
                let Ok(Body::Shares(again)) = Body::parse(&body) else { panic!("the body changed its kind") };
                assert!(again.is_tagged_by(&KEY));
                assert_eq!((again.index, again.stripe, again.data), (shares.index, shares.stripe, shares.data));
                assert_eq!(again.manifest(), Ok(manifest));
            }
        }
        Ok(Body::Stock(stock)) => {
            assert!(!stock.is_tagged_by(&other_key));
            let body = StockFrame::seal(&stock.header, stock.data, &KEY);
            let Ok(Body::Stock(again)) = Body::parse(&body) else { panic!("the body changed its kind") };
            assert!(again.is_tagged_by(&KEY));
            assert_eq!((again.header, again.data), (stock.header, stock.data));
        }
        Ok(Body::Control(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Health(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Waybill(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Echo(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Findings(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Dispatch(sealed)) => assert!(sealed.open(&other_key).is_none()),
        Ok(Body::Seek | Body::Absent | Body::OtherVersion | Body::Serving(_) | Body::Unknown) | Err(_) => {}
    }

    // The same bytes as the plain text of a control frame, as a stolen office could seal them.
    let mut body = [&[1], bytes].concat();
    KEY.seal(&[1], &mut body, 1);
    if let Some(control) = open(&body) {
        assert_eq!(open(&control.seal(&KEY, &AUTHOR)), Some(control));
    }
    for kind in [Waybill::KIND, Echo::KIND, Findings::KIND, Health::KIND, DispatchShare::KIND] {
        let mut body = [&[kind], bytes].concat();
        KEY.seal(&[kind], &mut body, 1);
        if let Some(resealed) = reseal(&body) {
            assert_eq!(reseal(&resealed), Some(resealed));
        }
    }
});

fn reseal(body: &[u8]) -> Option<Vec<u8>> {
    fn again<T: Note>(sealed: Sealed<T>) -> Option<Vec<u8>> {
        Some(sealed.open(&KEY).expect("it is well tagged").ok()?.seal(&KEY))
    }
    match Body::parse(body) {
        Ok(Body::Waybill(sealed)) => again(sealed),
        Ok(Body::Echo(sealed)) => again(sealed),
        Ok(Body::Findings(sealed)) => again(sealed),
        Ok(Body::Health(sealed)) => again(sealed),
        Ok(Body::Dispatch(sealed)) => again(sealed),
        _ => panic!("not a note"),
    }
}

fn open(body: &[u8]) -> Option<Control> {
    let Ok(Body::Control(sealed)) = Body::parse(body) else { panic!("not a control frame") };
    sealed.open(&KEY).expect("it is well tagged").ok()
}
