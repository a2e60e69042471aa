//! Compares the congestion controllers on emulated satellite links, in virtual time.
//!
//! `cargo run --release -p hmesh-net --example compare_controllers` prints a Markdown table with the
//! range of each figure over five seeds.

#[path = "../tests/transport/uplink_scenario.rs"]
mod uplink_scenario;
#[path = "../tests/transport/virtual_network.rs"]
mod virtual_network;

use std::num::NonZeroU32;

use hmesh_net::{CongestionControl, NetworkConfig};
use uplink_scenario::{UplinkResult, UplinkScenario};

const SEEDS: std::ops::Range<u16> = 10..15;

fn print_row(link_name: &str, sender_name: &str, scenario: &UplinkScenario, config: NetworkConfig) {
    let scenario = UplinkScenario {
        config,
        ..scenario.clone()
    };
    let results: Vec<_> = SEEDS.map(|seed| scenario.run_with_seed(seed)).collect();
    let format_range = |precision: usize, get_value: &dyn Fn(&UplinkResult) -> f64| {
        let minimum = results.iter().map(get_value).fold(f64::INFINITY, f64::min);
        let maximum = results.iter().map(get_value).fold(0.0, f64::max);
        format!("{minimum:.precision$}–{maximum:.precision$}")
    };
    println!(
        "| {link_name} | {sender_name} | {} | {} | {} | {} |",
        format_range(0, &|result| result.goodput_percent),
        [0, 1, 2]
            .map(|index| format_range(0, &|result| result.live_delay_ms[index] as f64))
            .join(" | "),
        format_range(0, &|result| result.uplink_kbit_s),
        format_range(1, &|result| result.downlink_kbit_s),
    );
}

fn print_variant(link_name: &str, kbit_s: u32, modify: impl FnOnce(&mut UplinkScenario)) {
    let mut scenario = UplinkScenario::new(kbit_s);
    modify(&mut scenario);
    print_row(
        &format!("{kbit_s}, {link_name}"),
        "Paced",
        &scenario,
        scenario.config.clone(),
    );
}

fn main() {
    println!(
        "| link, kbit/s | sender | goodput % | live p50 ms | p99 ms | max ms | up kbit/s | down kbit/s |"
    );
    println!("{}|", "| --- ".repeat(8));
    for kbit_s in [512, 64] {
        let (link_name, scenario) = (kbit_s.to_string(), UplinkScenario::new(kbit_s));
        for control in [
            CongestionControl::NewReno,
            CongestionControl::Cubic,
            CongestionControl::Bbr,
            CongestionControl::Paced,
        ] {
            let config = NetworkConfig {
                satellite_congestion_control: control,
                ..NetworkConfig::default()
            };
            print_row(&link_name, &format!("{control:?}"), &scenario, config);
        }
        let config = NetworkConfig {
            max_wan_kbit_s: NonZeroU32::new(kbit_s * 95 / 100),
            ..NetworkConfig::default()
        };
        print_row(&link_name, "Paced, capped at 95%", &scenario, config);
    }
    for kbit_s in [512, 64] {
        print_variant("no backlog", kbit_s, |scenario| {
            scenario.has_backlog = false
        });
        print_variant("no backlog, duplicates", kbit_s, |scenario| {
            scenario.has_backlog = false;
            scenario.config.duplicate_live_packets = true;
        });
        print_variant("first 30 s", kbit_s, |scenario| {
            scenario.duration_ms = 30_000
        });
        print_variant("cut for 8 s in 30", kbit_s, |scenario| {
            scenario.outage_ms = 8000
        });
        print_variant("no loss, beside a CUBIC upload", kbit_s, |scenario| {
            scenario.link.loss_percent = 0.0;
            scenario.has_competitor = true;
        });
        print_variant("5% loss", kbit_s, |scenario| {
            scenario.link.loss_percent = 5.0
        });
        print_variant("100 ms jitter each way", kbit_s, |scenario| {
            scenario.jitter_ms = 100
        });
        print_variant("half taken at times", kbit_s, |scenario| {
            scenario.cross_kbit_s = u64::from(kbit_s) / 2
        });
    }
    print_variant("700 ms", 32, |_| {});
    print_variant("700 ms", 4000, |_| {});
    print_variant("60 ms", 10_000, |scenario| {
        scenario.link.rtt_ms = 60;
        scenario.duration_ms = 60_000;
    });
}
