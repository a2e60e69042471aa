//! Parsing and verification of certificates.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{AttributeTypeAndValue, FromDer, X509Certificate};

use crate::IdentityError::{self, MalformedCertificate};
use crate::subject::{UNITS, validate_name};
use crate::{NodeId, PublicKey, Role, Signature, SiteId, Subject, Uplink};

/// Upper bound of [`Certificate::as_bytes`], above a chain with the longest names.
const MAX_CERTIFICATE_BYTES: usize = 1536;

const PEM_TAG: &str = "CERTIFICATE";

/// Unverified DER: a certificate, followed by that of its site authority if one issued it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certificate(Arc<[u8]>);

// The derived implementations would process each byte separately.
impl Serialize for Certificate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Certificate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        serde_bytes::deserialize(deserializer).map(|bytes: Cow<'de, [u8]>| Self(bytes.into()))
    }
}

impl Certificate {
    /// Wraps `bytes` without checking them.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }

    /// The concatenated DER of the chain.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Concatenates the `CERTIFICATE` blocks of `text`.
    pub fn from_pem(text: &str) -> Result<Self, IdentityError> {
        let blocks = pem::parse_many(text).map_err(|_| MalformedCertificate("invalid PEM"))?;
        let bytes: Vec<u8> = blocks
            .into_iter()
            .filter(|block| block.tag() == PEM_TAG)
            .flat_map(pem::Pem::into_contents)
            .collect();
        if bytes.is_empty() {
            return Err(MalformedCertificate("no CERTIFICATE block in PEM"));
        }
        Ok(Self(bytes.into()))
    }

    /// Encodes the chain as `CERTIFICATE` blocks.
    pub fn to_pem(&self) -> Result<String, IdentityError> {
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        let encode_block = |der| pem::encode_config(&pem::Pem::new(PEM_TAG, der), config);
        Ok(self.split_chain()?.into_iter().map(encode_block).collect())
    }

    /// Returns the DER of each certificate in the chain, the holder's first.
    pub fn split_chain(&self) -> Result<Vec<&[u8]>, IdentityError> {
        let (holder, issuer) = self.parse_chain()?;
        Ok([holder]
            .into_iter()
            .chain(issuer)
            .map(|parsed| parsed.der)
            .collect())
    }

    pub(crate) fn parse_chain(
        &self,
    ) -> Result<(ParsedCertificate<'_>, Option<ParsedCertificate<'_>>), IdentityError> {
        if self.0.len() > MAX_CERTIFICATE_BYTES {
            return Err(MalformedCertificate("chain exceeds the size limit"));
        }
        let mut remaining = self.as_bytes();
        let holder = ParsedCertificate::parse_next(&mut remaining)?;
        let issuer = (!remaining.is_empty())
            .then(|| ParsedCertificate::parse_next(&mut remaining))
            .transpose()?;
        if !remaining.is_empty() {
            return Err(MalformedCertificate("chain has more than two certificates"));
        }
        Ok((holder, issuer))
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Certificate({} bytes)", self.0.len())
    }
}

/// Returns the only valid encoding of `x509`. The parser tolerates variants of the unsigned bytes,
/// which would let anybody turn one certificate into many.
fn encode_envelope(x509: &X509Certificate<'_>) -> Vec<u8> {
    let ed25519 = yasna::models::ObjectIdentifier::from_slice(&[1, 3, 101, 112]);
    let signature = x509.signature_value.as_ref();
    yasna::construct_der(|writer| {
        writer.write_sequence(|fields| {
            fields.next().write_der(x509.tbs_certificate.as_ref());
            fields
                .next()
                .write_sequence(|algorithm| algorithm.next().write_oid(&ed25519));
            fields
                .next()
                .write_bitvec_bytes(signature, signature.len() * 8);
        })
    })
}

pub(crate) struct ParsedCertificate<'a> {
    der: &'a [u8],
    x509: X509Certificate<'a>,
    pub(crate) public_key: PublicKey,
}

impl<'a> ParsedCertificate<'a> {
    fn parse_next(input: &mut &'a [u8]) -> Result<Self, IdentityError> {
        let (remaining, x509) =
            X509Certificate::from_der(input).map_err(|_| MalformedCertificate("invalid X.509"))?;
        let der = &input[..input.len() - remaining.len()];
        *input = remaining;
        let key_info = x509.public_key();
        let is_ed25519 =
            key_info.algorithm.algorithm == OID_SIG_ED25519 && der == encode_envelope(&x509);
        match key_info.subject_public_key.as_ref().try_into() {
            Ok(key) if is_ed25519 => Ok(Self {
                der,
                x509,
                public_key: PublicKey(key),
            }),
            _ => Err(MalformedCertificate("not Ed25519 in canonical DER")),
        }
    }

    fn verify_signature(&self, issuer_key: &PublicKey) -> Result<(), IdentityError> {
        match self.x509.signature_value.as_ref().try_into() {
            Ok(signature)
                if issuer_key.verify(self.x509.tbs_certificate.as_ref(), &Signature(signature)) =>
            {
                Ok(())
            }
            _ => Err(IdentityError::UnknownIssuer),
        }
    }

    fn get_expiry_ms(&self) -> i64 {
        self.x509.validity().not_after.timestamp() * 1000
    }

