//! Which requests enter the audit trail, and with what.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::{StatusCode, Uri};
use hmesh_alerts::ApiError;
use serde_json::{Value, json};

use crate::audit::AuditTrail;

/// Short enough for a syslog message.
const MAX_TARGET_BYTES: usize = 700;
/// In a longer target, each parameter's value is recorded up to this length.
const MAX_VALUE_BYTES: usize = 256;

/// Returns the target. One that exceeds [`MAX_TARGET_BYTES`] has its parameters decoded and shortened.
fn format_target(uri: &Uri) -> String {
    let target = uri.path_and_query().map_or(uri.path(), |all| all.as_str());
    if target.len() <= MAX_TARGET_BYTES {
        return target.to_owned();
    }
    let pairs = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let pairs = Vec::from_iter(pairs.map(|(name, value)| {
        let value = value.trim();
        format!(
            "{name}={}",
            &value[..value.floor_char_boundary(MAX_VALUE_BYTES)]
        )
    }));
    format!("{}?{}", uri.path(), pairs.join("&"))
}

/// Refuses an audited request whose record could not name all its parameters.
pub fn check_target(request: &Request) -> Result<(), ApiError> {
    let byte_count = classify_request(request).map_or(0, |_| format_target(request.uri()).len());
    if byte_count <= MAX_TARGET_BYTES {
        return Ok(());
    }
    Err(ApiError::new(
        StatusCode::URI_TOO_LONG,
        format!(
            "the target has {byte_count} bytes, counting {MAX_VALUE_BYTES} of each value; the limit of the audit trail is {MAX_TARGET_BYTES}"
        ),
    ))
}

/// Returns the action of an authorized request, unless it only lists alerts or reads the state of the fleet.
fn classify_request(request: &Request) -> Option<&'static str> {
    match request.uri().path() {
        path if path.starts_with("/v1/entity") || path == "/v1/observations" => Some("lookup"),
        super::blocks::CONFLICTS_PATH => None,
        _ if !request.method().is_safe() => Some("change"),
        path if path.ends_with("/lines") => Some("line_fetch"),
        path if path.ends_with("/proof") => Some("export"),
        _ => None,
    }
}

/// The query of a refused request is left out, because it may hold a misplaced token.
pub fn describe_request(request: &Request, address: IpAddr, has_query: bool) -> Value {
    let uri = request.uri();
    let target = match has_query {
        true => format_target(uri),
        false => uri.path().to_owned(),
    };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_padded_lookup_is_recorded_with_its_entity_or_refused() {
        let entity = "field=source.ip&value=203.0.113.9";
        for (query, is_accepted) in [
            (format!("{}{entity}", "&".repeat(700)), true),
            (format!("limit={}1&{entity}", "0".repeat(700)), true),
            (
                entity.replace("203", &format!("{}203", "+".repeat(700))),
                true,
            ),
            (format!("{entity}{}", "x".repeat(2000)), true),
            (format!("{}{entity}", "a=1&".repeat(700)), false),
        ] {
            let request = Request::get(format!("/v1/entity?{query}"));
            let request = request.body(Default::default()).unwrap();
            let record = describe_request(&request, [127, 0, 0, 1].into(), true);
            let has_entity = record["target"].as_str().unwrap().contains(entity);
            assert_eq!(check_target(&request).is_ok(), is_accepted, "{query}");
            assert_eq!(has_entity, is_accepted, "{query}");
        }
    }
}
