//! The production protocol under the simulator. Every time in these tests is virtual, so none depends on the machine.

mod channels;
mod command;
mod deadlines;
mod epochs;
mod isolation;
mod marks;
mod twins;
mod crashes;
mod crowds;
mod explored;
mod hostile;
mod limits;
mod links;
mod planted;
mod recovery;
mod regressions;
mod relays;
mod rollbacks;
mod spacing;
mod streams;
mod support;
