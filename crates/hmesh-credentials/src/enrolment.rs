//! An authority's directory, which records each certificate it issues as `issued/SITE/NAME.pem`.

use std::cell::RefCell;
use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hmesh_identity::{
    Authority, Certificate, Identity, IdentityError, PublicKey, Role, Subject, TrustRoot, Uplink,
};

use crate::key_files::*;

const ISSUED_DIRECTORY: &str = "issued";
/// Holds the certificate of each revoked key as `PUBLIC_KEY.pem`.
const REVOKED_DIRECTORY: &str = "revoked";

/// Why a certificate was not issued.
#[derive(Debug, thiserror::Error)]
pub enum EnrolmentError {
    /// A key or certificate file cannot be read or written.
    #[error(transparent)]
    File(#[from] KeyFileError),
    /// The authority refused the subject.
    #[error(transparent)]
    Identity(#[from] IdentityError),
    /// A directory cannot be listed.
    #[error("{}: {}", .0.display(), .1)]
    Directory(PathBuf, io::Error),
    /// The output directory belongs to another key.
    #[error("{} already holds another key or its certificate, which is never overwritten", .0.display())]
    DirectoryInUse(PathBuf),
    /// Two nodes with one name would count as one source.
    #[error("{} exists: renew that certificate, or choose a new name", .0.display())]
    NameInUse(PathBuf),
    /// The holder of one key with two names could be both sources of an alert.
    #[error(
        "the key is already enrolled as {name} of site {site_name}: create a new key on each host"
    )]
    KeyInUse {
        /// The name in the key's certificate.
        name: String,
        /// The site in the key's certificate.
        site_name: String,
    },
    /// The nodes of a site must agree on its uplink.
    #[error("site {0:?} is already enrolled with the other uplink")]
    UplinkMismatch(String),
    /// A certificate expires with its issuer.
    #[error(
        "this site authority has expired: use the fleet's authority, or create a new one with `hmesh ca delegate`"
    )]
    AuthorityExpired,
    /// A certificate from the fleet's CA would escape the revocation of the key's former issuer.
    #[error(
        "the key of {0}, or the site authority that issued it, has been revoked: enrol a new key with a new name"
    )]
    KeyRevoked(String),
    /// The same risk, but the authority cannot tell, since revocations are made without it.
    #[error(
        "another site authority issued the certificate of {0}, and may have been revoked: pass --revocations with a current file from GET /v1/control/revocations"
    )]
    RevocationsRequired(String),
}

/// An authority with the record of what it has issued.
pub struct Registry {
    authority: Authority,
    issued_directory: PathBuf,
    revoked_directory: PathBuf,
    /// The holder of each record that has been read. A renewal changes neither its name nor its key.
    holders: RefCell<HashMap<PathBuf, Identity>>,
}

impl Registry {
    /// Creates a fleet's CA in `directory`.
    pub fn create_fleet(directory: &Path, fleet_name: &str) -> Result<Self, EnrolmentError> {
        check_directory_unused(directory)?;
        write_authority(
            directory,
            &Authority::create_fleet(generate_private_key(), fleet_name)?,
        )?;
        Self::open(directory)
    }

    /// Opens the fleet's CA or a site authority in `directory`.
    pub fn open(directory: &Path) -> Result<Self, EnrolmentError> {
        Ok(Self {
            authority: read_authority(directory)?,
            issued_directory: directory.join(ISSUED_DIRECTORY),
            revoked_directory: directory.join(REVOKED_DIRECTORY),
            holders: RefCell::default(),
        })
    }

    /// Returns the root of this authority's fleet.
    pub fn get_trust_root(&self) -> &TrustRoot {
        self.authority.trust_root()
    }

    /// Returns the authority, which signs.
    pub fn get_authority(&self) -> &Authority {
        &self.authority
    }

    /// Certifies `public_key`, or else a key in `output_directory`, and writes the credentials there.
    /// Repeating it changes nothing.
    pub fn enrol_subject(
        &self,
        subject: &Subject,
        public_key: Option<PublicKey>,
        expires_ms: i64,
        output_directory: &Path,
    ) -> Result<Identity, EnrolmentError> {
        let stored_key = (output_directory.join(KEY_FILE).exists())
            .then(|| read_private_key(output_directory))
            .transpose()?
            .map(|key| key.public_key());
        let new_key = generate_private_key();
        let key = public_key.or(stored_key).unwrap_or(new_key.public_key());
        self.check_output_directory(output_directory, key, subject)?;
        self.check_enrolment(subject, key)?;
        if key == new_key.public_key() {
            write_private_key(output_directory, &new_key)?;
        }
        let trust_root = self.get_trust_root();
        let recorded =
            trust_root.verify_certificate(&self.certify_key(subject, key, expires_ms)?)?;
        // The authority's directory may be from before a renewal.
        let identity = (read_identity(&output_directory.join(CERTIFICATE_FILE), trust_root).ok())
            .filter(|stored| stored.is_renewal_of(&recorded))
            .unwrap_or(recorded);
        write_public_files(output_directory, &identity.certificate, trust_root)?;
        Ok(identity)
    }

