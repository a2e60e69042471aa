//! The generated lines and labels, and the random choices that all generators share.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::path::{Path, PathBuf};

use rand::distr::uniform::SampleUniform;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::detection::fleet::{EDGE_SERVERS, Host, OWN_SCANNERS, PORTS, Site, format_topology};

pub const MINUTE_S: i64 = 60;
pub const HOUR_S: i64 = 3600;
pub const DAY_S: i64 = 86_400;
pub const HEX_DIGITS: &[u8] = b"0123456789abcdef";
/// 2026-06-01T00:00:00Z. The seed delays the start, so that window boundaries vary.
const EARLIEST_START_S: i64 = 1_780_272_000;

/// One intruder, or one source of noise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Label {
    /// The intruder's class, or the cause of the noise.
    pub class: &'static str,
    /// The addresses, networks, accounts and domains that identify it.
    pub values: Vec<String>,
    /// The only site in which it acts, if there is one.
    pub site: Option<String>,
    /// For an intruder, the Unix times at which an alert counts as its detection.
    pub attack_period_s: Option<Range<i64>>,
}

/// The logs of every collector, with their labels.
pub struct Dataset {
    pub(crate) random: ChaCha8Rng,
    pub(crate) period_s: Range<i64>,
    pub(crate) day_count: usize,
    pub(crate) lines: BTreeMap<Host, Vec<(i64, String)>>,
    pub(crate) labels: Vec<Label>,
}

impl Dataset {
    pub(crate) fn new(seed: u64, day_count: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let start_s = EARLIEST_START_S + random.random_range(0..28) * DAY_S;
        Self {
            random,
            period_s: start_s..start_s + i64::from(day_count) * DAY_S,
            day_count: day_count as usize,
            lines: BTreeMap::new(),
            labels: Vec::new(),
        }
    }

    /// Returns the addresses of the operator's own scanners, one a line.
    pub fn format_scanner_list(&self) -> String {
        OWN_SCANNERS
            .map(|address| format!("{}\n", IpAddr::from(address)))
            .concat()
    }

    /// Writes `topology.toml`, `labels.json` and one log for each collector. Returns the logs' paths.
    pub fn write_files(&mut self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        fs::create_dir_all(directory)?;
        fs::write(directory.join("topology.toml"), format_topology())?;
        fs::write(
            directory.join("labels.json"),
            serde_json::to_vec(&self.labels)?,
        )?;
        let mut paths = Vec::new();
        for (host, lines) in &mut self.lines {
            let path = directory.join(host.get_collector_name() + ".log");
            let mut file = BufWriter::new(File::create(&path)?);
            lines.sort_by_key(|(time_s, _)| *time_s);
            lines
                .iter()
                .try_for_each(|(_, line)| writeln!(file, "{line}"))?;
            file.flush()?;
            paths.push(path);
        }
        Ok(paths)
    }

    /// Attributes alerts about `address`, its network and `names` to `cause`.
    pub(crate) fn label_noise(
        &mut self,
        cause: &'static str,
        site: Option<Site>,
        address: IpAddr,
        names: &[&str],
    ) {
        let mut values = vec![address.to_string(), format_network(address)];
        values.extend(names.iter().map(|name| name.to_string()));
        self.labels.push(Label {
            class: cause,
            values,
            site: site.map(Site::get_name),
            attack_period_s: None,
        });
    }

    pub(crate) fn sample_range<T: SampleUniform + PartialOrd>(&mut self, range: Range<T>) -> T {
        self.random.random_range(range)
    }

    /// Samples a number whose logarithm is uniform.
    pub(crate) fn sample_log_uniform(&mut self, range: Range<i64>) -> i64 {
        self.sample_range((range.start as f64).ln()..(range.end as f64).ln())
            .exp()
            .round() as i64
    }

    pub(crate) fn sample_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub(crate) fn sample_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.sample_range(0..items.len())]
    }

    /// Samples a part of the dataset's period, of at most three quarters of its length.
    pub(crate) fn sample_period(&mut self, duration_s: Range<i64>) -> Range<i64> {
        let Range { start, end } = self.period_s;
        let duration_s = self
            .sample_log_uniform(duration_s)
            .min((end - start) * 3 / 4);
        let start_s = self.sample_range(start..end - duration_s);
        start_s..start_s + duration_s
    }

    /// Samples a count from `counts`, and then that many times in ascending order.
    pub(crate) fn sample_times(&mut self, period_s: &Range<i64>, counts: Range<i64>) -> Vec<i64> {
        let count = self.sample_log_uniform(counts);
        let mut times: Vec<_> = (0..count)
            .map(|_| self.sample_range(period_s.clone()))
            .collect();
        times.sort_unstable();
        times
    }

    /// Samples a period and then the times of its events.
    pub(crate) fn sample_burst(&mut self, duration_s: Range<i64>, counts: Range<i64>) -> Vec<i64> {
        let period_s = self.sample_period(duration_s);
        self.sample_times(&period_s, counts)
    }

    pub(crate) fn sample_host(&mut self, site: Site, roles: Range<usize>) -> Host {
        site.get_host(self.sample_range(roles))
    }

    pub(crate) fn sample_exposed_host(&mut self) -> Host {
        let site = Site(self.sample_range(PORTS));
        self.sample_host(site, EDGE_SERVERS)
    }

    /// Samples an employee's workstation and account.
    pub(crate) fn sample_employee(&mut self, site: Site) -> (IpAddr, String) {
        let employee = self.sample_range(0..site.count_employees());
        (site.get_workstation(employee), site.get_account(employee))
    }

    pub(crate) fn sample_public_address(&mut self) -> IpAddr {
        let first_octet =
            self.sample_item(&[5, 23, 31, 45, 61, 77, 89, 103, 118, 141, 162, 185, 193, 212]);
        [
            first_octet,
            self.random.random(),
            self.random.random(),
            self.sample_range(1..255),
        ]
        .into()
    }

    /// Samples an address in the /24 or /64 of `address`.
    pub(crate) fn sample_neighbour(&mut self, address: IpAddr) -> IpAddr {
        match address {
            IpAddr::V4(address) => {
                Ipv4Addr::from(address.to_bits() & !0xff | self.sample_range(1..255)).into()
            }
            IpAddr::V6(address) => {
                Ipv6Addr::from(address.to_bits() ^ u128::from(self.random.random::<u64>())).into()
            }
        }
    }

    pub(crate) fn sample_dns_label(&mut self, lengths: Range<usize>) -> String {
        self.sample_text(b"abcdefghijklmnopqrstuvwxyz234567", lengths)
    }

    pub(crate) fn sample_text(&mut self, alphabet: &[u8], lengths: Range<usize>) -> String {
        let length = self.sample_range(lengths);
        (0..length)
            .map(|_| char::from(self.sample_item(alphabet)))
            .collect()
    }
}

/// Returns the /24 or /64 of `address`.
pub fn format_network(address: IpAddr) -> String {
    match address {
        IpAddr::V4(address) => format!("{}/24", Ipv4Addr::from(address.to_bits() >> 8 << 8)),
        IpAddr::V6(address) => format!("{}/64", Ipv6Addr::from(address.to_bits() >> 64 << 64)),
    }
}
