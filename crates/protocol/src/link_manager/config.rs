//! An office's settings for its links.

#[derive(Clone, Debug, Default)]
pub(crate) struct LinkConfig {
    /// How many standing links to keep. `None` links to every slot.
    pub links: Option<u16>,
    pub uplink_kbit_s: Option<u32>,
    pub downlink_kbit_s: Option<u32>,
}
