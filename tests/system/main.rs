//! Tests of the `hmesh` binary, on real processes, sockets and disks.

mod cluster_commands;
mod console;
mod control;
mod corpus_replay;
mod default_rules;
mod detection;
mod durability;
mod enrolment;
mod harness;
mod load;
mod network_partitions;
mod node;
mod role_failures;
mod rules_commands;
mod stored_data;
