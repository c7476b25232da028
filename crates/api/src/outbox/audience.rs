//! Whom a bulletin is for.

use crate::Api;
use crate::error::{Error, Result};
use crate::types::Code;
use serde::{Deserialize, Serialize};
use splitmesh_node::runtime::Handle;
use splitmesh_roster::OfficeId;
use splitmesh_roster::names::spelling;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Enough for an office that has just started, and less than the staff page waits for an answer.
const CONFIRMING: Duration = Duration::from_secs(5);

/// All offices, or those of a site or a group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Selection {
    pub site: Option<String>,
    pub group: Option<String>,
}

impl Selection {
    /// Each that is not revoked, but for this one. Before sending to them, call [`Self::require_confirmed_rules`].
    pub fn offices(&self, own: &Handle) -> Vec<OfficeId> {
        let [site, group] = [&self.site, &self.group].map(|name| name.as_deref().map(spelling));
        let is_in_group =
            |names: &[String]| group.as_ref().is_none_or(|it| names.iter().any(|name| spelling(name) == *it));
        let is_at_site = |name: &str| site.as_ref().is_none_or(|it| spelling(name) == *it);
        (own.roster().offices())
            .filter(|(id, office)| *id != own.id && !office.revoked)
            .filter(|(_, office)| is_at_site(&office.card.site) && is_in_group(&office.groups))
            .map(|(id, _)| id)
            .collect()
    }

    /// An office that has been off or cut off may not know who has left a site or a group, and nothing asks again once
    /// the messages are accepted. Only revocation takes an office out of "all", and keying does check that.
    pub async fn require_confirmed_rules(&self, api: &Api) -> Result<()> {
        let (is_some_only, end) = (self.site.is_some() || self.group.is_some(), Instant::now() + CONFIRMING);
        while is_some_only && !api.office.ask(|office, _, now| office.status(now).rules_confirmed).await? {
            if Instant::now() > end {
                let why = "too few relays confirm this office's roster, so it may not know who is in that group or at \
                    that site: try again once it has its link, or send to each office by name";
                return Err(Error::new(Code::Busy, why));
            }
            sleep(CONFIRMING / 50).await;
        }
        Ok(())
    }

    pub fn has_nobody(&self) -> Error {
        let place = self.site.as_ref().map_or_else(|| "in the roster".into(), |site| format!("at the site {site:?}"));
        let of_group = self.group.as_ref().map(|group| format!(" of the group {group:?}")).unwrap_or_default();
        Error::new(Code::UnknownRecipient, format!("no other office{of_group} is {place}: /v1/offices lists them all"))
    }
}
