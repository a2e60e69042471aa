//! Issuing of certificates. The output depends only on the arguments.

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyIdMethod,
    KeyUsagePurpose,
};
use time::OffsetDateTime;

use crate::certificate::check_scope;
use crate::subject::{UNITS, validate_name};
use crate::{
    Certificate, Credentials, IdentityError, PrivateKey, PublicKey, Role, Subject, TrustRoot,
    Uplink,
};

/// 9999-12-31T23:59:59Z, which RFC 5280 (4.1.2.5) reserves for "no expiry".
pub const NEVER_EXPIRES_MS: i64 = 253_402_300_799_000;

/// The fleet's CA, or a site authority: an intermediate CA that enrols the nodes of one site.
#[derive(Clone, Debug)]
pub struct Authority {
    trust_root: TrustRoot,
    certificate: Certificate,
    private_key: PrivateKey,
    /// `None` for the fleet's CA.
    scope: Option<Subject>,
}

impl Authority {
    /// Creates a fleet's CA.
    pub fn create_fleet(private_key: PrivateKey, fleet_name: &str) -> Result<Self, IdentityError> {
        let public_key = private_key.public_key();
        let mut parameters = build_parameters(
            encode_fleet_name(fleet_name)?,
            &public_key,
            NEVER_EXPIRES_MS,
        );
        mark_as_authority(&mut parameters, 1);
        let signed = parameters
            .self_signed(&private_key)
            .expect("parameters are validated");
        let certificate = Certificate::from_bytes(signed.der());
        Self::new(
            TrustRoot::new(certificate.clone())?,
            certificate,
            private_key,
        )
    }

    /// Creates a fleet's CA for tests and simulations. Panics if `fleet_name` is invalid.
    pub fn from_seed(seed: [u8; 32], fleet_name: &str) -> Self {
        Self::create_fleet(PrivateKey::from_seed(seed), fleet_name)
            .expect("fleet_name must be valid")
    }

    /// Restores the fleet's CA or a site authority from its `certificate` and `private_key`.
    pub fn new(
        trust_root: TrustRoot,
        certificate: Certificate,
        private_key: PrivateKey,
    ) -> Result<Self, IdentityError> {
        let (parsed, _) = certificate.parse_chain()?;
        if parsed.public_key != private_key.public_key() {
            return Err(IdentityError::KeyMismatch);
        }
        let scope = (&certificate != trust_root.certificate())
            .then(|| trust_root.verify_site_authority(&parsed))
            .transpose()?;
        Ok(Self {
            trust_root,
            certificate,
            private_key,
            scope,
        })
    }

    /// The fleet's trust root.
    pub fn trust_root(&self) -> &TrustRoot {
        &self.trust_root
    }

    /// This authority's own certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// The only site whose nodes this authority can enrol; `None` for the fleet's CA.
    pub fn scope(&self) -> Option<&Subject> {
        self.scope.as_ref()
    }

    /// This authority's private key.
    pub fn private_key(&self) -> &PrivateKey {
        &self.private_key
    }

    /// Fails if `subject` has an invalid name, or is outside this authority's scope.
    pub fn check_subject(&self, subject: &Subject) -> Result<(), IdentityError> {
        encode_subject(subject)?;
        (self.scope.iter()).try_for_each(|scope| check_scope(scope, subject))
    }

    /// Certifies that `public_key` belongs to `subject` until `expires_ms`.
    pub fn issue_certificate(
        &self,
        subject: &Subject,
        public_key: &PublicKey,
        expires_ms: i64,
    ) -> Result<Certificate, IdentityError> {
        let parameters = build_parameters(encode_subject(subject)?, public_key, expires_ms);
        let mut chain = self.sign_certificate(&parameters, public_key)?;
        if let Some(scope) = &self.scope {
            check_scope(scope, subject)?;
            chain.extend_from_slice(self.certificate.as_bytes());
        }
        Ok(Certificate::from_bytes(&chain))
    }

