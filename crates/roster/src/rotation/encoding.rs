//! Pins and pages are signed or hashed, so one that says no more than 0.6 could must keep that version's bytes.

use super::pin::{Annex, ClosedBy, Page, Pin};
use crate::PublicKey;
use crate::list::delta::ListId;
use serde::{Deserialize, Serialize};
use splitmesh_flow::OperatorId;
use std::num::NonZeroU32;

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedPin {
    list: ListId,
    pages: Vec<[u8; 32]>,
    is_theft: bool,
    ending: PinEnding,
}

#[derive(Serialize, Deserialize)]
enum PinEnding {
    Charter,
    NewKey,
    Office(PublicKey, [u8; 32]),
    SealedBefore(NonZeroU32, ClosedBy),
}

impl From<Pin> for EncodedPin {
    fn from(Pin { list, pages, is_theft, closed_by, sealed_before }: Pin) -> Self {
        let ending = match (NonZeroU32::new(sealed_before), closed_by) {
            (Some(epoch), _) => PinEnding::SealedBefore(epoch, closed_by),
            (None, ClosedBy::Charter) => PinEnding::Charter,
            (None, ClosedBy::NewKey) => PinEnding::NewKey,
            (None, ClosedBy::Office { key, closing }) => PinEnding::Office(key, closing),
        };
        Self { list, pages, is_theft, ending }
    }
}

impl From<EncodedPin> for Pin {
    fn from(EncodedPin { list, pages, is_theft, ending }: EncodedPin) -> Self {
        let (sealed_before, closed_by) = match ending {
            PinEnding::SealedBefore(epoch, closed_by) => (epoch.get(), closed_by),
            PinEnding::Charter => (0, ClosedBy::Charter),
            PinEnding::NewKey => (0, ClosedBy::NewKey),
            PinEnding::Office(key, closing) => (0, ClosedBy::Office { key, closing }),
        };
        Self { list, pages, is_theft, closed_by, sealed_before }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedPage {
    subject: Subject,
    epoch: u32,
    entries: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Subject {
    Offices,
    Roles,
    Relays(OperatorId),
    OfficesWith(Annex),
}

impl From<Page> for EncodedPage {
    fn from(Page { list, epoch, entries, annex }: Page) -> Self {
        let subject = match list {
            ListId::Offices if annex == Annex::default() => Subject::Offices,
            ListId::Offices => Subject::OfficesWith(annex),
            ListId::Roles => Subject::Roles,
            ListId::Relays(operator) => Subject::Relays(operator),
        };
        Self { subject, epoch, entries }
    }
}

impl TryFrom<EncodedPage> for Page {
    type Error = &'static str;

    fn try_from(EncodedPage { subject, epoch, entries }: EncodedPage) -> Result<Self, Self::Error> {
        let (list, annex) = match subject {
            Subject::OfficesWith(annex) if annex == Annex::default() => return Err("a page has only one encoding"),
            Subject::OfficesWith(annex) => (ListId::Offices, annex),
            Subject::Offices => (ListId::Offices, Annex::default()),
            Subject::Roles => (ListId::Roles, Annex::default()),
            Subject::Relays(operator) => (ListId::Relays(operator), Annex::default()),
        };
        Ok(Self { list, epoch, entries, annex })
    }
}
