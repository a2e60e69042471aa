//! Query parameters.

use std::convert::Infallible;

use axum::extract::FromRequestParts;
use axum::http::Uri;
use axum::http::request::Parts;
use hmesh_alerts::ApiError;
use hmesh_correlate::Key;

use crate::driver::MeshHandle;

/// The query string. A name may repeat, which axum's `Query` does not support.
pub struct Parameters(Vec<(String, String)>);

impl<S: Sync> FromRequestParts<S> for Parameters {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self::from_uri(&parts.uri))
    }
}

impl Parameters {
    /// Decodes the query of `uri`.
    pub fn from_uri(uri: &Uri) -> Self {
        let query = uri.query().unwrap_or_default();
        Self(
            form_urlencoded::parse(query.as_bytes())
                .into_owned()
                .collect(),
        )
    }

    fn get_all(&self, name: &'static str) -> impl Iterator<Item = &str> {
        self.0
            .iter()
            .filter(move |pair| pair.0 == name)
            .map(|pair| pair.1.as_str())
    }

    /// Returns the value of the parameter `name`.
    pub fn get_optional(&self, name: &'static str) -> Option<&str> {
        self.get_all(name).next()
    }

    /// Returns the value of the parameter `name`, or the reply to a request without it.
    pub fn get_required(&self, name: &'static str) -> Result<&str, ApiError> {
        self.get_optional(name)
            .ok_or_else(|| ApiError::bad_request(format!("missing query parameter `{name}`")))
    }

    /// Returns the keys that the parameters `rule` and `value` can name: the fleet's, then the one of
    /// this node's site.
    pub fn build_keys(&self, mesh: &MeshHandle) -> Result<Vec<Key>, ApiError> {
        let name = self.get_required("rule")?;
        let rules = mesh.get_rules();
        let rule = rules.find_rule(name).ok_or_else(|| {
            ApiError::not_found(format!("no alerting correlation rule is named {name:?}"))
        })?;
        let values: Vec<_> = self.get_all("value").collect();
        let identity = mesh.run_query(|mesh| mesh.get_identity());
        rule.build_site_keys(&values, &identity.site_name)
            .map_err(ApiError::bad_request)
    }
}
