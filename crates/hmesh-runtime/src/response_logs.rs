//! Gives the alert store's task access to the mesh's response logs.

use std::sync::Arc;

use hmesh_alerts::{ResponseLogs, SharingContext};
use hmesh_identity::{Role, Uplink};
use hmesh_proto::{Audience, SharedAnnotation};

use crate::driver::{MeshHandle, get_unix_ms};

impl ResponseLogs for MeshHandle {
    fn get_sharing_context(&self) -> Option<SharingContext> {
        self.run_query(|mesh| {
            let identity = mesh.get_identity();
            let vessel_names = match (identity.role, identity.uplink) {
                (Role::Console, _) => mesh.list_vessel_names(),
                (_, Uplink::Satellite) => vec![identity.site_name.clone()],
                _ => Vec::new(),
            };
            Some(SharingContext {
                annotation_version: mesh.get_shared_annotation_version()?,
                serves_store: identity.role == Role::Console || mesh.lists_verdicts(),
                identity,
                vessel_names,
                rules: mesh.get_rules(),
                voided_keys: mesh.list_voided_keys()?,
                retention_ms: mesh.get_retention_ms(),
                unix_ms: get_unix_ms() - mesh.get_clock_error_ms(),
            })
        })
    }

    fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>> {
        self.run_query(|mesh| mesh.list_shared_annotations())
    }

    fn share_annotation(&self, audience: Audience, expires_at_ms: i64, payload: Vec<u8>) -> bool {
        self.apply_mesh_input(|mesh, now| {
            mesh.share_annotation(now, audience, expires_at_ms, payload)
        })
    }
}
