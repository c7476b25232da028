# A bulletin from an office with no link went to a group's former member

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The group changed while the sender was off. It started with no link, accepted a bulletin, and sent it to the old members once it had its link.

**Cause.** The members were read from the local roster, confirmed or not, and nothing looked again.

**Fix.** [Such a bulletin is refused as `busy`](../bulletins-under-confirmed-rules.md) until the rules are confirmed. Sites had the same fault.

**Test.** `tests/bugs/sending/offline_bulletin_reaches_former_member.py`; `with_no_relay_to_confirm_the_roster_only_a_bulletin_to_all_is_accepted`.
