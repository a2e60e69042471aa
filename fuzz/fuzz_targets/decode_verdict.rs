//! See [`hmesh_proto::fuzzing::decode_verdict`].

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| hmesh_proto::fuzzing::decode_verdict(data));
