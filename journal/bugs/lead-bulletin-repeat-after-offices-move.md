# A bulletin's repeat was refused once its recipients had left the site

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** 404 if the site was now empty, and 409 if it had other offices. A program would take the bulletin for unsent.

**Cause.** A repeat was told from [another site's bulletin](lead-one-bulletin-key-for-two-sites.md) only by a recipient in common.

**Fix.** The record of a key also names each site that it was sent to. Bulletins that 0.4 recorded are judged as before.

**Test.** `a_repeat_gets_its_id_though_all_its_recipients_have_left_the_site`.

**Cost.** One more copy of a keyed bulletin's list of ids. A keyed bulletin to an unknown site is refused only after its body is read.
