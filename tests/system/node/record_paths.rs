//! A record gives the same event whether it is previewed, replayed or read.

use std::io::Write;

use hmesh_ingest::config::TimeZoneName;
use jiff::tz::TimeZone;
use serde_json::json;

use super::*;

fn format_pam_line(module: &str, result: &str) -> String {
    let details = format!("logname= ruser=ops rhost={ADDRESS} user=ops");
    let time = Timestamp::now();
    format!("{time:.3} mx auth[7]: pam_{module}(imap:auth): authentication {result}; {details}")
}

#[test]
fn a_line_inside_a_framed_record_changes_no_history() {
    let fleet = start_single_node();
    fleet.restart_node(|config| config.inputs = vec![build_listener(InputKind::Relp)]);
    let imitation = format_pam_line("sss", "failure").replace(ADDRESS, "192.0.2.1");
    let time = Timestamp::now();
    let entry = format!("<11>{time:.3} web nginx: open() \"/\n{imitation}\n\" failed");
    fleet.send_over_relp(NODE, &[entry, format_pam_line("unix", "failure")]);
    fleet.wait_for_score(1);
}

#[test]
fn a_blocked_line_changes_no_history() {
    let fleet = start_single_node();
    let entry = "2027/01/08 09:59:00 [error] 41#41: *7 open() \"/";
    let imitation = format_pam_line("sss", "failure");
    send_request(fleet.build_post(format!("{entry}\n{imitation}\n")));
    send_request(fleet.build_post(format_pam_line("unix", "failure")));
    fleet.wait_for_score(1);
}

#[test]
fn a_directory_login_in_a_json_array_is_no_failure() {
    let fleet = start_single_node();
    let lines = [
        format_pam_line("unix", "failure"),
        format_pam_line("sss", "success"),
        format_failure(1),
    ];
    let body = json!(lines.map(|line| json!({"message": line})));
    assert_eq!(send_request(fleet.build_post(body.to_string())).0, 200);
    fleet.wait_for_score(1);
}

#[test]
fn equal_lines_of_a_file_outside_utc_are_counted_across_a_restart() {
    let fleet = start_single_node();
    let path = fleet.cluster.get_directory().join("auth.log");
    let zone = TimeZone::get("Asia/Kolkata").unwrap();
    let time = Timestamp::now().to_zoned(zone.clone());
    let lines = (format_failure_at(time.strftime("%b %e %T"), 1) + "\n").repeat(3);
    let mut file = std::fs::File::create(&path).unwrap();
    fleet.restart_node(|config| {
        config.inputs = vec![InputConfig {
            time_zone: Some(TimeZoneName(zone)),
            ..build_file_input(&path)
        }]
    });
    file.write_all(lines.as_bytes()).unwrap();
    fleet.wait_for_score(3);
    // A further file input restarts the first one at its checkpoint.
    super::reload::reload_node(&fleet, "reloaded the inputs", |config| {
        (config.inputs).push(build_file_input(&path.with_extension("unused")))
    });
    file.write_all(lines.as_bytes()).unwrap();
    fleet.wait_for_score(6);
}
