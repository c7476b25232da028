//! What the members of an office say of their group.

use super::Finding;
use crate::manage::member::{Concern, Survey};
use anyhow::Result;
use splitmesh_api::Status;
use splitmesh_node::folder::Folder;

/// A member that has yet to serve has no API, and is running all the same.
pub fn process(survey: Option<&Result<Survey>>, api_answer: &Result<Status>) -> Option<Finding> {
    let why_not = survey?.as_ref().ok()?.own()?.why_not().filter(|_| api_answer.is_err())?;
    let detail = format!("running, and its API waits until it serves: {why_not}");
    Some(Finding::bad("process", "not_serving", detail, "Send requests to another member meanwhile."))
}

pub fn examine(folder: &Folder, survey: &Result<Survey>) -> Vec<Finding> {
    let survey = match survey {
        Ok(survey) => survey,
        Err(error) => {
            return vec![Finding::bad("members", "no_member_answers", format!("{error:#}"), "Start them all.")];
        }
    };
    let finding = |Concern { name, is_problem, detail, advice }| match is_problem {
        true => Finding::bad("members", name, detail, advice),
        false => Finding::warning("members", name, detail, advice),
    };
    let findings: Vec<_> = survey.concerns(folder.path()).into_iter().map(finding).collect();
    if findings.is_empty() { vec![Finding::good("members", survey.summary())] } else { findings }
}