    /// Fails unless this authority can enrol `subject` in its site, whatever the key.
    pub fn check_site(&self, subject: &Subject) -> Result<(), EnrolmentError> {
        self.check_authority_unexpired()?;
        self.authority.check_subject(subject)?;
        match subject.role {
            Role::Node => self.check_uplink(&subject.site_name, subject.uplink),
            _ => Ok(()),
        }
    }

    /// Fails if [`Self::certify_key`] would refuse. Returns the certificate that it has issued already, if any.
    pub fn check_enrolment(
        &self,
        subject: &Subject,
        public_key: PublicKey,
    ) -> Result<Option<Certificate>, EnrolmentError> {
        self.check_site(subject)?;
        let record_path =
            (self.issued_directory.join(&subject.site_name)).join(format!("{}.pem", subject.name));
        if self.has_revoked(public_key) {
            return Err(EnrolmentError::KeyRevoked(subject.name.clone()));
        }
        if !record_path.exists() {
            return self.check_key_unused(public_key).map(|()| None);
        }
        let holder = read_identity(&record_path, self.get_trust_root())?;
        match (holder.public_key, holder.role) == (public_key, subject.role) {
            true => Ok(Some(holder.certificate)),
            false => Err(EnrolmentError::NameInUse(record_path)),
        }
    }

    /// Returns the recorded certificate of `subject` and `public_key`, after issuing it if there is none.
    pub fn certify_key(
        &self,
        subject: &Subject,
        public_key: PublicKey,
        expires_ms: i64,
    ) -> Result<Certificate, EnrolmentError> {
        if let Some(certificate) = self.check_enrolment(subject, public_key)? {
            return Ok(certificate);
        }
        let certificate = (self.authority).issue_certificate(subject, &public_key, expires_ms)?;
        let site_directory = self.issued_directory.join(&subject.site_name);
        write_certificate(
            &site_directory,
            &format!("{}.pem", subject.name),
            &certificate,
        )?;
        Ok(certificate)
    }

    /// Fails if `directory` has the certificate of another key than `public_key`, or of another holder.
    fn check_output_directory(
        &self,
        directory: &Path,
        public_key: PublicKey,
        subject: &Subject,
    ) -> Result<(), EnrolmentError> {
        let path = directory.join(CERTIFICATE_FILE);
        let is_same =
            |stored: Identity| (stored.public_key, &stored.name) == (public_key, &subject.name);
        if path.exists() && !read_identity(&path, self.get_trust_root()).is_ok_and(is_same) {
            return Err(EnrolmentError::DirectoryInUse(directory.to_owned()));
        }
        Ok(())
    }

    fn has_revoked(&self, key: PublicKey) -> bool {
        self.revoked_directory.join(format!("{key}.pem")).exists()
    }

    /// Issues the certificate at `certificate_path` again, for the same key, until `expires_ms`.
    /// `is_revoked_in_fleet` applies the fleet's revocations. They are required if the renewal replaces a
    /// site authority as the issuer, because that authority's revocation then no longer covers the key.
    pub fn renew_certificate(
        &self,
        certificate_path: &Path,
        is_revoked_in_fleet: Option<&dyn Fn(&Identity) -> bool>,
        expires_ms: i64,
        output_directory: &Path,
    ) -> Result<Identity, EnrolmentError> {
        self.check_authority_unexpired()?;
        let trust_root = self.authority.trust_root();
        let identity = trust_root
            .verify_certificate(&read_identity(certificate_path, trust_root)?.certificate)?;
        let is_revoked_in_fleet = is_revoked_in_fleet.map(|is_revoked| is_revoked(&identity));
        let Identity {
            name,
            site_name,
            role,
            uplink,
            public_key,
            issuer_key,
            ..
        } = identity;
        let is_revoked = |key| self.has_revoked(key);
        if is_revoked(public_key)
            || issuer_key.is_some_and(is_revoked)
            || is_revoked_in_fleet == Some(true)
        {
            return Err(EnrolmentError::KeyRevoked(name));
        }
        let own_key = self.authority.private_key().public_key();
        if is_revoked_in_fleet.is_none() && issuer_key.is_some_and(|key| key != own_key) {
            return Err(EnrolmentError::RevocationsRequired(name));
        }
        let subject = Subject {
            name,
            site_name,
            role,
            uplink,
        };
        let certificate = self
            .authority
            .issue_certificate(&subject, &public_key, expires_ms)?;
        self.store_certificate(&certificate, &subject.name, output_directory)
    }

