//! What a message costs the office that handles the most.

use super::figures::number;
use crate::record::NodeUse;
use crate::workload::{Node, Workload};
use serde::Serialize;

/// Summed over its members. Only messages that were read count, so work that is wasted shows as cost.
#[derive(Serialize)]
pub struct BusiestOffice {
    pub name: String,
    pub messages: usize,
    pub cpu_us_per_message: f64,
    pub syncs_per_message: f64,
}

impl BusiestOffice {
    pub fn of(workload: &Workload, nodes: &[NodeUse], read_ms: &[Option<f64>]) -> Option<Self> {
        let mut counts = vec![0; workload.offices.len()];
        for (message, _) in workload.traffic.iter().zip(read_ms).filter(|(_, read)| read.is_some()) {
            counts[message.from] += 1;
            counts[message.to] += 1;
        }
        let (office, messages) = counts.into_iter().enumerate().rev().max_by_key(|&(_, count)| count)?;
        let names = Vec::from_iter(workload.processes_of(Node::Office(office)).map(|it| workload.name_of_process(it)));
        let own = || nodes.iter().filter(|node| names.contains(&node.name));
        let cpu_s: f64 = own().map(|node| node.cpu_s).sum();
        (messages > 0 && cpu_s > 0.0).then(|| Self {
            name: workload.offices[office].name.clone(),
            messages,
            cpu_us_per_message: cpu_s * 1e6 / messages as f64,
            syncs_per_message: own().map(|node| node.syncs as f64).sum::<f64>() / messages as f64,
        })
    }

    pub fn words(&self) -> String {
        let [cpu, syncs] = [self.cpu_us_per_message, self.syncs_per_message].map(number);
        format!("{}: {cpu} µs of CPU and {syncs} syncs for each of {} messages", self.name, self.messages)
    }
}
