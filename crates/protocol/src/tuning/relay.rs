/// Relays, and the table of links that offices share with them.
#[derive(Clone, Debug, Default)]
pub struct RelayTuning {}