    /// Returns the recorded certificates that this authority has issued itself, and has not seen revoked.
    pub fn list_own_identities(&self) -> Result<Vec<Identity>, EnrolmentError> {
        let issuer_key =
            (self.authority.scope()).map(|_| self.authority.private_key().public_key());
        let mut identities = self.list_identities()?;
        identities.retain(|identity| {
            identity.issuer_key == issuer_key && !self.has_revoked(identity.public_key)
        });
        Ok(identities)
    }

    /// Whether `identity` is that of a site authority.
    pub fn is_site_authority(&self, identity: &Identity) -> bool {
        (self
            .get_trust_root()
            .inspect_certificate(&identity.certificate))
        .is_ok_and(|(_, is_authority)| is_authority)
    }

    /// Issues one of [`Self::list_own_identities`] again, until `expires_ms`. It records nothing.
    pub fn issue_renewal(
        &self,
        identity: &Identity,
        expires_ms: i64,
    ) -> Result<Identity, EnrolmentError> {
        self.check_authority_unexpired()?;
        let subject = Subject {
            name: identity.name.clone(),
            site_name: identity.site_name.clone(),
            role: identity.role,
            uplink: identity.uplink,
        };
        let certificate =
            (self.authority).issue_certificate(&subject, &identity.public_key, expires_ms)?;
        Ok(self.get_trust_root().verify_certificate(&certificate)?)
    }

    /// Replaces the record of a certificate with the result of [`Self::issue_renewal`].
    pub fn record_renewal(&self, renewed: &Identity) -> Result<(), EnrolmentError> {
        let site_directory = self.issued_directory.join(&renewed.site_name);
        let file_name = format!("{}.pem", renewed.name);
        Ok(write_certificate(
            &site_directory,
            &file_name,
            &renewed.certificate,
        )?)
    }

    /// Records the revocation of `identity`, so that this authority renews nothing under its key.
    pub fn record_revocation(&self, identity: &Identity) -> Result<(), EnrolmentError> {
        write_revocation(&self.revoked_directory, identity)
    }

    /// Creates a site authority in `output_directory`.
    pub fn delegate_site(
        &self,
        site_name: &str,
        uplink: Uplink,
        expires_ms: i64,
        output_directory: &Path,
    ) -> Result<Identity, EnrolmentError> {
        let delegate =
            self.authority
                .delegate_site(site_name, uplink, generate_private_key(), expires_ms)?;
        self.check_uplink(site_name, uplink)?;
        check_directory_unused(output_directory)?;
        // The site authority must know which names are taken.
        for identity in self.list_site(&self.issued_directory.join(site_name))? {
            let site_directory = output_directory.join(ISSUED_DIRECTORY).join(site_name);
            write_certificate(
                &site_directory,
                &format!("{}.pem", identity.name),
                &identity.certificate,
            )?;
        }
        write_private_key(output_directory, delegate.private_key())?;
        let record_name = format!(
            "site-ca-{:.8}",
            delegate.private_key().public_key().to_string()
        );
        self.store_certificate(delegate.certificate(), &record_name, output_directory)
    }

    /// Returns the uplink with which `site_name` is enrolled, if it is.
    pub fn find_uplink(&self, site_name: &str) -> Result<Option<Uplink>, EnrolmentError> {
        for path in list_directory(&self.issued_directory.join(site_name))? {
            let identity = read_identity(&path, self.authority.trust_root())?;
            if identity.role == Role::Node {
                return Ok(Some(identity.uplink));
            }
        }
        Ok(self.authority.scope().map(|scope| scope.uplink))
    }

    /// Returns the latest certificate of each name, sorted by site and name.
    pub fn list_identities(&self) -> Result<Vec<Identity>, EnrolmentError> {
        let mut identities = Vec::new();
        for site_directory in list_directory(&self.issued_directory)? {
            identities.extend(self.list_site(&site_directory)?);
        }
        Ok(identities)
    }

    fn list_site(&self, site_directory: &Path) -> Result<Vec<Identity>, EnrolmentError> {
        list_directory(site_directory)?
            .iter()
            .map(|path| Ok(read_identity(path, self.authority.trust_root())?))
            .collect()
    }

