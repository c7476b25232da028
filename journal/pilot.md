# What a pilot tripped over

Version 0.3 was tried as a head of IT and office staff would use it. The features worked, and the faults were at their edges. Each
fix below has a test, and each of those tests was run against the binary of `0be0663`, where it fails.

## A renewed certificate

SIGHUP killed the office, and a renewal needed a restart.

| option | against it |
| --- | --- |
| Reload on SIGHUP | A renewal with no hook still expires in service, while `doctor` reads the new file and is content. |
| A timer that reads the files | A window in which the file and the served certificate differ, and one more wake-up on an idle office. |
| **Hash the two files at each handshake, and parse them when that changes** | Two small reads beside a signature. |

With the third, what `doctor` reads is what is served, so it needs no word from the office. A pair that does not match leaves the last good one
in force, since a renewal writes two files. SIGHUP is only caught and dropped. The warning comes 30 days ahead, or a quarter of the
certificate's life if that is less: a fixed 30 days would warn of every 90-day certificate on the day that it is due for renewal, and of a 6-day one always.
The dates are read with the parser's lenient profile, since a strict one would have stopped an office that starts today on a certificate with a long serial number.

## A relay's metrics

1,100 idle connections took the files that links need. The office's API already had a table that bounds connections by who holds them, so the
relay now uses that listener (`api/listener.rs`) in place of the web framework's own, and takes its 40 files off the links' limit.

## A proxy's password

The URL went through a general URL parser. That ends the authority at `#`, so `http://me:12#34@gate` became the host `me`, port 12, and the log
showed `me:12`. The login is now cut off at the last `@` before anything is parsed, and is kept as bytes, since `%E9` is not UTF-8. Looking for the rest
of the kind found a second leak: the TOML parser quotes the line of any error, so a missing quotation mark printed the whole password. Errors in the
settings now give the line's number and key only.

## Audits

`gather` with no dates passed an export of another month. An option alone would have left that the default, so without dates it holds each export to the period that
most have. `check` does not, since checking a year's exports together is its use. An export also says when it was made, because one taken
on the 15th with `--until` the 31st claimed the whole month. The guide's pipe sent an empty message when the export failed; it now goes through a file.

## The page

- **Trouble in the fleet** was judged twice, by the command and by the page, each on its own clock. The observer now judges it once, on the relays' time, by which reports are dated.
- **A cancelled letter.** The sender knows each part's fate, and now shows it. The recipient cannot know that a missing part was cancelled: it sees only a skipped
  position, whose envelope never came. A closing message would tell it, but programs would read that as mail. So the page says how many parts are there, and that
  the rest may have been stopped.
- **A renamed office.** Drafts held names. The reported fault was an error on sending, but the same cause sent a draft to the *wrong* office if the name had passed to
  another. A draft now keeps the id that each name had when it was chosen.
- **Arabic.** The guess was that the Snowball stemmer would be the whole fix. It does not take off a lone ل, or و before the article, since those may begin a word, and it
  gave a plural and its singular different stems by taking one for a verb. Search is by the starts of words, so extra readings cost little: each word is filed
  with every run of proclitics taken off, and each reading is stemmed with the article before it, which makes the stemmer treat it as a noun.
- **A double click on Remove** pressed the filter that took the button's place. Three tries. The click count alone misses double taps, and Firefox under its driver. Adding
  "same place within 500 ms" swallowed a real click when a phone's layout shifted, and swallowed Enter in Firefox, whose key presses are clicks at (0, 0). It now holds only
  for the pointer, and only if the first click's button has left the document.
- A screenshot showed 54 unread of 51. The index looked for collected mail before it filed arrivals, so as many arrivals hid as many departures for one refresh.
