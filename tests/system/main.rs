//! Tests of the `hmesh` binary, on real processes, sockets and disks.

mod backtest;
mod cluster_commands;
mod console;
mod control;
mod corpus_replay;
mod default_rules;
mod detection;
mod disk_budget;
mod documentation;
mod durability;
mod enrolment;
mod entities;
mod harness;
mod load;
mod network_partitions;
mod networks;
mod node;
mod parsers;
mod role_failures;
mod rule_changes;
mod rules_commands;
mod scanner;
mod selectors;
mod stored_data;
mod storm;
mod upgrade;
