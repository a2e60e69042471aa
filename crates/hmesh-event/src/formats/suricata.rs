//! Suricata's EVE JSON.

use crate::record::Record;

/// Maps a JSON record if it is Suricata's.
pub(super) fn map_record(record: &mut Record<'_>) -> Option<()> {
    let event_type = record.get("event_type");
    if event_type.is_empty() || record.get("timestamp").is_empty() {
        return None;
    }
    super::shipper_time::set_vendor_time(record.get("timestamp"), record);
    let is_dns_response =
        event_type == "dns" && matches!(record.get("dns.type"), "answer" | "response");
    // Depending on the version, a response has the packet's direction or the flow's.
    let is_reversed = is_dns_response
        && record.get("src_port") == "53"
        && (record.get("dest_port") != "53" || record.get("dns.type") == "response");
    record.copy_connection(if is_reversed {
        ["proto", "dest_ip", "dest_port", "src_ip", "src_port"]
    } else {
        ["proto", "src_ip", "src_port", "dest_ip", "dest_port"]
    });
    match event_type {
        "dns" => {
            let name = record.get_any(&["dns.rrname", "dns.queries.rrname"]);
            record.add_dns_question(
                !is_dns_response,
                name,
                record.get_any(&["dns.rrtype", "dns.queries.rrtype"]),
            );
            if is_dns_response {
                record.copy_fields(&[("dns.rcode", "dns.response_code")]);
            }
        }
        "http" => {
            record.add_http_request(
                record.get("http.http_method"),
                record.get("http.url"),
                record.get("http.status"),
            );
            record.copy_fields(&[
                ("http.hostname", "url.domain"),
                ("http.http_user_agent", "user_agent.original"),
                ("http.http_refer", "http.request.referrer"),
            ]);
        }
        "flow" => {
            record.add_flow();
            record.copy_fields(&[
                ("app_proto", "network.protocol"),
                ("flow.bytes_toserver", "source.bytes"),
                ("flow.bytes_toclient", "destination.bytes"),
            ]);
            // 0x14 is RST and ACK: the server's only answer was a refusal.
            record.add_outcome(
                record.get("flow.pkts_toclient") != "0" && record.get("tcp.tcp_flags_tc") != "14",
            );
        }
        "alert" => {
            record.add_text("event.category", "intrusion_detection");
            record.copy_fields(&[
                ("alert.signature", "rule.name"),
                ("alert.signature_id", "rule.id"),
                ("alert.category", "rule.category"),
                ("alert.severity", "event.severity"),
            ]);
        }
        _ => {}
    }
    record.copy_fields(&[("host", "host.name")]);
    record.add_text("event.dataset", record.join_name("suricata", event_type));
    Some(())
}
