//! An incident's archive: a tar file whose manifest has the hash of every other file, and may be signed.

use std::collections::BTreeMap;
use std::io::{Read, Write};

use anyhow::{Context, ensure};
use hmesh_identity::{Certificate, Credentials, Identity, Role, Signature, TrustRoot};
use serde::{Deserialize, Serialize};

pub const RULES_FILE: &str = "rules.json";
pub const REVOCATIONS_FILE: &str = "revocations";
const MANIFEST_FILE: &str = "manifest.json";
const SIGNATURE_FILE: &str = "manifest.signature";
const SIGNER_FILE: &str = "signer.pem";
/// The key also signs TLS handshakes and logs.
const SIGNATURE_DOMAIN: &[u8] = b"hmesh incident archive 1\0";
const FORMAT_VERSION: u32 = 1;
/// An archive is held in memory.
const MAX_ARCHIVE_BYTES: u64 = 1 << 30;
/// Where a tar header has its magic bytes (POSIX.1-1988).
const TAR_MAGIC: (usize, &[u8]) = (257, b"ustar");

pub type Files = BTreeMap<String, Vec<u8>>;

#[derive(Serialize, Deserialize)]
struct Manifest {
    version: u32,
    exported_at: String,
    alert_ids: Vec<String>,
    /// BLAKE3, by path.
    hashes: BTreeMap<String, String>,
}

/// An archive whose files match its manifest.
pub struct Archive {
    pub exported_at: String,
    pub alert_ids: Vec<String>,
    pub files: Files,
    pub signer: Option<Identity>,
}

pub fn format_proof_path(alert_id: &str) -> String {
    format!("proofs/{alert_id}.proof")
}

/// Whether a file that starts with `prefix` is a tar file.
pub fn is_archive(prefix: &[u8]) -> bool {
    (prefix.get(TAR_MAGIC.0..)).is_some_and(|rest| rest.starts_with(TAR_MAGIC.1))
}

fn compute_hashes(files: &Files) -> BTreeMap<String, String> {
    let hash_file =
        |(path, bytes): (&String, &Vec<u8>)| (path.clone(), blake3::hash(bytes).to_string());
    files.iter().map(hash_file).collect()
}

/// Adds `bytes` to `files`, unless the archive would exceed its limit.
pub fn add_file(files: &mut Files, path: String, bytes: Vec<u8>) -> anyhow::Result<()> {
    files.insert(path, bytes);
    let byte_count: u64 = files.values().map(|bytes| bytes.len() as u64 + 1024).sum();
    ensure!(
        byte_count < MAX_ARCHIVE_BYTES,
        "the archive would exceed {MAX_ARCHIVE_BYTES} bytes; export single proofs instead"
    );
    Ok(())
}

pub fn write_archive(
    writer: impl Write,
    mut files: Files,
    alert_ids: Vec<String>,
    signer: Option<&Credentials>,
) -> anyhow::Result<()> {
    let now = jiff::Timestamp::now();
    let manifest = serde_json::to_vec_pretty(&Manifest {
        version: FORMAT_VERSION,
        exported_at: format!("{now:.3}"),
        alert_ids,
        hashes: compute_hashes(&files),
    })?;
    if let Some(signer) = signer {
        let signature = signer.sign(&[SIGNATURE_DOMAIN, &manifest].concat());
        let certificate = signer.identity().certificate.to_pem()?;
        add_file(&mut files, SIGNATURE_FILE.to_owned(), signature.0.to_vec())?;
        add_file(&mut files, SIGNER_FILE.to_owned(), certificate.into())?;
    }
    add_file(&mut files, MANIFEST_FILE.to_owned(), manifest)?;
    let mut builder = tar::Builder::new(writer);
    for (path, bytes) in files {
        let mut header = tar::Header::new_ustar();
        header.set_size(bytes.len() as u64);
        header.set_mode(0o600);
        header.set_mtime(now.as_second() as u64);
        builder.append_data(&mut header, path, &bytes[..])?;
    }
    Ok(builder.into_inner()?.flush()?)
}

fn read_files(reader: impl Read) -> anyhow::Result<Files> {
    let mut files = Files::new();
    // `tar --ignore-zeros` would extract what follows the end marker.
    let mut archive = tar::Archive::new(reader.take(MAX_ARCHIVE_BYTES));
    archive.set_ignore_zeros(true);
    for entry in archive.entries()? {
        let (mut entry, mut bytes) = (entry?, Vec::new());
        let path = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
        ensure!(
            entry.header().entry_type().is_file(),
            "{path:?} is no regular file"
        );
        entry.read_to_end(&mut bytes)?;
        ensure!(
            files.insert(path.clone(), bytes).is_none(),
            "{path:?} occurs twice"
        );
    }
    ensure!(
        archive.into_inner().limit() > 0,
        "it exceeds {MAX_ARCHIVE_BYTES} bytes"
    );
    Ok(files)
}

fn check_signature(
    trust_root: &TrustRoot,
    manifest: &[u8],
    signature: &[u8],
    certificate: Option<Vec<u8>>,
) -> anyhow::Result<Identity> {
    let certificate = String::from_utf8(certificate.context("it has no signer.pem")?)?;
    let signer = trust_root.verify_certificate(&Certificate::from_pem(&certificate)?)?;
    let message = [SIGNATURE_DOMAIN, manifest].concat();
    ensure!(
        signer.role == Role::Operator
            && (signer.public_key).verify(&message, &Signature(signature.try_into()?)),
        "no operator has signed this manifest"
    );
    Ok(signer)
}

/// Reads an archive, and checks its hashes and its signature. It writes no file.
pub fn read_archive(reader: impl Read, trust_root: &TrustRoot) -> anyhow::Result<Archive> {
    let mut files = read_files(reader)?;
    let encoded = (files.remove(MANIFEST_FILE)).context("it has no manifest.json")?;
    let signer = (files.remove(SIGNATURE_FILE))
        .map(|signature| {
            check_signature(trust_root, &encoded, &signature, files.remove(SIGNER_FILE))
        })
        .transpose()?;
    let manifest: Manifest = serde_json::from_slice(&encoded).context(MANIFEST_FILE)?;
    ensure!(
        manifest.version == FORMAT_VERSION,
        "it has version {}, expected {FORMAT_VERSION}",
        manifest.version
    );
    let hashes = compute_hashes(&files);
    for path in hashes.keys().chain(manifest.hashes.keys()) {
        ensure!(
            hashes.get(path) == manifest.hashes.get(path),
            "{path:?} has been changed, added or removed"
        );
    }
    Ok(Archive {
        exported_at: manifest.exported_at,
        alert_ids: manifest.alert_ids,
        files,
        signer,
    })
}
