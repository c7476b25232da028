# A closing drops nothing until a quorum shows it

**Replaced** by [a rule that asks no quorum](closings-give-nothing-back.md).

**Decision.** A node holds back an office's closing if that would drop a statement that it has. A relay takes it once a quorum shows the closed lists, and an office once seven confirmed relays do.

## The problem

A thief with the root's file and the exporting office's key could close a handover, and so drop a revocation that was published since the export.
[We had argued](roster-last-leaks.md#closing-early) that no rule can tell that thief from the honest closer. That holds for a function of the statements: both histories have a revocation and a closing, and
`retired_key_revokes` demands that the closing wins in one. But they differ in which came first *at a quorum*. We had let the closer report that, when each node can ask.

## Options

Only the last was built.

| design | verdict |
| --- | --- |
| With no anchor, only the new key closes | One line. But a rotation alone then retires no key, and a seized anchor keeps the leak. |
| A quorum of relays signs the closing | Their keys leave the roster by churn. |
| The publisher of a revocation countersigns it, and that outlasts a closing | Closed layers must be kept, and a retired key with any seized office can revoke for good. |
| **Holders ask the relays** | No format changes. A node with nothing to lose takes the closing at once, so a routine rotation is as quick as before. |

A published statement is held by a quorum whose honest relays never show the closing, and any two quorums share such a relay. The roster is still a function of its statements: only the moment
at which a node takes one has moved. Once the new key adopts the statement, the closing drops nothing, and all nodes converge.

Two things were easy to miss:

- A closing that arrives before its pin's pages drops nothing yet, and everything when they come. It is held back too.
- A roster covers the editions that it has had. One that has lost a revocation would still be confirmed by those who hold it, so it now forgets them. That guards an office which is
  told by cut-off relays in the seconds before they stop being confirmed.

## What it costs

Nodes that lacked the statement take the closing, and then refuse the statement. They are unconfirmed until `take-over`. If the old key signs in the instant between the closer's check and the
closing's spread, neither side may have a quorum, and all mail waits for that command. Before, the closing won at once. We took a stop over a leak. No test draws that race.

Commands cannot ask relays, so [a closing that comes by file](bugs/closings-by-file.md) is left out at a node's folder, and still taken at a signer's.

## Tests

`a_thief_of_the_exporting_office_drops_no_revocation_by_closing_early` moved from the roster's crate to the simulator, since the rule needs relays. `retired_key_revokes` and
`rotation_and_reissue_as_one` show the other history, and are unchanged.
