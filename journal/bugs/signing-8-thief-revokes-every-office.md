# With every office revoked by a thief, the documented recovery reached no relay

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Each command exited 0 with "The office keeps trying". The reissue then spoilt the new key's folder: relays refused it, and it could
no longer take the old key's last updates.

**Cause.** Relays close a revoked key's link at once, and a running relay takes no file. A folder that has reissued takes nothing more from the old
key, except through `--office`.

**Fix.** A reissue through an office that relays turn away signs nothing, and names the way through a stopped relay. `--catch-up` gives a reissue the
old key's last changes from any folder or file.

**Test.** `tests/bugs/rotations/thief_revokes_every_office.py`, which now follows the guide's new steps.

**Cost.** One flag.

**Tried, and wrong guesses.** We first asked the office's roster whether its key is void. It does not know: relays close its links before the update
reaches it. Letting a revoked key hand over updates, as a stranger may, would spread the charter. But that office would still never see the thief's
last update, which the reissue needs.
