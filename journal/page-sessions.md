# The browser stores no token

## The problem

The page kept its token in `sessionStorage`, which browsers write to disk. Nobody could sign out, and the header did not say whose link was in
use. So whoever typed the page's address in that tab was in the last person's mail, and Back showed it in two more ways. Words that a full disk had refused were
stored in the clear, and so had to be dropped whenever the reader was in doubt. An independent tester (a model) found each.

## The credential

| option | verdict |
| --- | --- |
| The token in memory only | Not built. Each reload would ask for it. |
| A table of sessions | Not built. Signing out would end every copy, but each tab would write to the members' log four times a minute. |
| A span of the office's running time | Not built. It bears any outage, but a credential would still work the morning after a shutdown. |
| The page signs its own, with a key in memory | Not built. It needs the browser's clock, and its cryptography, which plain HTTP lacks. |
| **A MAC over a span of time and the token's owner** | Kept. The page renews it every 15 s. |

Five minutes alone would lock an open page in any longer outage. So the page also holds a renewal of a week, in memory, and drops that when it finds
that it has not run for five minutes. My first version signed out at that point. But a page cannot tell a sleep from a corrected clock, and two
tests move the browser's clock. Now the office judges the stored credential, by its own.

The MAC's key needs the file `token` as well as the token's digest. With the digest alone, a backup would open the live office. The price is that
members whose `token` files differ refuse each other's sessions. A member that passes a request on has judged its credential, so the keeper checks only the token.

## Who is at the screen

Only a reload takes up the stored credential. I guessed that the navigation's `type` tells one. In Chromium a reload of the error page, which is
what a reload during a restart ends on, has the type `navigate`. The key of the history's entry changes then too. `navigation.activation` says
`replace` for it and `push` for a typed address, in both browsers. Entering the address that is shown is also `replace`, so the page always
puts a view's name in its own.

A document still has [one link for life](one-link-for-each-document.md). With `#token=` gone, a link is never offered to a tab that has one, and
the offer, its two timers and the numbering of links are deleted.

## Unsaved words

They are encrypted with AES-GCM, under a key that the office derives for the token. The browser's cryptography is asynchronous and a page that
is left has no time for it, so each change is stored at once. A key stream made ahead would work at the last moment, but has no integrity. The copy can be one
key behind, so a revived draft goes on under a new editor, and the worst case is two drafts. A locked page keeps retrying, so that an Undo stays unfinished, and
is stored for its holder.

A save used to clear a draft's removal, so a late one revived it. It now leaves the mark, and says so in its answer. Refusing it would have made the
tab fork, which revives the draft under another id. Only a tab whose form still shows the draft forks.

## What an independent tester (a model) found

| showed | change |
| --- | --- |
| A tab whose page was not running missed a sign-out, and then opened the mail. | A mark in `localStorage` replaces the broadcast. A stored credential counts only while the mark stands. |
| A laptop that woke out of the office's reach kept the open letter on its screen. | The page clears itself once it finds that it has slept. The office still judges the credential, so a corrected clock costs only a redraw. |
| A reloaded page had no Sign out until the office answered. | The button shows whenever the tab has a link. |
| With different `token` files, the page got 401 at each member but the keeper. `member add` copies the file, but the guide has it changed on every machine in turn. | The keeper takes the first member's word for the MAC, as it did for the span. Deriving the MAC from the office's key would serve a load balancer too, but then changing `token` would end no session. |
| The guide said that a copied credential holds only until it lapses. | It now says that the copy can be renewed. |

These showed nothing:

- Firefox 153, driven by Marionette, asked for the token after Back from its cache, a duplicated, reopened or unloaded tab, and a session that was restored
  after a quit or a kill. No test keeps that, since Playwright cannot reach those.
- Both browsers were stopped for 305 s by the real clock. They locked within 2.5 s of waking, and the unsaved words came back after signing in.
- Members with clocks ten minutes ahead and behind each served their own sessions, and all refused them after a revocation.
- A program that took the real port between two requests got no credential from a page that stayed open, nor a token that was typed into it.

"A letter's warning stays…" once timed out in Firefox. It restarted the recipients as soon as Cancel was pressed, and delaying that request by 5 s
makes it time out. It now waits for the cancel. The first failure left no log, so this is only the likely cause.

## What is left

- The last save of a page that is being left cannot wait for a proof. A program that has taken a plain port since the page's last request, at most about
  2 s earlier, gets those words and the credential. Without that save, closing a tab would lose its last words.
- While another program has the port the page looks locked, and it opens again by itself when the office is back. Sign out prevents that.
- From reading: behind a load balancer, members need one `token` file and clocks within five minutes.
- Over plain HTTP to another machine nothing unsaved outlives a reload.

## Ending a session

A copy of the credential could be renewed for ever, even after Sign out. Each credential now names its session, a random number that renewals keep, and signing out records that number.

| option | verdict |
| --- | --- |
| The stored credential cannot be renewed | Not built. A reload has nothing else. |
| Signing out ends all of the token's sessions | Not built, though it is one counter. People who share a token would sign each other out. |
| **One document for each token, with the sessions that have ended** | Kept. Only a sign-out writes, so the objection to a table of sessions does not hold. An entry goes after two weeks. The 1,001st ends all of that token's sessions, which bounds the document. |

A sign-out that cannot reach the office within 3 s ends only the browser's copy. So does one in a tab that the browser has unloaded.
