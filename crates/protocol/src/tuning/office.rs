/// An office's conversations.
#[derive(Clone, Debug, Default)]
pub struct OfficeTuning {}
