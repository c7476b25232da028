#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    splitmesh_fuzz::rig::relay_script::play(script);
});
