# A recipient warned of a flood from an office whose key had just been replaced

**Found by.** The explorer, on 0.3. It was thought to be gone, until a scenario with a thin link showed it in every run.

**How it showed.** A successor sent 1 MB at once to an office on 1 Mbit/s or less, which warned of `junk_flood` in its name. That warning invites revoking it.

**Cause.** The first window arrives ahead of the roster's update, so every tag fails, on more lanes than jammers can account for.

**Fix.** Those lanes are muted at once, as before. The office is named 10 s later, and only if its key is still the same. Bad tags were already counted against operators in that way.

**Test.** The simulator's `mutes::a_sender_with_a_new_key_is_not_accused_of_a_flood`.

**Cost.** A real flood is named 10 s later. `restart_warns_of_flood.py` watches for 10 s more, so that it can still fail.

**A wrong guess.** That mail which was under way at the change would show it best. A successor that keeps its store then asks first, and sends no blind window.
