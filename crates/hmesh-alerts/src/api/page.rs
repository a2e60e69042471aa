//! The static files of the analysts' page, and the OpenAPI description.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Forbids requests to other origins, inline script, and every DOM API that parses a string as HTML.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_file {
    ($path:literal, $media_type:expr) => {
        (
            $path,
            $media_type,
            include_str!(concat!("../../web", $path)),
        )
    };
}

const CSS: &str = "text/css; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The URL path, media type and content of each file.
const FILES: &[(&str, &str, &str)] = &[
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../web/index.html"),
    ),
    embed_file!("/openapi.json", "application/json"),
    embed_file!("/assets/icon.svg", "image/svg+xml"),
    embed_file!("/assets/base.css", CSS),
    embed_file!("/assets/incidents.css", CSS),
    embed_file!("/assets/api.js", JAVASCRIPT),
    embed_file!("/assets/blocks.js", JAVASCRIPT),
    embed_file!("/assets/chain.js", JAVASCRIPT),
    embed_file!("/assets/detail.js", JAVASCRIPT),
    embed_file!("/assets/dom.js", JAVASCRIPT),
    embed_file!("/assets/entity.js", JAVASCRIPT),
    embed_file!("/assets/explanation.js", JAVASCRIPT),
    embed_file!("/assets/findings.js", JAVASCRIPT),
    embed_file!("/assets/fleet.js", JAVASCRIPT),
    embed_file!("/assets/format.js", JAVASCRIPT),
    embed_file!("/assets/list.js", JAVASCRIPT),
    embed_file!("/assets/main.js", JAVASCRIPT),
    embed_file!("/assets/plot.js", JAVASCRIPT),
    embed_file!("/assets/quarantine.js", JAVASCRIPT),
    embed_file!("/assets/route.js", JAVASCRIPT),
    embed_file!("/assets/triage.js", JAVASCRIPT),
];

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
