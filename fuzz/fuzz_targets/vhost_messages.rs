#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| blockpool_fuzz::vhost_messages(input));