    fn parse_subject(&self) -> Result<Subject, IdentityError> {
        let parse_attribute = |attribute: Option<&AttributeTypeAndValue<'_>>| {
            let text = attribute.and_then(|attribute| attribute.as_str().ok());
            validate_name(text.ok_or(MalformedCertificate("subject lacks CN, O or OU"))?)
                .map(str::to_owned)
        };
        let subject = self.x509.subject();
        let unit = parse_attribute(subject.iter_organizational_unit().next())?;
        let &(_, role, uplink) = UNITS
            .iter()
            .find(|entry| entry.0 == unit)
            .ok_or(MalformedCertificate("unknown role in OU"))?;
        Ok(Subject {
            name: parse_attribute(subject.iter_common_name().next())?,
            site_name: parse_attribute(subject.iter_organization().next())?,
            role,
            uplink,
        })
    }
}

/// The verified content of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The holder's name.
    pub name: String,
    /// The name of the holder's site.
    pub site_name: String,
    /// The hash of `site_name` and `name`.
    pub node: NodeId,
    /// The hash of `site_name`.
    pub site: SiteId,
    /// What the holder may do.
    pub role: Role,
    /// The site's uplink.
    pub uplink: Uplink,
    /// The holder's key.
    pub public_key: PublicKey,
    /// The key of the site authority that issued the certificate, if one did.
    pub issuer_key: Option<PublicKey>,
    /// The earliest expiry in the chain, in Unix milliseconds.
    pub expires_ms: i64,
    /// The certificate that was verified.
    pub certificate: Certificate,
}

impl Identity {
    /// Whether it differs from `former` only in a later expiry. Every revocation then covers both or neither.
    pub fn is_renewal_of(&self, former: &Identity) -> bool {
        let get_holder = |identity: &Identity| {
            let keys = (identity.public_key, identity.issuer_key);
            (identity.node, identity.role, identity.uplink, keys)
        };
        get_holder(self) == get_holder(former) && self.expires_ms > former.expires_ms
    }
}

/// The fleet authority's own certificate, against which all others are verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustRoot {
    certificate: Certificate,
    public_key: PublicKey,
    fleet_name: Arc<str>,
}

impl TrustRoot {
    /// Accepts a self-signed CA certificate.
    pub fn new(certificate: Certificate) -> Result<Self, IdentityError> {
        let (root, issuer) = certificate.parse_chain()?;
        let is_root = issuer.is_none()
            && root.x509.is_ca()
            && root.verify_signature(&root.public_key).is_ok();
        let common_name = root
            .x509
            .subject()
            .iter_common_name()
            .next()
            .and_then(|name| name.as_str().ok());
        let fleet_name = common_name
            .filter(|_| is_root)
            .ok_or(MalformedCertificate("not a self-signed CA certificate"))?
            .into();
        Ok(Self {
            public_key: root.public_key,
            fleet_name,
            certificate,
        })
    }

    /// Parses the fleet authority's `CERTIFICATE` block.
    pub fn from_pem(text: &str) -> Result<Self, IdentityError> {
        Self::new(Certificate::from_pem(text)?)
    }

    /// The self-signed certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// The fleet authority's key.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// The fleet's name.
    pub fn fleet_name(&self) -> &str {
        &self.fleet_name
    }

    /// Verifies the chain. Expiry is left to the transport, so that stored logs stay verifiable.
    pub fn verify_certificate(&self, certificate: &Certificate) -> Result<Identity, IdentityError> {
        match self.inspect_certificate(certificate)? {
            (identity, false) => Ok(identity),
            (_, true) => Err(MalformedCertificate("a CA certificate is not an identity")),
        }
    }

    /// Like [`Self::verify_certificate`], but accepts a site authority too, and returns whether it is one.
    pub fn inspect_certificate(
        &self,
        certificate: &Certificate,
    ) -> Result<(Identity, bool), IdentityError> {
        let (holder, issuer) = certificate.parse_chain()?;
        let issuer_key = issuer.as_ref().map(|issuer| issuer.public_key);
        holder.verify_signature(&issuer_key.unwrap_or(self.public_key))?;

        let subject = holder.parse_subject()?;
        let mut expires_ms = holder.get_expiry_ms();
        if let Some(issuer) = issuer {
            check_scope(&self.verify_site_authority(&issuer)?, &subject)?;
            expires_ms = expires_ms.min(issuer.get_expiry_ms());
        }
        let identity = Identity {
            node: NodeId::from_names(&subject.site_name, &subject.name),
            site: SiteId::from_name(&subject.site_name),
            name: subject.name,
            site_name: subject.site_name,
            role: subject.role,
            uplink: subject.uplink,
            public_key: holder.public_key,
            issuer_key,
            expires_ms,
            certificate: certificate.clone(),
        };
        Ok((identity, holder.x509.is_ca()))
    }

    pub(crate) fn verify_site_authority(
        &self,
        issuer: &ParsedCertificate<'_>,
    ) -> Result<Subject, IdentityError> {
        issuer.verify_signature(&self.public_key)?;
        if !issuer.x509.is_ca() {
            return Err(MalformedCertificate("issuer is not a CA certificate"));
        }
        issuer.parse_subject()
    }
}

/// Checks that the site authority `issuer` may issue `subject`.
pub(crate) fn check_scope(issuer: &Subject, subject: &Subject) -> Result<(), IdentityError> {
    if subject.role == Role::Node
        && subject.site_name == issuer.site_name
        && subject.uplink == issuer.uplink
    {
        Ok(())
    } else {
        Err(IdentityError::OutOfScope(issuer.site_name.clone()))
    }
}
