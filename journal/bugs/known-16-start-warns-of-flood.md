# A start warned of a flood in the name of an honest office

**Found by.** The project's own documents. A script showed that it needs no upgrade.

**How it showed.** An office that was upgraded while a 0.3 office sent to it, or restarted with a far lower `downlink_kbit_s`, warned of `junk_flood`.
The warning invites revoking that office.

**Cause.** What was on its way to the last start cannot be read by the new one, or is beyond any credit that it would give.

**Fix.** In the first 40 s after a start, such lanes are muted as before, and nobody is named. An honest sender gets no ack and stops. A flood
outlasts its mute, and is named then.

**Test.** `tests/bugs/outages/restart_warns_of_flood.py`.

**Cost.** A real flood that begins with a start is named about a minute later, or ten if its frames are of an unknown kind.

**Tried on paper.** Excusing all that a predecessor may have granted would let a stolen office bury a thin link after every start.
