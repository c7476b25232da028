# One link for each document

**Decision.** A document of the staff page has one token for life. Another link hides the screen at once, waits until the office has what was done under the last, empties the tab's storage, and loads a new document (`link.js`).

## The problem

A tab changed its token in place, and then emptied what it knew of. Testers found four things that it did not know of: the browser's record of typing, the copy kept for Back, the notices of work under way, and a pending Undo, which took the new token.

## Options

| option | verdict |
| --- | --- |
| Empty those four too | Not built. The list had been thought whole once before. |
| Load anew at once | Not built. It drops unsaved words, an upload and an Undo, which the first person can no longer save. |
| Hand those to the new document, under the old token | Not built. Her words and her token would stay in the next person's tab, and a file cannot be handed on. |
| **Hide, finish, load anew** | Kept. A new link cannot be checked while the office is down, so waiting for the office costs nothing more. Drafts and requests no longer carry a token. |

## Costs, and what is left

- If the first person's work takes over two seconds, the second must take a new tab: a link that waited longer [opened after its holder had left](bugs/waiting-link-opens-for-the-last-person.md).
- A file that was being saved is dropped. So are words that the office has refused, as on a full disk, of which their writer was told.
- A link that does not work leaves the last one's mail in the tab, as before. Otherwise any site could end a session, with its unsaved words.
- The test of Back runs only in Chromium.
