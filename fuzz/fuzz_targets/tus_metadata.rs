//! Any `Upload-Metadata` is read or refused, and no value changes on its way through.
#![no_main]

use base64::prelude::{BASE64_STANDARD, Engine};
use splitmesh_api::subject_in_metadata;

libfuzzer_sys::fuzz_target!(|text: &str| {
    subject_in_metadata(text);
    let encoded = BASE64_STANDARD.encode(text);
    for name in ["deadline_s", "priority"] {
        subject_in_metadata(&format!("{name} {encoded}"));
    }
    assert_eq!(subject_in_metadata(&format!("subject {encoded},to {encoded}")), Some(Some(text.to_owned())));
});
