# Relays that join by themselves

**Decision.** A token is a private key that no roster lists. The operator's own relays say which of them are dead, in a roll call that also swaps roster updates.
A token holds a bounded number of slots. An offer reserves nothing.

## The problem

Thirty relays leave each hour. An independent tester (a model) needed three commands and a chosen slot for each, and two boots from one cloud-init file asked for the same slot.

## Who says that a relay is dead

| option | verdict |
| --- | --- |
| The service's own probe | A firewall between the service and one data centre gives away all its live relays. |
| The same, counted only while the service reaches a quorum's worth of relays | This was the first design. It keeps that fault. And an operator has no office to refresh its roster from: at 5% an hour, half of the others' relays are unknown in 14 hours, and the service stops for good. |
| An office beside the service | A hosting operator would hold a key that can write mail. |
| Heartbeats from the relays | Each relay would need the service's address, and a cut around the service again looks like death. |
| A roll call | Chosen: two frames, and 20 lines in the relay. Relays already know which siblings answer, and whether they have a quorum. |

Absence needs the word of most of the operator's relays. If one witness of life were enough, one jammer could keep every dead slot shut, and its operator would lose its votes within a day.

What remains: a minority of an operator's relays, cut off from the service and from their siblings for ten minutes, gives the others just what destroyed machines give. Waiting for a refused
connection would not do, since a destroyed machine is silent. They are replaced on the quorum's side only, each by a relay that answers.

## A stolen token

Never taking a live slot is not enough. A thief who takes each slot as it dies holds half of the operator in 14 hours, and with it the votes. One who fills vacancies and then falls silent does the same at once.
A rate limit only delays that. So a token's relays, dead or alive, hold at most so many slots, and a full token can replace only its own dead. The default is the policy's jammers, which quorums and plans bear. An operator that
wants one token for a whole pool must say so, and then relies on its firewall. Binding a token to address ranges was left out: a cloud's ranges are the thief's too.

The service calls the new relay's address back before it signs. A host behind a closed port, or a file with a fixed address, then wastes no slot.

## No reservations

A relay countersigns its slot, so it must hear of the slot first. A lock between offer and claim would let one stalled caller hold up all. Instead the loser of a race starts again with a new key, and offers are drawn by chance.
A host that dies between the grant and its rename leaves a relay that never runs. That is dead ten minutes later, and needs no code of its own.

The service speaks the links' TLS, so there is no certificate to make, and an impostor learns only the token's public half.

## Checks

`tests/bugs/operators/cuts_evict_nobody.py` failed in its first half with the siblings' word taken out, and in its second with the need for a quorum taken out. On 120 local relays, four
boots at once had their slots in 0.7 s. A paused relay was found gone after 10 s.
