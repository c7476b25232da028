//! An office whose roster is so old that few relays in it answer fetches a new one from an operator's lasting address.

use super::Round;
use crate::links::Links;
use crate::tuning::LinkTuning;
use crate::{LinkId, Time};

#[derive(Default)]
pub(super) struct Seeds {
    link: Option<LinkId>,
    next_dial: Time,
}

impl Seeds {
    pub fn is_on(&self, link: LinkId) -> bool {
        self.link == Some(link)
    }

    pub fn dial(&mut self, round: &mut Round, links: &mut Links, tuning: &LinkTuning, rng: &mut fastrand::Rng) {
        let (now, is_offline) = (round.now, round.table.ends().is_empty());
        if is_offline {
            round.come_back_within(tuning.memory);
        }
        if now >= self.next_dial {
            self.next_dial = now + if is_offline { tuning.memory } else { tuning.retry.longest };
            self.link.take().into_iter().for_each(|link| links.close(link));
            let is_needed = (is_offline || round.is_eager) && round.table.iter().any(|(_, it)| it.lost_at.is_some());
            let seeds: Vec<String> = links.roster().seeds().filter(|_| is_needed).map(str::to_owned).collect();
            self.link = rng.choice(seeds).map(|seed| links.dial(now, vec![seed]));
        }
    }
}
