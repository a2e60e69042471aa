//! See [`hmesh_proto::fuzzing::run_mesh`].

#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| hmesh_proto::fuzzing::run_mesh(data));
