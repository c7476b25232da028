# A crash revives a lease that had lapsed

Found by an independent tester (a model).

**How it shows.** A lease of 15 s lapses at an idle office, and `extend` gives 409. After a kill and a start, the lease holds its mail for 15 s again. With 100 s between the claim and the kill, it does not.

**Promise.** A lease holds mail only until it lapses, and `extend` gives 409 from then on.

**Cause.** [Leases now outlast a start](two-commands-hold-one-message.md). An idle office stores its running time only now and then, so a crash takes that back.

**Fix.** A plain office stores its running time within a second of each lease's end, and before `extend` refuses one. At a member, the entry of that `extend` carries the time.

**Cost.** One commit for each lease that lapses at an idle office. Members that all crash can still lengthen a lease that nobody has asked about.

**Test.** `receiving/crash_revives_a_lapsed_lease.py`