    /// Issues a key and its certificate for tests and simulations.
    /// Panics where [`Self::issue_certificate`] returns an error.
    pub fn issue_credentials(
        &self,
        name: &str,
        site_name: &str,
        role: Role,
        uplink: Uplink,
        key_seed: [u8; 32],
        expires_ms: i64,
    ) -> Credentials {
        let private_key = PrivateKey::from_seed(key_seed);
        let subject = Subject {
            name: name.to_owned(),
            site_name: site_name.to_owned(),
            role,
            uplink,
        };
        self.issue_certificate(&subject, &private_key.public_key(), expires_ms)
            .and_then(|certificate| {
                Credentials::new(self.trust_root.clone(), &certificate, private_key)
            })
            .expect("subject must be valid and in scope")
    }

    /// Creates an authority that can enrol only nodes of `site_name`, for use without an uplink.
    pub fn delegate_site(
        &self,
        site_name: &str,
        uplink: Uplink,
        private_key: PrivateKey,
        expires_ms: i64,
    ) -> Result<Self, IdentityError> {
        if let Some(scope) = &self.scope {
            return Err(IdentityError::OutOfScope(scope.site_name.clone()));
        }
        let subject = Subject {
            name: "site-ca".to_owned(),
            site_name: site_name.to_owned(),
            role: Role::Node,
            uplink,
        };
        let public_key = private_key.public_key();
        let mut parameters = build_parameters(encode_subject(&subject)?, &public_key, expires_ms);
        mark_as_authority(&mut parameters, 0);
        let certificate =
            Certificate::from_bytes(&self.sign_certificate(&parameters, &public_key)?);
        Self::new(self.trust_root.clone(), certificate, private_key)
    }

    fn sign_certificate(
        &self,
        parameters: &CertificateParams,
        public_key: &PublicKey,
    ) -> Result<Vec<u8>, IdentityError> {
        let mut issuer_parameters = CertificateParams::default();
        issuer_parameters.distinguished_name = match &self.scope {
            Some(scope) => encode_subject(scope)?,
            None => encode_fleet_name(self.trust_root.fleet_name())?,
        };
        let issuer = Issuer::new(issuer_parameters, &self.private_key);
        Ok(parameters
            .signed_by(public_key, &issuer)
            .expect("parameters are validated")
            .der()
            .to_vec())
    }
}

/// Validity starts at 1970, so that a collector whose clock was reset still connects.
fn build_parameters(
    name: DistinguishedName,
    public_key: &PublicKey,
    expires_ms: i64,
) -> CertificateParams {
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&public_key.0)
        .update(&expires_ms.to_le_bytes());
    let digest = hasher.finalize();
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = name;
    parameters.serial_number = Some(digest.as_bytes()[..6].to_vec().into());
    parameters.key_identifier_method = KeyIdMethod::PreSpecified(public_key.0[..8].to_vec());
    parameters.not_before = OffsetDateTime::UNIX_EPOCH;
    parameters.not_after = OffsetDateTime::UNIX_EPOCH
        + time::Duration::seconds(expires_ms.clamp(0, NEVER_EXPIRES_MS) / 1000);
    parameters
}

fn mark_as_authority(parameters: &mut CertificateParams, path_length: u8) {
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(path_length));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
}

fn encode_fleet_name(fleet_name: &str) -> Result<DistinguishedName, IdentityError> {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, validate_name(fleet_name)?);
    Ok(name)
}

fn encode_subject(subject: &Subject) -> Result<DistinguishedName, IdentityError> {
    let (unit, ..) = UNITS
        .into_iter()
        .find(|&(_, role, uplink)| (role, uplink) == (subject.role, subject.uplink))
        .expect("UNITS lists every role and uplink");
    let mut name = DistinguishedName::new();
    name.push(DnType::OrganizationName, validate_name(&subject.site_name)?);
    name.push(DnType::OrganizationalUnitName, unit);
    name.push(DnType::CommonName, validate_name(&subject.name)?);
    Ok(name)
}
