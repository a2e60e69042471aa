//! `hmesh verify`: checks an exported proof or an incident's archive offline.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use hmesh_correlate::RuleSet;
use hmesh_identity::TrustRoot;
use hmesh_proto::{
    Alert, MAX_EXPORTED_BYTES, Trust, UNKNOWN_RULE_REASON, import_pack, import_revocations,
    verify_proof,
};
use hmesh_rules::{RuleSource, get_builtin_sources};

use super::alerts::format_alert;
use super::incident_archive::{
    REVOCATIONS_FILE, RULES_FILE, format_proof_path, is_archive, read_archive,
};
use super::rules::read_sources;

/// The arguments of `hmesh verify`.
#[derive(clap::Args)]
pub struct Arguments {
    /// A file from "Export proof", GET /v1/alerts/ID/proof or `hmesh incident export`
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
pub fn read_revocations(trust_root: &TrustRoot, path: &Path) -> anyhow::Result<Trust> {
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

/// What proofs are checked against.
struct Verifier {
    trust_root: TrustRoot,
    /// An answer to `GET /v1/control/revocations`.
    revocations: Option<Vec<u8>>,
    packs: Vec<RuleSet>,
}

impl Verifier {
    fn load(arguments: &Arguments) -> anyhow::Result<Self> {
        let trust_root = hmesh_credentials::read_trust_root(&arguments.credentials_directory)?;
        let read_checked =
            |path| read_revocations(&trust_root, path).and_then(|_| read_export(path));
        Ok(Self {
            revocations: (arguments.revocations.as_deref().map(read_checked)).transpose()?,
            packs: match &arguments.rules {
                Some(path) => vec![read_rules(path)?],
                None => (["builtin", "builtin-0.1"]
                    .into_iter()
                    .flat_map(get_builtin_sources))
                .map(|sources| RuleSet::compile(&sources))
                .collect::<Result<_, _>>()?,
            },
            trust_root,
        })
    }

    fn build_trust(&self) -> anyhow::Result<Trust> {
        Ok(match &self.revocations {
            Some(export) => import_revocations(&self.trust_root, export)?,
            None => Trust::new(self.trust_root.clone()),
        })
    }

    /// Returns the alert of `proof` under the first pack that has its rule, and a line that names
    /// that pack if it is the proof's own. Fails unless that alert is verified.
    fn check_proof(&self, name: &str, proof: &[u8]) -> anyhow::Result<(Alert, Option<String>)> {
        let describe_error = || format!("{name} is not a valid proof");
        let own_pack = import_pack(&mut self.build_trust()?, proof).with_context(describe_error)?;
        let own_pack = own_pack.iter().map(|pack| {
            let (operator, time) = (pack.operator.escape_debug(), pack.issued_at);
            let note =
                format!("the rule is confirmed by the pack that {operator} signed at {time}");
            (&pack.rules, Some(note))
        });
        let mut reasons = Vec::new();
        for (rules, note) in (self.packs.iter().map(|rules| (rules, None))).chain(own_pack) {
            let alert = verify_proof(self.build_trust()?, proof, Some(rules))
                .with_context(describe_error)?;
            if alert.verified {
                return Ok((alert, note));
            }
            reasons.push(alert.unverified_reason.unwrap_or_default());
        }
        // A pack that has the rule shows the real reason.
        reasons.sort_by_key(|reason| reason == UNKNOWN_RULE_REASON);
        bail!("{name} is not verified: {}", reasons[0])
    }
}

/// Prints each alert of the archive at `path`, and what its signature shows.
fn verify_archive(mut verifier: Verifier, path: &Path) -> anyhow::Result<()> {
    let mut archive = read_archive(BufReader::new(File::open(path)?), &verifier.trust_root)
        .with_context(|| format!("{} is not a valid archive", path.display()))?;
    ensure!(
        !archive.alert_ids.is_empty(),
        "{} has no alert",
        path.display()
    );
    let has_current_revocations = verifier.revocations.is_some();
    verifier.revocations = (verifier.revocations).or(archive.files.remove(REVOCATIONS_FILE));
    if let Some(signer) = &archive.signer {
        ensure!(
            !verifier.build_trust()?.is_revoked(signer),
            "the key of {}, who has signed the archive, is revoked",
            signer.name
        );
        // An operator could publish these rules too.
        if let Some(bytes) = archive.files.get(RULES_FILE) {
            let sources: Vec<RuleSource> = serde_json::from_slice(bytes).context(RULES_FILE)?;
            verifier
                .packs
                .insert(0, RuleSet::compile_published(&sources)?);
        }
    }
    let mut failure_count = 0;
    for id in &archive.alert_ids {
        let name = format_proof_path(id);
        let result = (archive
            .files
            .get(&name)
            .with_context(|| format!("{name:?} is missing")))
        .and_then(|proof| verifier.check_proof(&format!("{name:?}"), proof));
        match result {
            Ok((alert, _)) if alert.id == *id => {
                println!("verified: {}", format_alert(&alert));
                continue;
            }
            Ok(_) => eprintln!("{name:?} proves another alert"),
            Err(error) => eprintln!("{error:#}"),
        }
        failure_count += 1;
    }
    let alert_count = archive.alert_ids.len();
    ensure!(
        failure_count == 0,
        "{failure_count} of {alert_count} alerts are not verified"
    );
    match archive.signer {
        Some(signer) => println!(
            "all files are as signed by {} at {}",
            signer.name,
            archive.exported_at.escape_debug()
        ),
        None => println!(
            "the archive is not signed, so only the alerts above are proven, and none of its other files"
        ),
    }
    if !has_current_revocations {
        println!("only the archive's own revocations were checked; pass --revocations FILE");
    }
    Ok(())
}

/// Prints the alert and its evidence if the proof holds, or the alerts of an archive.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (verifier, bytes) = (Verifier::load(&arguments)?, read_export(&arguments.file)?);
    if is_archive(&bytes) {
        drop(bytes);
        return verify_archive(verifier, &arguments.file);
    }
    let (alert, pack_note) = verifier.check_proof(&arguments.file.display().to_string(), &bytes)?;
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
