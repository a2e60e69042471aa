//! Intruders of whom one collector sees everything, and the administration that resembles them.

use std::ops::Range;

use serde_json::json;

use crate::detection::dataset::{Dataset, HOUR_S, MINUTE_S};
use crate::detection::fleet::*;
use crate::detection::internet_noise::INDUSTRIAL_PORTS;
use crate::detection::intruders::{Identity, sample_insider};
use crate::detection::lines::LoginResult::{Success, WrongPassword};

const CREDENTIAL_DUMPS: [&str; 7] = [
    r"rundll32.exe C:\Windows\System32\comsvcs.dll, MiniDump 712 C:\Windows\Temp\a.dmp full",
    r"procdump64.exe -accepteula -ma lsass.exe C:\ProgramData\l.dmp",
    r"reg.exe save HKLM\SAM C:\Users\Public\s.hiv",
    r#"ntdsutil.exe "ac i ntds" ifm "create full C:\Temp\n" q q"#,
    r#"svc.exe "privilege::debug" "sekurlsa::logonpasswords" exit"#,
    r"esentutl.exe /y /vss C:\Windows\NTDS\ntds.dit /d C:\Temp\n.dit",
    // A tool of the intruder's own, which no command line reveals.
    r"update.exe -p 712 -o C:\Temp\o.bin",
];
const RECOVERY_DELETIONS: [&str; 5] = [
    "vssadmin.exe delete shadows /all /quiet",
    "wmic.exe shadowcopy delete",
    "wbadmin.exe delete catalog -quiet",
    "bcdedit.exe /set {default} recoveryenabled no",
    "powershell.exe Get-WmiObject Win32_ShadowCopy | Remove-WmiObject",
];
const LOG_DELETIONS: [&str; 3] = [
    "wevtutil.exe cl Security",
    "wevtutil.exe clear-log System",
    "powershell.exe Clear-EventLog -LogName Security",
];
const DEFENCE_CHANGES: [&str; 4] = [
    "powershell.exe Set-MpPreference -DisableRealtimeMonitoring $true",
    r"powershell.exe Add-MpPreference -ExclusionPath C:\ProgramData",
    "netsh.exe advfirewall set allprofiles state off",
    "sc.exe stop WinDefend",
];
const ORDINARY_COMMANDS: [&str; 7] = [
    "whoami.exe /all",
    "vssadmin.exe list shadows",
    "wevtutil.exe qe System /c:20",
    r"reg.exe save HKLM\SOFTWARE\Vendor C:\Backup\vendor.hiv",
    r"procdump64.exe -ma w3wp.exe C:\Dumps",
    "sc.exe query WinDefend",
    r#"tasklist.exe /fi "imagename eq lsass.exe""#,
];

fn log_command(dataset: &mut Dataset, time_s: i64, host: Host, commands: &[&str]) {
    let command = dataset.sample_item(commands);
    let program = command.split(' ').next().unwrap_or(command);
    let data = json!({
        "SubjectUserName": "administrator",
        "NewProcessName": format!(r"C:\Windows\System32\{program}"),
        "ParentProcessName": r"C:\Windows\System32\cmd.exe",
        "CommandLine": command,
    });
    dataset.add_windows_event(time_s, host, 4688, data);
}

fn sample_windows_host(dataset: &mut Dataset) -> Host {
    let site = Site(dataset.sample_range(SITES));
    dataset.sample_host(site, WINDOWS_SERVERS)
}

fn list_host_names(host: Host) -> Vec<String> {
    vec![host.get_name(), host.get_name() + ".corp.example"]
}

/// Two to four of: a credential dump, weakened defences, deleted backups and cleared logs.
pub fn add_host_takeover(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let host = sample_windows_host(dataset);
    let mut steps: Vec<&[&str]> = vec![
        &DEFENCE_CHANGES,
        &CREDENTIAL_DUMPS,
        &RECOVERY_DELETIONS,
        &LOG_DELETIONS,
    ];
    for _ in 0..dataset.sample_range(0..3) {
        steps.remove(dataset.sample_range(0..steps.len()));
    }
    for commands in steps.into_iter().chain([&ORDINARY_COMMANDS[..]]) {
        let time_s = dataset.sample_range(period_s.clone());
        log_command(dataset, time_s, host, commands);
    }
    (list_host_names(host), Some(host.site))
}

pub fn add_privilege_failure_on_one_host(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (host, source) = (
        dataset.sample_exposed_host(),
        dataset.sample_public_address(),
    );
    let (_, account) = dataset.sample_employee(host.site);
    for time_s in dataset.sample_times(period_s, 3..12) {
        dataset.log_login(time_s, host, source, &account, WrongPassword);
    }
    dataset.log_login(period_s.end, host, source, &account, Success);
    let reason = dataset.sample_item(&["user NOT in sudoers", "3 incorrect password attempts"]);
    dataset.log_sudo_failure(period_s.end + MINUTE_S, host, &account, reason);
    (vec![source.to_string(), account], None)
}

pub fn add_industrial_probe_of_one_host(dataset: &mut Dataset, period_s: &Range<i64>) -> Identity {
    let (site, source, _) = sample_insider(dataset, PLANTS.start..VESSELS.end);
    let host = dataset.sample_host(site, LINUX_SERVERS);
    for time_s in dataset.sample_times(period_s, 4..30) {
        let port = dataset.sample_item(&INDUSTRIAL_PORTS);
        dataset.log_host_denial(time_s, host, source, port);
    }
    (vec![source.to_string()], Some(site))
}

/// Adds backup jobs that prune shadow copies, and administrators who take the intruders' steps for other reasons.
pub fn add_administration_noise(dataset: &mut Dataset) {
    let period_s = dataset.period_s.clone();
    let day_count = dataset.day_count as i64;
    for site in SITES.map(Site) {
        for host in WINDOWS_SERVERS.map(|role| site.get_host(role)) {
            let names = list_host_names(host);
            dataset.label_noise(
                "administration",
                Some(site),
                host.get_address(),
                &[&names[0], &names[1]],
            );
            for time_s in dataset.sample_times(&period_s, day_count..10 * day_count) {
                log_command(dataset, time_s, host, &ORDINARY_COMMANDS);
            }
            if dataset.sample_bool(0.2) {
                for time_s in period_s.clone().step_by(24 * HOUR_S as usize) {
                    log_command(
                        dataset,
                        time_s,
                        host,
                        &["vssadmin.exe delete shadows /for=D: /oldest /quiet"],
                    );
                }
            }
        }
    }
    // Two maintenance sessions a day in the fleet, of which a tenth take a second step.
    for _ in 0..2 * day_count {
        let (host, time_s) = (
            sample_windows_host(dataset),
            dataset.sample_range(period_s.clone()),
        );
        for step in 0..1 + i64::from(dataset.sample_bool(0.1)) {
            let commands =
                dataset.sample_item(&[&DEFENCE_CHANGES[..], &LOG_DELETIONS, &RECOVERY_DELETIONS]);
            log_command(dataset, time_s + step * 10 * MINUTE_S, host, commands);
        }
    }
}
