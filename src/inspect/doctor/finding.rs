//! The outcome of one check.

use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Finding {
    pub check: &'static str,
    /// A stable name for scripts, if something is wrong.
    pub problem: Option<&'static str>,
    /// The same, for what deserves attention and does not stop the node.
    pub warning: Option<String>,
    pub detail: String,
    pub advice: Option<String>,
}

impl Finding {
    pub fn good(check: &'static str, detail: impl Into<String>) -> Self {
        Self { check, problem: None, warning: None, detail: detail.into(), advice: None }
    }

    pub fn bad(
        check: &'static str,
        problem: &'static str,
        detail: impl Into<String>,
        advice: impl Into<String>,
    ) -> Self {
        Self { problem: Some(problem), advice: Some(advice.into()), ..Self::good(check, detail) }
    }

    pub fn warning(check: &'static str, warning: &str, detail: impl Into<String>, advice: impl Into<String>) -> Self {
        Self { warning: Some(warning.into()), advice: Some(advice.into()), ..Self::good(check, detail) }
    }
}
