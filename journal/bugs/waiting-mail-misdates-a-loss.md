# An audit passes a day whose ledgers are lost

Found by an independent tester (a model). It came with [the dating of losses](later-loss-fails-an-earlier-audit.md), and no release has it.

**Promise.** An export fails if it may lack ledgers of the period (docs/operations.md).

**How it shows.** A block with one day's 100 messages is lost. Mail of the next day is not yet collected. The first day's audit passes, with no ledger.

**Cause.** Mail that has not settled lies outside its block, and survives. The block's gap was listed behind that mail, so the export took it for earlier than all that was lost.

**Fix.** `remains_of` (crates/store/src/reader/lost.rs) lists a gap at the first lost place too.

**Test.** `audits/waiting_mail_misdates_a_loss.py`
