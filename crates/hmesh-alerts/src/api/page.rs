//! The static files of the analysts' page, and the OpenAPI description.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Forbids requests to other origins, inline script, and every DOM API that parses a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

/// The URL path, media type and content of each file.
const FILES: &[(&str, &str, &str)] = &[(
    "/",
    "text/html; charset=utf-8",
    include_str!("../../web/index.html"),
)];

/// Returns the routes of `/`, `/assets/*` and `/openapi.json`. They hold no data and need no token.
pub fn build_page_router() -> Router {
    let mut router = Router::new();
    for &(path, media_type, content) in FILES {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get((headers, content)));
    }
    router
}
