//! JSON events of Windows and Zeek for SigmaHQ's rules, and rsigma's cost on them.

use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use hmesh_proto::Timestamp;
use hmesh_rules::RuleSource;
use rand::Rng;

use super::clients::write_lines;
use super::lines::Lines;

/// Without routing by `logsource`, which rsigma lacks by default, this rule matches every event.
const OMITTED_RULE: &str = "zeek_rdp_public_listener.yml";

/// Returns the rules in `sigma/sigmahq` below `corpus`, and last a correlation that lists them all.
pub(super) fn read_rules(corpus: &Path) -> anyhow::Result<Vec<RuleSource>> {
    let mut rules = hmesh_rules::read_rule_directory(&corpus.join("sigma/sigmahq"))?;
    rules.retain(|rule| !rule.path.ends_with(OMITTED_RULE));
    let lines = rules.iter().flat_map(|rule| rule.text.lines());
    let ids = Vec::from_iter(lines.filter_map(|line| line.strip_prefix("id: "))).join(", ");
    rules.push(RuleSource {
        path: "correlation.yml".into(),
        text: format!(
            "name: any_rule\ncorrelation:\n  type: event_count\n  rules: [{ids}]\n  group-by: [source.ip]\n  timespan: 1h\n  condition: {{gte: 50}}\n"
        ),
    });
    Ok(rules)
}

/// Returns a logon as NXLog writes it, or a DNS query of Zeek. A matching event matches one rule.
pub(super) fn generate_event(time_ms: i64, is_matching: bool, random: &mut impl Rng) -> String {
    let (number, id) = (random.random::<u16>(), random.random::<u32>());
    let (port, host_number) = (random.random_range(32_768..61_000), number % 40);
    let host_part = format!("{}.{}", number >> 8, number & 255);
    if random.random_bool(0.5) {
        let (event_id, network) = if is_matching {
            (4625, "45.9")
        } else {
            (4624, "10.2")
        };
        return format!(
            r#"{{"EventTime":"{}","Hostname":"crane-{host_number}.port.example","EventID":{event_id},"SourceName":"Microsoft-Windows-Security-Auditing","RecordNumber":{id},"Channel":"Security","SubjectUserSid":"S-1-5-18","SubjectUserName":"CRANE-{host_number}$","TargetUserName":"user{}","TargetDomainName":"PORT","TargetLogonId":"0x{id:x}","LogonType":3,"LogonProcessName":"Kerberos","AuthenticationPackageName":"Kerberos","WorkstationName":"WS-{number}","IpAddress":"{network}.{host_part}","IpPort":"{port}","SourceModuleName":"eventlog","SourceModuleType":"im_msvistalog"}}"#,
            Timestamp(time_ms),
            number % 900
        );
    }
    let domain = if is_matching {
        "nip.io"
    } else {
        "cargo-schedules.example.com"
    };
    format!(
        r#"{{"ts":{}.{:03},"_path":"dns","_system_name":"sensor-{host_number}","uid":"C{id:x}Xq3tYb{number:x}","id.orig_h":"10.2.{host_part}","id.orig_p":{port},"id.resp_h":"10.0.0.53","id.resp_p":53,"proto":"udp","trans_id":{number},"rtt":0.00{port},"query":"node{number}.{domain}","qclass":1,"qclass_name":"C_INTERNET","qtype":1,"qtype_name":"A","rcode":0,"rcode_name":"NOERROR","AA":false,"TC":false,"RD":true,"RA":true,"Z":0,"answers":["edge{host_number}.cdn.example.net","198.51.{host_part}"],"TTLs":[300.0,60.0],"rejected":false}}"#,
        time_ms / 1000,
        time_ms % 1000
    )
}

/// Returns the CPU time of `rsigma engine eval` on one thread, without its start-up. `rules` are
/// the detection rules.
pub(super) fn measure_rsigma(
    executable: &Path,
    rules: &[RuleSource],
    lines: &Lines,
) -> anyhow::Result<Duration> {
    let directory = tempfile::tempdir()?;
    let [rules_path, events_path] =
        ["rules.yml", "events.ndjson"].map(|name| directory.path().join(name));
    let texts = Vec::from_iter(
        rules
            .iter()
            .map(|rule| rule.text.trim_start_matches("---\n")),
    );
    std::fs::write(&rules_path, texts.join("\n---\n"))?;
    let run_rsigma = |lines: &[String], expected_count: usize| {
        write_lines(File::create(&events_path)?, lines)?;
        let start = get_children_cpu_time()?;
        let output = Command::new(executable)
            .args(
                "engine eval --quiet --input-format json --output-format ndjson --rules".split(' '),
            )
            .arg(&rules_path)
            .args(["--event", &format!("@{}", events_path.display())])
            .env("RAYON_NUM_THREADS", "1")
            .output()
            .with_context(|| format!("cannot run {}", executable.display()))?;
        let match_count = output.stdout.iter().filter(|&&byte| byte == b'\n').count();
        ensure!(
            output.status.success() && match_count == expected_count,
            "rsigma found {match_count} matches, expected {expected_count}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(get_children_cpu_time()? - start)
    };
    Ok(run_rsigma(&lines.texts, lines.match_count)?.saturating_sub(run_rsigma(&[], 0)?))
}

/// Returns the user and system time of this process's exited children.
fn get_children_cpu_time() -> anyhow::Result<Duration> {
    let stat = procfs::process::Process::myself()?.stat()?;
    let tick_count = (stat.cutime + stat.cstime).unsigned_abs();
    Ok(Duration::from_millis(
        tick_count * 1000 / procfs::ticks_per_second(),
    ))
}
