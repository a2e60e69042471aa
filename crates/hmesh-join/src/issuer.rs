//! Decides join requests. Each admitted node is recorded as `joined/SITE/NAME.toml`, which counts as
//! a use of its token, and gives later nodes its address.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hmesh_credentials::{Registry, list_directory, write_text_file};
use hmesh_identity::Uplink;
use hmesh_proto::{Address, MeshConfig, PeerConfig, SiteConfig};
use hmesh_runtime::config::read_toml;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::messages::{Application, Grant, Reply, Request};
use crate::token::{TokenTerms, get_terms_path};

const JOINED_DIRECTORY: &str = "joined";
const LOCK_FILE: &str = "serve.lock";
const SEEDS_PER_SITE: usize = 3;

#[derive(Serialize, Deserialize)]
struct JoinRecord {
    site: String,
    name: String,
    uplink: Uplink,
    is_outbound_only: bool,
    address: Address,
    node_key: String,
    token_key: String,
    joined_at: Timestamp,
}

pub struct Issuer {
    directory: PathBuf,
    registry: Registry,
    /// By site, in the order of joining.
    records: BTreeMap<String, Vec<JoinRecord>>,
    /// A second server would not see this one's uses of a token.
    _lock: File,
}

impl Issuer {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let registry = Registry::open(directory)?;
        let lock = File::create(directory.join(LOCK_FILE))?;
        lock.try_lock()
            .with_context(|| format!("another `hmesh ca serve` uses {}", directory.display()))?;
        let mut records = BTreeMap::<_, Vec<_>>::new();
        for site_directory in list_directory(&directory.join(JOINED_DIRECTORY))? {
            for path in list_directory(&site_directory)? {
                let record: JoinRecord = read_toml(&path)?;
                records.entry(record.site.clone()).or_default().push(record);
            }
        }
        for site_records in records.values_mut() {
            site_records.sort_by_key(|record| record.joined_at);
        }
        Ok(Self {
            directory: directory.to_owned(),
            registry,
            records,
            _lock: lock,
        })
    }

    /// Certifies the node of `request`. A node that has joined gets its certificate again, also after
    /// its token's end, since it may have missed the first reply.
    pub fn admit_node(&mut self, request: &Request) -> anyhow::Result<Reply> {
        let application = &request.application;
        let terms = self.authenticate_request(request)?;
        let (subject, now) = (terms.build_subject(&application.name), Timestamp::now());
        self.registry
            .check_enrolment(&subject, application.node_key)?;
        if !self
            .list_site(&terms.site)
            .iter()
            .any(|record| record.node_key == application.node_key.to_string())
        {
            self.record_use(&terms, application, now)?;
        }
        let expires_ms = now.as_millisecond() + i64::from(terms.certificate_days) * 86_400_000;
        let grant = Grant {
            fleet_certificate: self.registry.get_trust_root().certificate().clone(),
            certificate: (self.registry).certify_key(&subject, application.node_key, expires_ms)?,
            mesh: toml::to_string(&self.build_mesh_config(terms))?,
        };
        Ok(Reply::new(
            grant,
            application,
            self.registry.get_authority().private_key(),
        ))
    }

    fn authenticate_request(&self, request: &Request) -> anyhow::Result<TokenTerms> {
        ensure!(
            request.application.authority_key
                == self.registry.get_authority().private_key().public_key(),
            "the token is from another authority than this server's, which is of the fleet {}",
            self.registry.get_trust_root().fleet_name()
        );
        ensure!(
            request.is_authentic(),
            "the request's signatures are invalid"
        );
        let path = get_terms_path(&self.directory, request.application.token_key);
        ensure!(path.exists(), "the token is unknown or has been cancelled");
        read_toml(&path)
    }

    fn list_site(&self, site: &str) -> &[JoinRecord] {
        self.records.get(site).map_or(&[], Vec::as_slice)
    }

    /// It precedes the certificate, so that a crash cannot give a token a further use.
    fn record_use(
        &mut self,
        terms: &TokenTerms,
        application: &Application,
        now: Timestamp,
    ) -> anyhow::Result<()> {
        ensure!(
            now < terms.expires_at,
            "the token expired at {:.0}",
            terms.expires_at
        );
        let (records, token_key) = (
            self.list_site(&terms.site),
            application.token_key.to_string(),
        );
        let use_count = records
            .iter()
            .filter(|record| record.token_key == token_key)
            .count();
        ensure!(
            use_count < terms.uses,
            "the token is used up: --uses was {}",
            terms.uses
        );
        ensure!(
            records.iter().all(|record| record.name != application.name),
            "another key has joined as {}: choose a new name",
            application.name
        );
        let record = JoinRecord {
            site: terms.site.clone(),
            name: application.name.clone(),
            uplink: terms.uplink,
            is_outbound_only: terms.is_outbound_only,
            address: application.address.clone(),
            node_key: application.node_key.to_string(),
            token_key,
            joined_at: now,
        };
        let directory = self.directory.join(JOINED_DIRECTORY).join(&record.site);
        write_text_file(
            &directory,
            &format!("{}.toml", record.name),
            toml::to_string(&record)?,
        )?;
        self.records
            .entry(record.site.clone())
            .or_default()
            .push(record);
        Ok(())
    }

    /// Adds the nodes and sites that have joined to those that `terms` lists.
    fn build_mesh_config(&self, terms: TokenTerms) -> MeshConfig {
        let mut mesh = terms.mesh;
        let is_listed =
            |record: &&JoinRecord| mesh.peers.iter().any(|peer| peer.name == record.name);
        let peers = self
            .list_site(&terms.site)
            .iter()
            .filter(|record| !is_listed(record));
        let peers = Vec::from_iter(peers.map(|record| PeerConfig {
            name: record.name.clone(),
            address: record.address.clone(),
        }));
        mesh.peers.extend(peers);
        for (name, records) in &self.records {
            if *name != terms.site && mesh.sites.iter().all(|site| site.name != *name) {
                let open = (records.iter()).filter(|record| {
                    record.uplink == Uplink::Terrestrial && !record.is_outbound_only
                });
                mesh.sites.push(SiteConfig {
                    name: name.clone(),
                    uplink: records[0].uplink,
                    seeds: Vec::from_iter(
                        open.take(SEEDS_PER_SITE)
                            .map(|record| record.address.clone()),
                    ),
                });
            }
        }
        mesh
    }
}
