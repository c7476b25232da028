# With 10 Mbit/s between members, a lost disk's copies of large mail are never made again

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A blob with too few copies ... is copied by one of its holders" (docs/copies.md).

**Trigger.** An ordinary fault. The inbox has four messages of 8 MiB, which also arrive on such a line. One of their two holders loses its disk.

**How it shows.** After 120 s the lines had carried 300 MB for 32 MiB of mail, and `member list` still said that no member can be spared (3 of 3). Control, at 20 Mbit/s: whole after 15 s.

**Cause.** As in 5. A `Kind::Repair` job fails 5 s after its holders are called late, the copies that then land are erased as orphans, and the next pass begins again.

**Fix.** The writer hears when bytes of a put last moved. A job fails only after 5 s with no progress towards a holder that it could use. [The decisions](../half-broken-members.md) say more.

**Test.** `lost_copies_never_return_on_a_thin_line.py`.

**Cost.** None.
