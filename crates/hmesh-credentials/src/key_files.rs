//! A credentials directory: `key.pem`, `certificate.pem` and the trust root `fleet.pem`.
//!
//! Authorities use the same layout. Files are replaced atomically and are private to their owner. A key
//! that other users can access is refused.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use hmesh_identity::{
    Authority, Certificate, Credentials, Identity, IdentityError, PrivateKey, TrustRoot,
};

/// The file name of the private key.
pub const KEY_FILE: &str = "key.pem";
/// The file name of the holder's certificate chain.
pub const CERTIFICATE_FILE: &str = "certificate.pem";
/// The file name of the fleet authority's certificate.
pub const TRUST_ROOT_FILE: &str = "fleet.pem";

/// A key or certificate file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct KeyFileError {
    path: PathBuf,
    cause: Cause,
}

#[derive(Debug, thiserror::Error)]
enum Cause {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Content(#[from] IdentityError),
    #[error("mode {0:03o} gives other users access to the private key; expected 600")]
    Mode(u32),
}

fn access_file<T>(
    path: PathBuf,
    operation: impl FnOnce(&Path) -> Result<T, Cause>,
) -> Result<T, KeyFileError> {
    operation(&path).map_err(|cause| KeyFileError { path, cause })
}

/// Creates `directory` and its missing ancestors, and syncs the entry of each in its parent.
fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing: Vec<_> = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .collect();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&directory)?;
    missing
        .into_iter()
        .filter_map(Path::parent)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

fn write_file(
    directory: &Path,
    file_name: &str,
    text: Result<String, IdentityError>,
) -> Result<(), KeyFileError> {
    access_file(directory.join(file_name), |path| {
        create_directory(directory)?;
        // A temporary file has mode 600.
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        if file.as_file().metadata()?.uid() == 0 {
            // What root installs in the service user's directory must stay readable by that user.
            let owner = fs::metadata(directory)?;
            fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
        }
        file.write_all(text?.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path).map_err(io::Error::from)?;
        Ok(File::open(directory)?.sync_all()?)
    })
}

/// Replaces `file_name` in `directory` with `text`, atomically and durably.
pub fn write_text_file(
    directory: &Path,
    file_name: &str,
    text: String,
) -> Result<(), KeyFileError> {
    write_file(directory, file_name, Ok(text))
}

/// Generates a random key.
pub fn generate_private_key() -> PrivateKey {
    PrivateKey::from_seed(rand::random())
}

/// Reads the private key in `directory`.
pub fn read_private_key(directory: &Path) -> Result<PrivateKey, KeyFileError> {
    access_file(directory.join(KEY_FILE), |path| {
        let mode = fs::metadata(path)?.mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(Cause::Mode(mode));
        }
        Ok(PrivateKey::from_pem(&fs::read_to_string(path)?)?)
    })
}

/// Reads the private key in `directory`, after creating it if there is none.
pub fn load_or_create_private_key(directory: &Path) -> Result<PrivateKey, KeyFileError> {
    if !directory.join(KEY_FILE).exists() {
        write_private_key(directory, &generate_private_key())?;
    }
    read_private_key(directory)
}

/// Reads the trust root in `directory`.
pub fn read_trust_root(directory: &Path) -> Result<TrustRoot, KeyFileError> {
    access_file(directory.join(TRUST_ROOT_FILE), |path| {
        Ok(TrustRoot::from_pem(&fs::read_to_string(path)?)?)
    })
}

fn read_directory<T>(
    directory: &Path,
    assemble: impl FnOnce(TrustRoot, Certificate, PrivateKey) -> Result<T, IdentityError>,
) -> Result<T, KeyFileError> {
    let private_key = read_private_key(directory)?;
    let trust_root = read_trust_root(directory)?;
    access_file(directory.join(CERTIFICATE_FILE), |path| {
        Ok(assemble(
            trust_root,
            Certificate::from_pem(&fs::read_to_string(path)?)?,
            private_key,
        )?)
    })
}

/// Reads and verifies the certificate at `path`, which may also be that of a site authority.
pub fn read_identity(path: &Path, trust_root: &TrustRoot) -> Result<Identity, KeyFileError> {
    access_file(path.to_owned(), |path| {
        Ok(trust_root
            .inspect_certificate(&Certificate::from_pem(&fs::read_to_string(path)?)?)?
            .0)
    })
}

/// Reads the credentials of a node, console or operator.
pub fn read_credentials(directory: &Path) -> Result<Credentials, KeyFileError> {
    read_directory(directory, |trust_root, certificate, private_key| {
        Credentials::new(trust_root, &certificate, private_key)
    })
}

/// Reads the fleet's authority or a site's.
pub fn read_authority(directory: &Path) -> Result<Authority, KeyFileError> {
    read_directory(directory, Authority::new)
}

/// Writes `private_key`, creating `directory` if necessary.
pub fn write_private_key(directory: &Path, private_key: &PrivateKey) -> Result<(), KeyFileError> {
    write_file(directory, KEY_FILE, Ok(private_key.to_pem()))
}

/// Writes `certificate` to `file_name` in `directory`.
pub fn write_certificate(
    directory: &Path,
    file_name: &str,
    certificate: &Certificate,
) -> Result<(), KeyFileError> {
    write_file(directory, file_name, certificate.to_pem())
}

/// Writes the files of `directory` other than the key.
pub fn write_public_files(
    directory: &Path,
    certificate: &Certificate,
    trust_root: &TrustRoot,
) -> Result<(), KeyFileError> {
    write_certificate(directory, TRUST_ROOT_FILE, trust_root.certificate())?;
    write_certificate(directory, CERTIFICATE_FILE, certificate)
}

/// Replaces the certificate in `directory` if `renewed` renews it. Any other has been put there for the next start.
pub fn store_renewed_certificate(directory: &Path, renewed: &Identity) -> Result<(), KeyFileError> {
    let stored = read_identity(
        &directory.join(CERTIFICATE_FILE),
        &read_trust_root(directory)?,
    )?;
    match renewed.is_renewal_of(&stored) {
        true => write_certificate(directory, CERTIFICATE_FILE, &renewed.certificate),
        false => Ok(()),
    }
}

/// Writes what [`read_credentials`] reads.
pub fn write_credentials(directory: &Path, credentials: &Credentials) -> Result<(), KeyFileError> {
    write_private_key(directory, credentials.private_key())?;
    write_public_files(
        directory,
        &credentials.identity().certificate,
        credentials.trust_root(),
    )
}

/// Writes what [`read_authority`] reads.
pub fn write_authority(directory: &Path, authority: &Authority) -> Result<(), KeyFileError> {
    write_private_key(directory, authority.private_key())?;
    write_public_files(directory, authority.certificate(), authority.trust_root())
}
