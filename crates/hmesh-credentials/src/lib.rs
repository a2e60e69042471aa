//! Keys and certificates on disk: credentials directories, and the [`Registry`] of an authority.

mod enrolment;
mod key_files;

pub use enrolment::{EnrolmentError, Registry, list_directory, record_revocation};
pub use key_files::{
    CERTIFICATE_FILE, KEY_FILE, KeyFileError, TRUST_ROOT_FILE, generate_private_key,
    load_or_create_private_key, read_credentials, read_identity, read_private_key, read_trust_root,
    store_renewed_certificate, write_credentials, write_private_key, write_text_file,
};
