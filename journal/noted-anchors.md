# Relays note the anchor's term

**Decision.** "Published" waits for every *term* that relays have seen act: an office, its key, and the rank of the profile in which it claimed the duty.
Only three signed words end one: that key's later profile, the delegate's word that this very term is stopped, and a voiding of the key.

## The problem

Whom to wait for was read from the roster's roles, and [those can be erased](bugs/anchor-loses-its-role.md) while the anchor is cut off. The first fix remembered office ids in memory, and
asked the roster whether each still claimed the duty. So a restart forgot the anchor, and so did a rotation that suspended its key, since a profile ends with its key.
The mistake in both was to take the *absence* of a claim for its end.

## Options

Only the last was built. The others fell by reasoning.

| design | verdict |
| --- | --- |
| Roles of anchors survive every handover | It needs a case each for the pin, `--drop-rest`, `--bring-back-all`, a restored delegate and a suspended key. |
| The claim encloses the delegate's naming | A retired key's naming must count, so its thief could stop publication for ever with new claims. |
| Each relay keeps a note on its disk | At 5% churn an hour, two thirds of the notes are gone after 22 hours of a cut. |
| **That, and pongs tell of notes that the roster does not show** | One small file. A calm pong is as long as before. |

No new round was needed. An anchor already served only after a quorum had shown its claim, and the lists' digest now covers the term and not only the id. Any later quorum has an honest relay
that noted it, or that took the note from seven others. Offices keep no file: relays hold the publication up, and tell the office why.

## Wrong guesses

- One role bit for "stopped" seemed enough. But an old export or a restored delegate brings an old bit back, after that office has been named again. The roles now hold 24 bits of the term's hash.
  A stopped anchor that is named again therefore claims a new term, and holds nothing up before it runs.
- `--former-is-stopped` first named only the terms that its office knew. One that was claimed a second before was missed, and `anchor_outlasts_rotations` stuck in 5 runs of 8, after passing once.
  The command now signs again for each term that relays tell of as it publishes.
- A counter of terms in the profile would have been smaller than a rank. An office that is restored offline sets it back, and its note would then never end.

## What it costs

An anchor whose key a rotation suspends cannot lay its duty down, even if it runs. Nothing is published until `take-over` adopts it, or a person says that it is stopped.
The same goes for an anchor that a thief of the delegate's key enrolled.

The note is written just after the pong that shows the claim. A relay that loses power in between gets the claim again from the roster, or the note from seven others.

## Tests

`restarts_forget_anchor_with_no_role`, `an_anchor_whose_key_a_rotation_suspends_is_awaited_through_restarts_and_a_whole_new_fleet` and `an_old_word_that_the_anchor_is_stopped_ends_no_later_term`.
