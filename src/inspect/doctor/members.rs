//! What the members of an office say of their group.

use super::Finding;
use crate::manage::member::{Concern, Survey};
use crate::output::count;
use anyhow::Result;
use splitmesh_api::{GroupStatus, MemberStatus, Status};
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

/// By one member's word, since a survey of all needs the office's key.
pub fn as_told(group: &GroupStatus) -> Vec<Finding> {
    let advice = "`splitmesh member list` at that office says more.";
    let concern = |member: &MemberStatus| {
        let signs = [
            (!member.serving, "member_down", "does not serve"),
            (member.disk_full, "member_disk_full", "is short of disk or cannot write to it"),
            (member.slow, "member_slow", "has a slow disk"),
        ];
        let (_, name, seen) = signs.into_iter().find(|(is_so, ..)| *is_so)?;
        Some(Finding::warning("members", name, format!("member {} {seen}", member.id), advice))
    };
    let (serving, spare) = (group.members.iter().filter(|member| member.serving).count(), group.failures_to_spare);
    let detail = format!("{serving} of {} serving; {spare} more can fail", count(group.members.len(), "member"));
    let summary = match group.why_not() {
        Some(why) => Finding::bad("members", "not_serving", why, advice),
        None if spare == 0 => Finding::warning("members", "no_failure_to_spare", detail, advice),
        None => Finding::good("members", detail),
    };
    std::iter::once(summary).chain(group.members.iter().filter_map(concern)).collect()
}
