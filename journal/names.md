# Names that read alike, and slips in keys and sites

## The problem

An outside test enrolled `Abéché` twice, once with combining accents, and `Goma` again with a zero-width space and with a
Cyrillic о. `--to` then reached the wrong one. Of 40 keys with one digit changed, 22 were enrolled, since about half of all
32-byte strings are curve points. Run against 0.2.0, the sheet in
`twin_names_and_slips_in_keys_and_sites_are_caught_before_they_are_signed` enrols all six rows; five are bad.

## One key for both jobs, or two

| option | outcome |
| --- | --- |
| Unicode's skeleton of the lower-cased name, for enrolment and for lookup | Rejected on paper. The list maps `m` to `rn`, so `--to Buma` would send a secret to Burna. It maps `1` to `l`, so `Block L` and `Block 1` could not both exist, while `Ilo` and `llo` could. |
| NFKC and lower case alone | Misses the Cyrillic о and every apostrophe. |
| **A spelling for lookup; the spelling and a look for enrolment** | Chosen. Refusing a name costs one word more in it. Sending to the wrong office cannot be undone. So enrolment is suspicious and lookup is not. |

The spelling applies the confusables only to characters outside ASCII. That also joins the Arabic and Persian forms of kaf
and yeh, which differ by keyboard. It drops accents, since people without the keyboard do, and so two places that differ
only by an accent need a further word. It drops only the Latin block of accents and Arabic's vowel signs: in Devanagari
the marks are the vowels, and पटना is not पटनी.

Dropping all punctuation would make `Camp 1-2` into `Camp 12`, so a separator between digits stays. That has to happen
before the skeleton, which turns `1` into a letter.

## Twins that are enrolled already

Refusing both until one is renamed would stop a working program's mail at an upgrade, and break replies. So the comparison
of 0.2.0, lower case alone, still picks one. Only a spelling that 0.2.0 did not know is refused as ambiguous.

## Keys

A checksum of 32 bits follows the hex. Bech32 would be shorter, but a key that starts with its old form can be compared by
eye with one in an old spreadsheet. A bare key still cannot be checked.

## Sites

An office may well be where no relay is, so an unknown site cannot simply be refused. One within a slip of a relay's site is;
any other is named. Comparing with offices' sites too was tried first and dropped before it landed: where sites are towns,
near neighbours in spelling are common and harmless.
