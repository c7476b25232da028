//! Any text is read as a session's credential or refused, and what the office signs names the same owner.
#![no_main]

use splitmesh_api::claim_in_credential;

libfuzzer_sys::fuzz_target!(|text: &str| {
    for text in [text, &format!("page~{text}"), &format!("page~1~2~3~{text}")] {
        let Some(claim) = claim_in_credential(text) else { continue };
        assert_eq!(claim.rsplit('~').next(), text.rsplit('~').next());
        assert_eq!(claim_in_credential(&claim), Some(claim));
    }
});
