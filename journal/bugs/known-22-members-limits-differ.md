# Members with different outbox limits answer one send differently

**Found by.** The developers (models), in 0.4.

**How it showed.** One member had a smaller `outbox_mb`. It gave 507 for a message that the others accepted.

**Cause.** Each member proposed with the limits of its own settings, and nothing compared them.

**Fix.** Members ask each other for their limits whenever the view changes, and all use the smallest. Each has the whole database, so that is the
one that is safe for all. Refusing to start on other limits was weighed, but nobody could then change them one member at a time.

**Test.** `tests/bugs/members/members_limits_differ.py`.

**Cost.** A raised limit holds only once every member has it. For a round trip after a member starts with new limits, answers can still differ.
