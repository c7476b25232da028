# By default the key lies beside the data

**Found by.** A review of the documents against the promises.

**How it shows.** Whoever seizes a machine with default settings can read its mail. `tests/bugs/known/key_beside_data.py` shows it.

**Why no default can fix it.** An office must come back from a power cut with nobody there. All that it needs for that is on the machine, or
given to whoever has the machine, so its holder can do the same. A secret that the holder lacks must come from a person, a stick or a chip
that the product cannot assume. `key lock` takes each of those, and `init office` and `doctor` say what is at risk without one.

**Not tried.** Making `init office` refuse until the operator has chosen. It would break every documented set-up, and protect no machine
whose operator then chose the same. Nobody else has tried to refute this yet.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Refuse to run with an
unlocked key, at the cost of unattended restarts.
