//! Mail that reads as delivered, though no person's link and no program's token shows it.

use super::Finding;
use crate::client::{Client, OfficeDir};
use crate::output::some_of;
use anyhow::Result;
use splitmesh_api::{InboxChannel, InboxChannels, NamedToken, Right, Way};

pub fn examine(client: &Client) -> Result<Option<Finding>> {
    let tokens = match crate::manage::token::all(&OfficeDir { dir: client.dir.clone() }) {
        Ok(tokens) => tokens,
        Err(error) => {
            let advice = "Run `splitmesh token list`, and revoke any token that is damaged.";
            return Ok(Some(Finding::warning("inbox", "tokens_unreadable", format!("{error:#}"), advice)));
        }
    };
    let readers = Vec::from_iter(tokens.iter().filter(|token| token.can.contains(&Right::Read)).map(NamedToken::scope));
    let unread: Vec<_> = (client.get::<InboxChannels>("inbox/channels", &[])?.channels.iter())
        .filter(|mail| !readers.iter().any(|reader| reader.opens(Way::Read, &mail.channel)))
        .map(|InboxChannel { channel, id, from }| format!("{channel:?} (the oldest is {id}, from {from})"))
        .collect();
    let detail = format!("no token but the office's own can read the mail on {}", some_of(&unread));
    let advice = "The channel may be mistyped. Pass it on with the link from `splitmesh page`, or make a token for it.";
    Ok((!unread.is_empty()).then(|| match readers.is_empty() {
        // This office reads all its mail so.
        true => Finding::good("inbox", detail),
        false => Finding::warning("inbox", "no_reader", detail, advice),
    }))
}
