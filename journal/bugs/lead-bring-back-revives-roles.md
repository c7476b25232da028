# Bringing an office's key back also undid a real removal of its roles

**Found by.** Two independent testers (models), as a lead.

**How it showed.** By reading, and then in a unit test. The agency ended an observer, a thief revoked every office, and `--bring-back` of that office
made it an observer again.

**Cause.** One name stood for the key and for the roles.

**Fix.** A name brings back only the key. The command lists the offices that have lost roles, and the usual commands give them again.

**Test.** `an_earlier_roster_brings_no_role_back_with_a_key`, which failed before.

**Cost.** Roles that the thief took must be given again one by one.

**Tried, and wrong guesses.** We first thought of a second flag, or of a second run for the roles. Only keys need a special way back, since `succeed`
refuses a void one.
