//! `hmesh verify`: checks an exported proof offline.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hmesh_correlate::RuleSet;
use hmesh_proto::{
    Alert, MAX_EXPORTED_BYTES, Trust, UNKNOWN_RULE_REASON, import_pack, import_revocations,
    verify_proof,
};
use hmesh_rules::{RuleSource, get_builtin_sources};

use super::alerts::format_alert;
use super::rules::read_sources;

/// The arguments of `hmesh verify`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file from "Export proof" or GET /v1/alerts/ID/proof
    file: PathBuf,
    /// A directory that holds the fleet's public certificate, fleet.pem
    #[arg(long, value_name = "DIR")]
    credentials_directory: PathBuf,
    /// The rules that were in use, if the proof has no signed pack: a directory, or a file from
    /// GET /v1/control/rules [default: the built-in pack, or that of release 0.1]
    #[arg(long, value_name = "PATH")]
    rules: Option<PathBuf>,
    /// A file from GET /v1/control/revocations [default: revocations are not checked]
    #[arg(long, value_name = "FILE")]
    revocations: Option<PathBuf>,
}

fn read_export(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| {
            file.take(2 * MAX_EXPORTED_BYTES as u64)
                .read_to_end(&mut bytes)
        })
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

/// Reads a file from `GET /v1/control/revocations`.
pub fn read_revocations(
    trust_root: &hmesh_identity::TrustRoot,
    path: &Path,
) -> anyhow::Result<Trust> {
    import_revocations(trust_root, &read_export(path)?)
        .with_context(|| format!("{} holds no valid revocations", path.display()))
}

/// Reads a published pack or a rule directory.
fn read_rules(path: &Path) -> anyhow::Result<RuleSet> {
    if path.is_file()
        && let Ok(sources) = serde_json::from_slice::<Vec<RuleSource>>(&read_export(path)?)
        && !sources.is_empty()
    {
        return Ok(RuleSet::compile_published(&sources)?);
    }
    Ok(RuleSet::compile(&read_sources(path)?)?)
}

fn read_trust(arguments: &Arguments) -> anyhow::Result<Trust> {
    let trust_root = hmesh_credentials::read_trust_root(&arguments.credentials_directory)?;
    match &arguments.revocations {
        Some(path) => read_revocations(&trust_root, path),
        None => Ok(Trust::new(trust_root)),
    }
}

/// Returns the alert of the proof under the first pack that has its rule, and a line that names
/// that pack if it is the proof's own.
fn check_proof(arguments: &Arguments) -> anyhow::Result<(Alert, Option<String>)> {
    let describe_error = || format!("{} is not a valid proof", arguments.file.display());
    let mut packs = match &arguments.rules {
        Some(path) => vec![(read_rules(path)?, None)],
        None => (["builtin", "builtin-0.1"]
            .into_iter()
            .flat_map(get_builtin_sources))
        .map(|sources| Ok((RuleSet::compile(&sources)?, None)))
        .collect::<anyhow::Result<_>>()?,
    };
    let mut trust = read_trust(arguments)?;
    let proof = read_export(&arguments.file)?;
    if let Some(pack) = import_pack(&mut trust, &proof).with_context(describe_error)? {
        let (operator, time) = (pack.operator.escape_debug(), pack.issued_at);
        let note = format!("the rule is confirmed by the pack that {operator} signed at {time}");
        packs.push((pack.rules, Some(note)));
    }
    let mut results = Vec::new();
    for (rules, note) in packs {
        let alert = verify_proof(read_trust(arguments)?, &proof, Some(&rules))
            .with_context(describe_error)?;
        if alert.verified {
            return Ok((alert, note));
        }
        results.push(alert);
    }
    // A pack that has the rule shows the real reason.
    results.sort_by_key(|alert| alert.unverified_reason.as_deref() == Some(UNKNOWN_RULE_REASON));
    Ok((results.swap_remove(0), None))
}

/// Prints the alert and its evidence if the proof holds.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (alert, pack_note) = check_proof(&arguments)?;
    let path = arguments.file.display();
    ensure!(
        alert.verified,
        "{path} is not verified: {}",
        alert.unverified_reason.unwrap_or_default()
    );
    println!("verified: {}", format_alert(&alert));
    for item in &alert.evidence {
        let rules = BTreeSet::from_iter(item.list_matches().into_iter().map(|item| item.rule));
        println!(
            "  {}  {}  {}  weight {}",
            item.time,
            item.node,
            Vec::from_iter(rules).join(", ").escape_debug(),
            item.weight
        );
    }
    if let Some(note) = pack_note {
        println!("{note}");
    }
    if arguments.revocations.is_none() {
        println!("revocations were not checked; pass --revocations FILE");
    } else if alert.revoked {
        println!("the decider or a source has been revoked since, and this evidence was retained");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_published_pack_is_read_with_its_original_names() {
        let build_sources = |name: &str| {
            let text = format!(
                "{{title: t, name: {name}, detection: {{selection: {{a: b}}, condition: selection}}}}"
            );
            let path = "rules.yml".into();
            [RuleSource { path, text }]
        };
        let pack = hmesh_rules::continue_pack(&build_sources("old"), &build_sources("new"), 1);
        let file = tempfile::NamedTempFile::new().unwrap();
        serde_json::to_writer(&file, &pack.unwrap().sources).unwrap();
        let rules = read_rules(file.path()).unwrap();
        assert_eq!(rules.pack().detection_original_names(), ["old"]);
    }
}
