#![no_main]
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| epochal_fuzz::imports::feed(bytes));
