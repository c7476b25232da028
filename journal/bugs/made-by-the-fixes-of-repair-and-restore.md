# Four bugs that the fixes of repair and restore made

Found by an independent tester (a model) before any release, and fixed.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A member that was killed during a revocation hid a token that the others still took. | It wrote its mark before the commit. | It writes it after. A kill between the two leaves no mark. | `access/interrupted_revocation_hides_a_live_token.py` |
| One unreadable token file stopped every backup. | Listing the tokens passed the error on. | It leaves that one out. | `backups/unreadable_token_stops_backups.py` |
| After a lost log, collected mail came back damaged, and stopped the reader. | The lost commits had erased its body. | The repair gives up rows whose content is gone. | `damage/repaired_lost_log_stops_the_inbox.py` |
| A draft that had just been saved again was gone, and not counted. | The same. | It is counted. It is still lost, since its older version was erased. | `damage/repaired_lost_log_drops_a_draft.py` |
