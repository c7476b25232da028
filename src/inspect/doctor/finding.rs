//! The outcome of one check.

use splitmesh_api::Diagnosis;

#[derive(Debug)]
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

pub fn diagnosis(findings: Vec<Finding>) -> Diagnosis {
    let healthy = findings.iter().all(|finding| finding.problem.is_none());
    let findings = findings.into_iter().map(|Finding { check, problem, warning, detail, advice }| {
        splitmesh_api::Finding { check: check.into(), problem: problem.map(str::to_owned), warning, detail, advice }
    });
    Diagnosis { healthy, findings: findings.collect() }
}
