//! DNS tunnels, which vary in their encoding and in the devices that log them.

use std::ops::Range;

use crate::detection::dataset::{Dataset, HEX_DIGITS};
use crate::detection::fleet::*;
use crate::detection::intruders::{Identity, sample_insider};
use crate::detection::lines::FirewallAction;

const BASE64_DIGITS: &[u8] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";

type Encoder = fn(&mut Dataset) -> String;

/// The record types and the subdomain of each encoding.
const ENCODINGS: [(&[&str], Encoder); 7] = [
    // iodine with Base32, and with Base128.
    (&["NULL", "TXT", "SRV", "A"], |dataset| {
        dataset.sample_dns_label(36..63)
    }),
    (&["NULL", "TYPE65399", "CNAME"], |dataset| {
        let sample_part = |_| {
            format!(
                "{}\\{}",
                dataset.sample_dns_label(0..4),
                dataset.sample_range(188..254)
            )
        };
        (0..14).map(sample_part).collect()
    }),
    // dnscat2, whose shortest packet is a poll.
    (&["TXT", "MX", "CNAME"], |dataset| {
        dataset.sample_text(HEX_DIGITS, 18..61)
    }),
    // dns2tcp.
    (&["TXT", "KEY"], |dataset| {
        dataset.sample_text(BASE64_DIGITS, 10..63)
    }),
    // One cipher block a query.
    (&["A", "AAAA", "TXT"], |dataset| {
        dataset.sample_text(HEX_DIGITS, 32..33)
    }),
    // Implants that avoid long labels.
    (&["A", "AAAA"], |dataset| {
        dataset.sample_text(HEX_DIGITS, 8..17)
    }),
    (&["A"], |dataset| {
        [(); 4].map(|()| dataset.sample_dns_label(8..19)).join(".")
    }),
];

/// Adds a tunnel that one resolver and one other device log.
pub fn add_dns_tunnel(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let second_sources = [
        SecondSource::AlternateResolver,
        SecondSource::UpstreamResolver,
        SecondSource::Firewall,
    ];
    add_tunnel(dataset, period_s, &second_sources)
}

pub fn add_dns_tunnel_through_one_resolver(
    dataset: &mut Dataset,
    period_s: &Range<i64>,
) -> Identity {
    add_tunnel(dataset, period_s, &[SecondSource::None])
}

fn add_tunnel(
    dataset: &mut Dataset,
    period_s: &Range<i64>,
    second_sources: &[SecondSource],
) -> Identity {
    let (site, source, _) = sample_insider(dataset, SITES);
    let domain = dataset.sample_dns_label(6..12) + dataset.sample_item(&[".com", ".net", ".xyz"]);
    let (record_types, encode_data) = dataset.sample_item(&ENCODINGS);
    let record_type = dataset.sample_item(record_types);
    let second_source = dataset.sample_item(second_sources);
    if second_source == SecondSource::Firewall {
        let server = dataset.sample_public_address();
        dataset.log_connection(
            period_s.start,
            site,
            source,
            (server, 53),
            FirewallAction::Deny,
        );
    }
    let other_site = Site((site.0 + 1) % PORTS.end);
    for time_s in dataset.sample_times(period_s, 20..3000) {
        let name = format!("{}.t.{domain}", encode_data(dataset));
        let resolver_site = match second_source {
            SecondSource::AlternateResolver => dataset.sample_item(&[site, other_site]),
            _ => site,
        };
        dataset.log_dns_query(time_s, resolver_site, source, &name, record_type, true);
        if second_source == SecondSource::UpstreamResolver {
            let forwarder = site.get_host(RESOLVER).get_address();
            dataset.log_dns_query(time_s, other_site, forwarder, &name, record_type, true);
        }
    }
    (vec![source.to_string(), domain], Some(site))
}

#[derive(Clone, Copy, PartialEq)]
enum SecondSource {
    None,
    /// The client also asks the resolver of a port.
    AlternateResolver,
    /// The site's resolver forwards to that of a port.
    UpstreamResolver,
    /// The client first tries to reach its server directly.
    Firewall,
}
