# `recv --exec` kills a sound command on a slow disk

**Fixed.** Found by an independent tester (a model).

**How it shows.** Each sync takes 5 s. The only `recv --exec` of an office of one machine kills a command of 10 s on each of three tries, so its channel stands still. With syncs of 2 s and mail coming in, it was seen once.

**Promise.** `recv --exec` collects a message whose command exits 0. Before [that fix](two-commands-hold-one-message.md), this one did.

**Cause.** The lease of 10 s runs from before the claim's commit. The first `extend` leaves 2 s after the answer, and waits behind other commits. It gets 409 though no other claim has the mail, and the command is killed.

**Fix.** Each lost lease doubles the next ones of that `recv`, up to 80 s. Letting `extend` renew a lapsed lease was weighed, but two workers would still take the message from each other.

**Cost.** The first try or two are still killed. If such a `recv` dies, its message waits for up to 80 s.

**Test.** `receiving/slow_disk_kills_every_command.py`
