#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    splitmesh_fuzz::rig::office_script::play(script);
});
