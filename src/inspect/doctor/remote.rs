//! The checks that a running office makes of itself for an observer. They run no program, need no key and try no relay,
//! and they show no path of that machine.

use super::{Finding, add_own_word, examine_roster, finding, machine, members, office, readers, roster};
use crate::admin::{UNLOCKED_ADVICE, UNLOCKED_RISK};
use splitmesh_api::{Diagnosis, Examination};
use splitmesh_node::folder::{Folder, KeyPlace};

pub fn for_observer(examination: &Examination) -> Diagnosis {
    let Examination { folder, settings, roster, status, waiting, .. } = examination;
    let mut findings = examine_machine(examination);
    findings.push(Finding::good("process", format!("running version {}", status.version)));
    findings.extend(roster.office(examination.office).map(|own| roster::key(roster, own.key, Some(&status.office))));
    findings.push(roster::fleet(roster));
    findings.extend(status.group.iter().flat_map(members::as_told));
    findings.extend(machine::tls(folder, settings, Some(status)).map(|finding| match finding.problem {
        Some("bad_certificate") => Finding { detail: "its certificate or its key cannot be used".into(), ..finding },
        _ => finding,
    }));
    findings.extend(examine_roster(roster, Some(status)));
    add_own_word(&mut findings, status, roster, settings);
    findings.extend(office::held_mail(&Vec::from_iter(
        waiting.iter().filter_map(|it| Some((it.to.as_deref()?, &*it.reason))),
    )));
    findings.extend(readers::counted(examination.suspended_tokens, examination.channels_without_reader));
    findings.extend(office::warnings(status));
    finding::diagnosis(findings)
}

fn examine_machine(Examination { folder, status, .. }: &Examination) -> Vec<Finding> {
    let without_paths = |finding: Finding| {
        let detail = match finding.problem {
            Some("exposed_secret") => "the file of its key or of its token is not kept to its owner",
            Some("disk_error") => "writing to its disk, or reading from it, fails",
            Some("disk_full") => "its disk or its quota is full, or nearly so",
            _ => return finding,
        };
        Finding { detail: detail.into(), ..finding }
    };
    let unreadable =
        |_| Finding::bad("folder", "bad_folder", "its folder cannot be read", "Run `doctor` at that office.");
    let findings = [machine::secrets(folder), encryption(folder), machine::disk(folder, Some(&status.store))];
    findings.into_iter().map(|finding| finding.map_or_else(unreadable, without_paths)).collect()
}

/// It does not say where the secret is kept. Only a program could tell whether a credential is bound to a TPM.
fn encryption(folder: &Folder) -> anyhow::Result<Finding> {
    Ok(match folder.key_place()? {
        None => Finding::warning("at rest", "key_beside_data", UNLOCKED_RISK, UNLOCKED_ADVICE),
        Some(KeyPlace::File(_)) if machine::encryption(folder)?.warning.is_some() => {
            let detail = "its key is locked under a file, which whoever takes its disk has too";
            Finding::warning("at rest", "key_beside_data", detail, UNLOCKED_ADVICE)
        }
        Some(_) => Finding::good("at rest", "its key is locked"),
    })
}
