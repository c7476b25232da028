# A bad header of its log kept a lone member from starting

**Found by.** The developers (models), beside [an unreadable sector there](unreadable-log-stops-a-lone-member.md).

**Cause.** A file whose header does not open was given up only with company. But a lone member's database has all that it confirmed.

**Fix.** One rule covers both kinds of damage. A lone member of 0.6 still refuses at its upgrade.

**Test.** `members/bad_header_stops_a_lone_member.py`

**A wrong turn.** The library then deleted a lone log that it was given the wrong key for. An independent tester (a model) saw `the_log_is_encrypted_and_a_restart_keeps_it` fail. It now gives one up only if the replica has been read under that key, as an office's always has.
