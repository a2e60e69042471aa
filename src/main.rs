//! The `hmesh` command line.

// Its `println!` and `eprintln!` replace those of `std`, which panic on a closed pipe.
#[macro_use]
extern crate anstream;

mod commands;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: hmesh_runtime::Allocator = hmesh_runtime::Allocator;

/// A peer-to-peer mesh in which log collectors detect multi-host attacks together.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> std::process::ExitCode {
    match Arguments::parse().command.run() {
        Ok(()) => std::process::ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            std::process::ExitCode::FAILURE
        }
    }
}
