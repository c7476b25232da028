//! The staff page: static files that need no token, since they hold nothing of the office's.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Only the page's own files load or run, and the browser refuses any string offered as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! asset {
    ($name:literal, $content_type:expr) => {
        (concat!("/page/", $name), $content_type, include_str!(concat!("page/", $name)))
    };
}

/// A path, a content type and a body.
type File = (&'static str, &'static str, &'static str);

/// The staff page and the first-run page share these, and differ in what `/` is.
const FILES: &[File] = &[
    asset!("style.css", "text/css; charset=utf-8"),
    asset!("icon.svg", "image/svg+xml"),
    asset!("actions.js", SCRIPT),
    asset!("api.js", SCRIPT),
    asset!("compose.js", SCRIPT),
    asset!("connection.js", SCRIPT),
    asset!("dom.js", SCRIPT),
    asset!("draft.js", SCRIPT),
    asset!("files.js", SCRIPT),
    asset!("fleet.js", SCRIPT),
    asset!("language.js", SCRIPT),
    asset!("link.js", SCRIPT),
    asset!("list.js", SCRIPT),
    asset!("main.js", SCRIPT),
    asset!("notices.js", SCRIPT),
    asset!("picture.js", SCRIPT),
    asset!("plot.js", SCRIPT),
    asset!("porch.css", "text/css; charset=utf-8"),
    asset!("porch.html", HTML),
    asset!("porch.js", SCRIPT),
    asset!("reader.js", SCRIPT),
    asset!("recipients.js", SCRIPT),
    asset!("route.js", SCRIPT),
    asset!("states.js", SCRIPT),
    asset!("unsaved.js", SCRIPT),
    asset!("words/ar.js", SCRIPT),
    asset!("words/en.js", SCRIPT),
    asset!("words/es.js", SCRIPT),
    asset!("words/fr.js", SCRIPT),
    asset!("words/porch.js", SCRIPT),
];

pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    serving(include_str!("page/index.html"))
}

pub fn porch_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    serving(include_str!("page/porch.html"))
}

fn serving<S: Clone + Send + Sync + 'static>(front: &'static str) -> Router<S> {
    [("/", HTML, front)].iter().chain(FILES).fold(Router::new(), |router, &(path, content_type, body)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers, body)))
    })
}
