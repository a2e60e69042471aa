//! Which requests enter the audit trail, and with what.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::StatusCode;
use serde_json::{Value, json};

use crate::audit::AuditTrail;

/// Longer than any valid target, and short enough for a syslog message.
const MAX_TARGET_BYTES: usize = 700;

/// Returns the action of an authorized request, unless it only lists alerts or reads the state of the fleet.
fn classify_request(request: &Request) -> Option<&'static str> {
    match request.uri().path() {
        path if path.starts_with("/v1/entity") || path == "/v1/observations" => Some("lookup"),
        _ if !request.method().is_safe() => Some("change"),
        path if path.ends_with("/lines") => Some("line_fetch"),
        path if path.ends_with("/proof") => Some("export"),
        _ => None,
    }
}

/// The query of a refused request is left out, because it may hold a misplaced token.
pub fn describe_request(request: &Request, address: IpAddr, has_query: bool) -> Value {
    let uri = request.uri();
    let target =
        (uri.path_and_query().filter(|_| has_query)).map_or(uri.path(), |all| all.as_str());
    let method = request.method().as_str();
    json!({
        "address": address.to_canonical(),
        "method": method[..method.len().min(16)],
        "target": target[..target.floor_char_boundary(MAX_TARGET_BYTES)],
    })
}

/// Writes the record when it is dropped, so that a request is recorded even if its client disconnects.
pub struct PendingRecord {
    trail: AuditTrail,
    user: String,
    action: &'static str,
    details: Value,
}

impl PendingRecord {
    pub fn begin(
        trail: &AuditTrail,
        request: &Request,
        address: IpAddr,
        user: &str,
    ) -> Option<Self> {
        Some(Self {
            action: classify_request(request)?,
            trail: trail.clone(),
            user: user.to_owned(),
            details: describe_request(request, address, true),
        })
    }

    pub fn finish(mut self, status: StatusCode) {
        self.details["status"] = status.as_u16().into();
    }
}

impl Drop for PendingRecord {
    fn drop(&mut self) {
        (self.trail).record_request(&self.user, self.action, self.details.take());
    }
}
