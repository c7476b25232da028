//! Tokens that are suspended, and mail that reads as delivered though no person's link and no program's token shows it.

use super::Finding;
use crate::client::Client;
use crate::output::{count, some_of};
use anyhow::Result;
use splitmesh_api::{InboxChannel, InboxChannels, NamedToken, Right, Way};

pub fn examine(client: &Client) -> Result<Vec<Finding>> {
    match client.get::<Vec<NamedToken>>("tokens", &[]) {
        Ok(tokens) => Ok(suspended(&tokens).into_iter().chain(unread_mail(client, &tokens)?).collect()),
        Err(error) => Ok(vec![unreadable(format!("{error:#}"))]),
    }
}

/// The same for an observer, who is told counts and no names.
pub fn counted(suspended: Option<usize>, channels_without_reader: usize) -> Vec<Finding> {
    let Some(suspended) = suspended else { return vec![unreadable("its tokens cannot be read".into())] };
    let findings = [
        (suspended > 0).then(|| suspension(count(suspended, "token"))),
        (channels_without_reader > 0).then(|| no_reader(&count(channels_without_reader, "channel"))),
    ];
    findings.into_iter().flatten().collect()
}

fn unreadable(detail: String) -> Finding {
    let advice = "No scoped token may work. See the office's log, and check its disk.";
    Finding::warning("inbox", "tokens_unreadable", detail, advice)
}

fn suspension(tokens: String) -> Finding {
    let detail = format!("suspended, since a revocation may have been lost: {tokens}");
    let advice = "Run `splitmesh token resume NAME` for each that should work, and `token revoke NAME` for the rest.";
    Finding::warning("tokens", "tokens_suspended", detail, advice)
}

fn no_reader(channels: &str) -> Finding {
    let detail = format!("no token but the office's own can read the mail on {channels}");
    let advice = "The channel may be mistyped. Pass it on with the link from `splitmesh page`, or make a token for it.";
    Finding::warning("inbox", "no_reader", detail, advice)
}

fn suspended(tokens: &[NamedToken]) -> Option<Finding> {
    let names = Vec::from_iter(tokens.iter().filter(|token| token.suspended).map(|token| &*token.name));
    (!names.is_empty()).then(|| suspension(names.join(", ")))
}

fn unread_mail(client: &Client, tokens: &[NamedToken]) -> Result<Option<Finding>> {
    let readers = Vec::from_iter(tokens.iter().filter(|token| token.can.contains(&Right::Read)).map(NamedToken::scope));
    let unread: Vec<_> = (client.get::<InboxChannels>("inbox/channels", &[])?.channels.iter())
        .filter(|mail| !readers.iter().any(|reader| reader.opens(Way::Read, &mail.channel)))
        .map(|InboxChannel { channel, id, from }| format!("{channel:?} (the oldest is {id}, from {from})"))
        .collect();
    let finding = no_reader(&some_of(&unread));
    Ok((!unread.is_empty()).then(|| match readers.is_empty() {
        // This office reads all its mail so.
        true => Finding::good("inbox", finding.detail),
        false => finding,
    }))
}
