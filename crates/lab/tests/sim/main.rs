//! The production protocol under the simulator. Every time in these tests is virtual, so none depends on the machine.

mod bundles;
mod command;
mod crashes;
mod explored;
mod hostile;
mod links;
mod planted;
mod relays;
mod rollbacks;
mod support;
