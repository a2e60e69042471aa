//! Zeek logs, as tab-separated values and as JSON.

mod tsv;

pub(crate) use tsv::{
    Schema, SharedHeaders, apply_header, is_row, parse_forwarded_line, parse_row,
};

use crate::record::{Escape, Record};
use crate::text::{skip_prefix, split_last, take_before};

/// Maps a JSON record if it is Zeek's. The Kafka plugin wraps it in an object named after the log.
pub(super) fn map_json_record(record: &mut Record<'_>) -> Option<()> {
    normalize_names(record);
    if record.get("ts").is_empty() || record.get_any(&["id.orig_h", "_path"]).is_empty() {
        return None;
    }
    super::shipper_time::set_vendor_time(record.get("ts"), record);
    map_record(skip_prefix(record.get("_path"), "zeek."), record);
    Some(())
}

/// Removes the name of a wrapping object from the field names, and gives them dots.
fn normalize_names(record: &mut Record<'_>) {
    let wrapper = record
        .fields
        .iter()
        .find_map(|field| field.name.strip_suffix("id.orig_h"))
        .unwrap_or("");
    if wrapper.is_empty()
        && !record
            .fields
            .iter()
            .any(|field| field.name.starts_with("id_"))
    {
        return;
    }
    for field in record.fields.iter_mut() {
        field.name = field
            .name
            .strip_prefix(wrapper)
            .filter(|name| !crate::is_derived_field(name))
            .unwrap_or(field.name);
        // Zeek's names with `Log::default_scope_sep = "_"`.
        field.name = match field.name {
            "id_orig_h" => "id.orig_h",
            "id_orig_p" => "id.orig_p",
            "id_resp_h" => "id.resp_h",
            "id_resp_p" => "id.resp_p",
            name => name,
        };
    }
}

/// Zeek's own JSON writer omits the log's name, so a field that only one log has identifies it.
fn infer_path(record: &Record<'_>) -> &'static str {
    let path = record.fields.iter().find_map(|field| match field.name {
        "conn_state" => Some("conn"),
        "trans_id" | "qtype_name" | "query" => Some("dns"),
        "auth_attempts" | "auth_success" => Some("ssh"),
        "client" if field.value.starts_with("SSH-") => Some("ssh"),
        "uri" => Some("http"),
        "request_type" if matches!(field.value, "AS" | "TGS") => Some("kerberos"),
        "domainname" | "server_nb_computer_name" => Some("ntlm"),
        "opcode" | "opcodes" if field.value.starts_with("bind") => Some("ldap"),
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
        "kerberos" if record.get("request_type") == "AS" => map_kerberos_request(record),
        "ntlm" => {
            add_login_result(None, record);
            record.add_escaped_user(record.get("username"), Escape::Hexadecimal);
            record.copy_fields(&[("domainname", "user.domain")]);
        }
        "ldap" if record.get_any(&["opcode", "opcodes"]).starts_with("bind") => {
            map_ldap_bind(record)
        }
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

/// Adds the login whose result is the field `success`, unless that is unset.
fn add_login_result(user_exists: Option<bool>, record: &mut Record<'_>) {
    match record.get("success") {
        "true" | "T" => record.add_login(true, user_exists),
        "false" | "F" => record.add_login(false, user_exists),
        _ => {}
    }
}

fn map_kerberos_request(record: &mut Record<'_>) {
    let client = record.get("client");
    let (user, realm) = split_last(client, "/").unwrap_or((client, ""));
    record.add_escaped_user(user, Escape::Hexadecimal);
    record.add_text("user.domain", realm);
    // Other errors, such as `PREAUTH_REQUIRED`, are steps of an ordinary login.
    let user_exists = match skip_prefix(record.get("error_msg"), "KDC_ERR_") {
        "" => None,
        "C_PRINCIPAL_UNKNOWN" | "CLIENT_NOT_FOUND" => Some(false),
        "PREAUTH_FAILED" | "CLIENT_REVOKED" | "KEY_EXPIRED" | "POLICY" => Some(true),
        _ => return,
    };
    add_login_result(user_exists, record);
}

fn map_ldap_bind(record: &mut Record<'_>) {
    match record.get_any(&["result", "results"]) {
        "success" => record.add_login(true, None),
        "invalid credentials" => {
            // Active Directory gives `data 52e` for both a wrong password and an unknown user.
            let is_unknown = record.get("diagnostic_message").contains("data 525");
            record.add_login(false, is_unknown.then_some(false));
        }
        _ => return,
    }
    // The name is `ops@corp`, `CORP\ops` or a distinguished name such as `cn=ops,dc=corp`.
    let name = take_before(record.get_any(&["object", "objects"]), ",");
    record.add_escaped_user(
        split_last(name, "=").map_or(name, |(_, user)| user),
        Escape::Hexadecimal,
    );
}