    fn check_authority_unexpired(&self) -> Result<(), EnrolmentError> {
        if self.authority.scope().is_none() {
            return Ok(());
        }
        let trust_root = self.authority.trust_root();
        let (identity, _) = trust_root.inspect_certificate(self.authority.certificate())?;
        let expiry = UNIX_EPOCH + Duration::from_millis(identity.expires_ms.max(0) as u64);
        if expiry <= SystemTime::now() {
            return Err(EnrolmentError::AuthorityExpired);
        }
        Ok(())
    }

    fn check_key_unused(&self, public_key: PublicKey) -> Result<(), EnrolmentError> {
        let mut holders = self.holders.borrow_mut();
        for site_directory in list_directory(&self.issued_directory)? {
            for path in list_directory(&site_directory)? {
                if let Entry::Vacant(entry) = holders.entry(path) {
                    let holder = read_identity(entry.key(), self.get_trust_root())?;
                    entry.insert(holder);
                }
            }
        }
        match holders
            .values()
            .find(|holder| holder.public_key == public_key)
        {
            Some(holder) => Err(EnrolmentError::KeyInUse {
                name: holder.name.clone(),
                site_name: holder.site_name.clone(),
            }),
            None => Ok(()),
        }
    }

    fn check_uplink(&self, site_name: &str, uplink: Uplink) -> Result<(), EnrolmentError> {
        match self.find_uplink(site_name)? {
            Some(enrolled) if enrolled != uplink => {
                Err(EnrolmentError::UplinkMismatch(site_name.to_owned()))
            }
            _ => Ok(()),
        }
    }

    fn store_certificate(
        &self,
        certificate: &Certificate,
        record_name: &str,
        output_directory: &Path,
    ) -> Result<Identity, EnrolmentError> {
        let trust_root = self.authority.trust_root();
        let (identity, _) = trust_root.inspect_certificate(certificate)?;
        let names_other_key = |path: &Path| {
            path.exists()
                && !read_identity(path, trust_root)
                    .is_ok_and(|stored| stored.public_key == identity.public_key)
        };
        let (site_directory, file_name) = (
            self.issued_directory.join(&identity.site_name),
            format!("{record_name}.pem"),
        );
        if names_other_key(&site_directory.join(&file_name)) {
            return Err(EnrolmentError::NameInUse(site_directory.join(file_name)));
        }
        if names_other_key(&output_directory.join(CERTIFICATE_FILE)) {
            return Err(EnrolmentError::DirectoryInUse(output_directory.to_owned()));
        }
        // The record comes first, so that every certificate in use can be revoked.
        write_certificate(&site_directory, &file_name, certificate)?;
        write_public_files(output_directory, certificate, trust_root)?;
        Ok(identity)
    }
}

/// Records the revocation of `identity` in the authority's directory that contains
/// `certificate_path`, so that the authority renews nothing under its key. Does nothing if
/// `certificate_path` is no `issued/SITE/NAME.pem`.
pub fn record_revocation(
    certificate_path: &Path,
    identity: &Identity,
) -> Result<(), EnrolmentError> {
    let path = (certificate_path.canonicalize())
        .map_err(|error| EnrolmentError::Directory(certificate_path.to_owned(), error))?;
    if let Some(issued_directory) = path.ancestors().nth(2)
        && issued_directory.ends_with(ISSUED_DIRECTORY)
    {
        write_revocation(
            &issued_directory.with_file_name(REVOKED_DIRECTORY),
            identity,
        )?;
    }
    Ok(())
}

fn write_revocation(revoked_directory: &Path, identity: &Identity) -> Result<(), EnrolmentError> {
    let file_name = format!("{}.pem", identity.public_key);
    write_certificate(revoked_directory, &file_name, &identity.certificate)?;
    Ok(())
}

fn check_directory_unused(directory: &Path) -> Result<(), EnrolmentError> {
    if [KEY_FILE, CERTIFICATE_FILE]
        .iter()
        .any(|file_name| directory.join(file_name).exists())
    {
        return Err(EnrolmentError::DirectoryInUse(directory.to_owned()));
    }
    Ok(())
}

/// Returns the sorted paths in `directory`, without hidden ones. A missing directory is empty.
pub fn list_directory(directory: &Path) -> Result<Vec<PathBuf>, EnrolmentError> {
    let entries = match directory
        .read_dir()
        .and_then(Iterator::collect::<io::Result<Vec<_>>>)
    {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            return Err(EnrolmentError::Directory(directory.to_owned(), error));
        }
        result => result.unwrap_or_default(),
    };
    let mut paths: Vec<_> = entries
        .iter()
        .filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."))
        .map(|entry| entry.path())
        .collect();
    paths.sort();
    Ok(paths)
}
