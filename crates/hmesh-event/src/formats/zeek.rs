//! Zeek logs, as tab-separated values and as JSON.

use crate::{
    ValueKind,
    record::Record,
    text::{skip_prefix, split_digits, split_first},
};

/// The header of a tab-separated log.
#[derive(Default)]
pub(crate) struct Schema {
    path: String,
    names: Vec<String>,
    types: Vec<String>,
}

impl Schema {
    /// Applies `line` if it is a header line, and returns whether it is one.
    pub fn apply_header(&mut self, line: &str) -> bool {
        let mut words = line.split_ascii_whitespace();
        match words.next() {
            Some("#separator") => *self = Self::default(),
            Some("#path") => self.path = words.collect(),
            Some("#fields") => self.names = words.map(str::to_owned).collect(),
            Some("#types") => self.types = words.map(str::to_owned).collect(),
            Some("#set_separator" | "#empty_field" | "#unset_field" | "#open" | "#close") => {}
            _ => return false,
        }
        true
    }

    /// Parses `line` if it has a column for each name of the header.
    #[inline]
    pub fn parse_row<'a>(&'a self, line: &'a str, record: &mut Record<'a>) -> Option<()> {
        if self.names.len() < 2
            || memchr::memchr_iter(b'\t', line.as_bytes()).count() + 1 != self.names.len()
        {
            return None;
        }
        let mut rest = line;
        for (index, name) in self.names.iter().enumerate() {
            let value;
            (value, rest) = split_first(rest, "\t").unwrap_or((rest, ""));
            match self.types.get(index).map_or("", String::as_str) {
                _ if matches!(value, "-" | "(empty)") => {}
                "bool" => record.add_field(
                    name,
                    if value == "T" { "true" } else { "false" },
                    ValueKind::Boolean,
                ),
                "count" | "int" | "port" | "double" | "interval" | "time" => {
                    record.add_field(name, value, ValueKind::Number)
                }
                container if container.ends_with(']') => value
                    .split(',')
                    .for_each(|item| record.add_text(name, item)),
                _ => record.add_text(name, value),
            }
        }
        map_record(&self.path, record);
        Some(())
    }
}

/// Returns whether `line` starts as a Zeek row does: Unix time in microsecond precision, and a tab.
#[inline]
pub(crate) fn is_row(line: &str) -> bool {
    line.as_bytes().get(17) == Some(&b'\t') && split_digits(line).0.len() == 10
}

/// Maps a JSON record if it is Zeek's.
pub(super) fn map_json_record(record: &mut Record<'_>) -> Option<()> {
    if record.get("ts").is_empty() || record.get_any(&["id.orig_h", "_path"]).is_empty() {
        return None;
    }
    map_record(skip_prefix(record.get("_path"), "zeek."), record);
    Some(())
}

/// Zeek's own JSON writer omits the log's name, so a field that only one log has identifies it.
fn infer_path(record: &Record<'_>) -> &'static str {
    let path = record.fields.iter().find_map(|field| match field.name {
        "conn_state" => Some("conn"),
        "trans_id" | "qtype_name" | "query" => Some("dns"),
        "auth_attempts" | "auth_success" => Some("ssh"),
        "client" if field.value.starts_with("SSH-") => Some("ssh"),
        "uri" => Some("http"),
        _ => None,
    });
    path.unwrap_or("log")
}

fn map_record(path: &str, record: &mut Record<'_>) {
    let path = if path.is_empty() {
        infer_path(record)
    } else {
        path
    };
    record.set_time(record.get("ts"));
    record.copy_connection(["proto", "id.orig_h", "id.orig_p", "id.resp_h", "id.resp_p"]);
    match path {
        "conn" => {
            record.add_flow();
            record.copy_fields(&[
                ("service", "network.protocol"),
                ("orig_bytes", "source.bytes"),
                ("resp_bytes", "destination.bytes"),
            ]);
            match record.get("conn_state") {
                "S0" | "REJ" | "RSTOS0" | "SH" => record.add_outcome(false),
                "S1" | "S2" | "S3" | "SF" | "RSTO" | "RSTR" => record.add_outcome(true),
                _ => {}
            }
        }
        "dns" => {
            record.add_dns_question(true, record.get("query"), record.get("qtype_name"));
            record.copy_fields(&[("rcode_name", "dns.response_code")]);
        }
        "ssh" => match record.get("auth_success") {
            "true" | "T" => record.add_authentication("login", true),
            "false" | "F" => {
                record.add_authentication("login", false);
                record.multiply_repeat_count(record.get("auth_attempts"));
            }
            _ => {}
        },
        "http" => {
            record.add_http_request(
                record.get("method"),
                record.get("uri"),
                record.get("status_code"),
            );
            record.copy_fields(&[
                ("host", "url.domain"),
                ("user_agent", "user_agent.original"),
                ("referrer", "http.request.referrer"),
            ]);
        }
        _ => {}
    }
    record.add_text("event.dataset", record.join_name("zeek", path));
}
