//! The TOML configuration of a console.

use std::path::{Path, PathBuf};

use hmesh_net::NetworkConfig;
use hmesh_proto::MeshConfig;
use hmesh_runtime::config::{HttpConfig, read_toml, resolve_paths};
use serde::{Deserialize, Serialize};

use hmesh_output::OutputConfig;

/// The configuration file of `hmesh console`. Relative paths start at the file's directory.
#[derive(Clone, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleConfig {
    /// Holds the verdict logs and the alert store. Created if it is missing.
    pub data_directory: PathBuf,
    /// Holds the console's key, its certificate and the fleet's root certificate.
    pub credentials_directory: PathBuf,
    /// The rules that nodes start with, against which verdicts are verified.
    pub rules_directory: Option<PathBuf>,
    /// Destinations for alerts.
    #[serde(default, rename = "output", skip_serializing_if = "Vec::is_empty")]
    pub outputs: Vec<OutputConfig>,
    /// The API and the page.
    #[serde(default)]
    pub http: HttpConfig,
    /// The sites to subscribe to.
    #[serde(default)]
    pub mesh: MeshConfig,
    /// Transport settings.
    #[serde(default)]
    pub network: NetworkConfig,
}

impl ConsoleConfig {
    /// Reads the file at `path` and resolves the relative paths in it.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut config: Self = read_toml(path)?;
        OutputConfig::prepare_sections(&mut config.outputs, path)?;
        resolve_paths(
            path,
            [
                &mut config.data_directory,
                &mut config.credentials_directory,
            ],
        );
        resolve_paths(path, &mut config.rules_directory);
        config.http.resolve_paths(path);
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_output_is_refused_with_the_file_and_the_cause() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("console.toml");
        let header = "data_directory = 'a'\ncredentials_directory = 'b'\n[[output]]\nname = 'x'";
        for (rest, expected) in [
            ("url = 'siem:514'", "console.toml:5: url must start with"),
            ("url = 'syslog+tcp://'", "console.toml:5: url has no host"),
            ("uri = 'http://siem'", "console.toml:5: unknown field `uri`"),
            (
                "url = 'http://a'\n[[output]]\nname = 'x'\nurl = 'http://b'",
                "console.toml: two outputs have the name \"x\"",
            ),
        ] {
            std::fs::write(&path, format!("{header}\n{rest}")).unwrap();
            let error = ConsoleConfig::load(&path).err().unwrap().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
