//! Any text as settings from headquarters, and any bytes as the sheets that an observer offers.
#![no_main]

use splitmesh_node::central::{Sheets, Values};
use splitmesh_node::settings::OfficeSettings;
use splitmesh_roster::founding::{Blueprint, Founded, Keys};
use std::sync::LazyLock;

static NETWORK: LazyLock<Founded> =
    LazyLock::new(|| Founded::new(&Blueprint::uniform(2, 0, 1), Keys::Seeded(1)).unwrap());

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(values) = str::from_utf8(bytes).ok().and_then(|text| Values::parse(text).ok()) {
        check(&values);
    }
    if let Ok(sheets) = serde_json::from_slice::<Sheets>(bytes) {
        assert_eq!(serde_json::from_slice::<Sheets>(&serde_json::to_vec(&sheets).unwrap()).unwrap(), sheets);
        assert_eq!(Sheets::default().with_signed(&sheets, &NETWORK.roster).is_ok(), sheets.is_empty());
    }
});

fn check(values: &Values) {
    // Written out, it may be past the limit on length.
    assert!(Values::parse(&values.to_toml()).map_or(values.to_toml().len() > 16 << 10, |again| again == *values));
    values.shown();
    let local = OfficeSettings {
        tls_certificate: Some("api.pem".into()),
        tls_key: Some("api.key".into()),
        proxy_ca: Some("own.pem".into()),
        mailbox: Some("Hub".into()),
        monthly_budget_mb: Some(5000),
        monthly_reserve_mb: Some(4000),
        ..OfficeSettings::default().with_api_at(([127, 0, 0, 1], 7480).into())
    };
    let new = values.over(&local).unwrap();
    let own = |it: &OfficeSettings| {
        let files = (it.tls_certificate.clone(), it.tls_key.clone());
        (it.api, files, it.mailbox.clone(), it.spares_give_way, it.keep_local.clone())
    };
    assert_eq!(own(&new), own(&local));
    assert!(new.proxy_ca.is_none() || new.proxy_ca == local.proxy_ca);
}
