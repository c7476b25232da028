# Six wrong answers of the staff page

An independent tester (a model) found these in 0.7. The first is a loss, and the second a leak.

## A letter's text went without its file

With 20 MiB for a token and 13 in use, a text with a file of 13 MiB gave 507, but the text arrived and the draft was gone. A letter of over
12 MiB was asked only whether its largest part could ever fit, so that it could wait for room between its parts. Four earlier fixes had each moved
that line for one case.

| option | verdict |
| --- | --- |
| One commit for any letter | Not built. A commit takes one upload, and a letter has up to 100. |
| Store every large file first, and then accept all | Not built. It narrows what a kill can cut, but small files still need several commits, and each upload must be kept alive meanwhile. |
| A new command that judges any number of bytes | Not built. Members judge their disks by the bytes that a command stores, so it would need a second check beside it. |
| **Ask for all the bytes by a trial upload, and let no limit refuse the rest** | Kept. Letters of up to 12 MiB did so already, so the exception goes. |

Each recipient is now asked about, where only the first was. My first version let a bulletin go to every office that had room for its text, and an
older test showed that its file then shut notes out. It passes over each that lacks room for all. An upload has at most 2 GiB, so a letter now has that in all, and not for each file. That
also bounds how far one letter can pass a limit when other mail takes the room meanwhile.

A kill or a failing disk between two commits still lets the first parts go alone. The letter then reads "Not all sent". Five tests had reached that
state through a full outbox, and now do so through a limit on the size of `bodies`. That first failed in two of them, since earlier tests had left
free room inside the file, so those two have an office each.

## A reply reached a namesake

The answer to a private letter goes on its author's channel, and a letter has one channel for all its offices. A draft now records the office
and channel of the person that it answers. While it is on that channel, the form and the office refuse any other recipient. Giving the other
offices the channel `office only` was the alternative: one letter would then have two channels, and Sent shows one.

## The rest

| showed | change |
| --- | --- |
| "No office has such a name" during an outage | An empty list is one that has not come, since a true one has this office. |
| The office's own link could not write to a colleague | Every link is offered its own office. The rule for who was is deleted. |
| Removals in an outage gave no sign, and shared one Undo | They take the path that Undo and Cancel had: a notice each, with its subject, and kept over a reload in the order of pressing. |
| A letter to a mistyped channel read "Delivered" | "At their office", which is all that is known. "Not all here yet" promised the rest, and is now "Some parts are not here". |

## Search

| option | verdict |
| --- | --- |
| Transliterate all text | Chinese homophones, and Thai words that differ by a tone, would become one word. |
| Case folding alone | Gives `ß` and `ς`, but not `œ`, `ł` or digits. |
| **`any_ascii` for Latin letters and digits only** | Kept, after the standard library's upper and then lower case. It replaces our table of digits. |

So it is not one library: Persian kaf and yeh are a table of two rows. None of the three was timed. The index keeps no positions, so `hand-over` finds any
letter with both words, and `office-2` one with `office` and `2`. A miss costs more than that.

## What an independent tester (a model) found

**Search** missed 14 of 37 pairs of text and query, in some twenty scripts and languages. The table of two rows now has seven, for the letters of Urdu and Pashto keyboards and for
the apostrophes that Unicode counts as letters. The parts of `check-point` match the starts of words, and Hebrew and Amharic lose their prepositions as Arabic does.
Three misses are left: `1,000` for `1000`, `1000` for `1 000`, and `Երևան` for `ԵՐԵՎԱՆ`.

**A letter that a kill cut short** read "Not all sent", the recipient's page counted the parts that it had, and the rest went once. But a program that read the
inbox could not tell the text from a whole letter. Entries now have the field `letter`, from what the envelope held already.

An open tab finishes such a letter by itself. Having the office's sweep do so was considered and not built, since each of these would need a rule of its own:

- A restored backup would send again the rest of a letter that was finished or cancelled since.
- The upgrade would send the rest of old letters that their writers have given up.
- On a full disk, each round would fill the room that incoming mail needs, past the outbox's limits.

**Bulletins** showed nothing. I guessed that the trial uploads for 24 offices, which run at once, would take each other's room. They do not.
