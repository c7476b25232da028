# Letters, drafts and removal

The first page was a thin view of the API. Ten browser tests of ordinary slips all failed on it (`8fc8050`):

| slip | result |
| --- | --- |
| Another tab removes a row while the pointer rests on Remove | The wrong message was destroyed. |
| The answer to Send is lost, the form is touched, Send again | Two copies: each keystroke drew a new idempotency key. |
| Typing during a slow send; a reload | The words were erased. |
| A refused file after its text | The text went alone, unannounced. |
| Enter in an empty To box; a paused office; `lost_by_recipient`; a `+` in the token; Remove during Save | The first office; "Ready to send"; "Delivered"; locked; allowed. |

Each had a patch of a few lines, and those landed first. But most had one cause: the only copy of a letter, and the only
knowledge of whether it had gone, lived in a form.

## Where a letter lives

| option | why or why not |
| --- | --- |
| In the browser (IndexedDB) | Plain text outside the encrypted store, in no backup, and gone in a private window. Not built. |
| A flag that keeps a sent message's body | One copy for each recipient, nothing for drafts or marks, and a second lifetime in the store's erasing. Not built. |
| **Named documents in the store** | One primitive gives drafts, their files, sent copies and marks. Send is a change of state on the office's side. |

A draft is frozen by a small dispatch record before its first message is accepted, and the idempotency keys follow from the
letter's id. So the page may repeat Send for ever, from any tab, and there is no key for it to lose. The form closes at Send,
so there is nothing to type into. Files are uploaded while the user writes, once for all recipients, and Send again copies
nothing. The price is that a file is on disk twice until it is picked up.

Each save names the version that it builds on. When two tabs collide, the loser goes on under a new id: merging would be
guessing, and refusing would lose words.

## Text with its files

One MIME message would have been simplest. It would have handed programs an `.eml` where they got files before, and could not
hold a large file. So a letter stays plain messages, with a letter number, index and count in the envelope. The sender and the channel are
hashed into the item's id, so that a stolen office cannot add a file to another's letter. The text goes first, so that it does
not wait behind a film on a thin link, and the recipient sees "Not all here yet".

Accepting in commits of 32 MiB took a sender of a 512 MiB file to a peak of 109 MB. With 12 MiB, a 240 MiB file took it to 87 MB.
(Different sizes and builds, one run each. The peak is still over a field office's 64 MB, and was not traced further.) That
file took 9.7 s to upload from Chromium, 2.9 s to accept, 7.5 s to deliver over 48 local relays and 3.5 s to save.

A bulletin is the same letter with many names. The store shares one body among the messages of a commit, so it needed only a flag.

## Removal

A timer in the tab would collect nothing if the tab closed, and a confirmation dialog is clicked without reading. Remove is a mark
in the store, and the office collects an hour later. Remove is on the open message only, and opens no other, so neither a moving
list nor a double click can hit anything else.

Three cases needed thought:

- More of a letter can arrive after it was removed. A mark covers the inbox order that it saw, so the item comes back whole.
- A full disk refuses the mark, just when erasing is needed. The page then offers to erase at once.
- Remove on a letter that was still waiting looked like Cancel, and did not stop it. It is no longer offered there.

The page ignores `redelivered` for mail that merely lay in the inbox at a start. It warns only when the sender said that the message was in doubt.

## Wrong guesses

- **"Browsers put large blobs on disk."** Firefox saved 2 GiB from 512 pieces in 56 s. A private Chromium window fetched every piece,
  and then produced no file and no error: a blob over its quota fails only when read. Each piece is now read back, and a file
  of over 256 MiB goes through the browser's file dialog straight to disk. That path carried 2 GiB in 43 s, to a stand-in for the dialog.
- **The worst state speaks for a letter.** A bulletin that reached eight offices of nine read "Not delivered" in the list. A screenshot showed it; no test had.
- **Notices can stack.** At 360 px two of them covered Send. There is now one for what was last done.
- **"Too few relays"** was the banner for every `can_send: false`, which is untrue of a twin that stands down.

## Tests

Playwright's own Firefox cannot be installed from a package. It drives Debian's `firefox-esr` over WebDriver BiDi, but 1.66 sends a
command that this Firefox lacks, so it is pinned at 1.64. It hears of no download there, so the tests read the download folder.

Nearly all tests passed at their first run, which proves little. So eight faults were planted in one build, and each failed a test
of its own subject: no channel filter, erasing a letter that has grown, not counting a lost message, sending a letter again without keys, no
proof before the token, no words kept across a reload, pale text, and Enter taking the first office.

The lost message is real: the recipient's folder is deleted, and a byte is flipped late in each of the sender's blocks, which damages the
long key and spares the short sent copy. The hour and the 30 days are tested by restarting the office under libfaketime.
No real screen reader was tried, only axe-core and the roles by which the tests find things.
