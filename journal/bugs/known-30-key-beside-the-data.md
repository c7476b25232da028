# By default the key lies beside the data

**Found by.** A review of the documents against the promises.

**How it shows.** Whoever seizes a machine with default settings can read its mail. `tests/bugs/known/key_beside_data.py` shows it.

**Why no default can fix it.** An office must come back from a power cut with nobody there. All that it needs for that is on the machine, or
given to whoever has the machine, so its holder can do the same. A secret that the holder lacks must come from a person, a stick or a chip
that the product cannot assume. `key lock` takes each of those, and `init office` and `doctor` say what is at risk without one.

**Not tried.** Making `init office` refuse until the operator has chosen. It would break every documented set-up, and protect no machine
whose operator then chose the same.

**A reader's way, and why it was not taken.** An independent reader (a model) saw that an office could refuse to run with an unlocked key. That does
keep a seized folder shut, and it is the only thing that does. But the same step shuts the folder to the office itself after every power cut, until a
person comes: accepted mail then waits, and fails at its deadline, where the brief has it carried on across crashes. It would also stop every office of 0.4 at
its upgrade, which is promised to restart it and carry on its mail. A secret in a file that the office reads unaided is seized with the machine. So one
default cannot keep both, and the brief's threats are relays and operators, not a seized office. The choice stays with the operator, and the bug stays open.

**A further reader (a model), on that argument.** Stands. I tried a secret that the network holds, and withholds once the office is revoked. It needs
no person and no chip. But an office with no link could then not open its store to accept mail (R24), and a revoked one could not read its inbox
(P57). A chip by default protects a disk without its machine, and not a seized machine.
