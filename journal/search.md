# Searching an encrypted inbox

Staff need to find one message among 100,000. The store encrypts subjects and bodies, erases them when they are collected, and
serves hubs where programs collect hundreds a second and nobody opens the page.

| option | why or why not |
| --- | --- |
| Search in the browser | It would fetch every body for each tab. Not built. |
| Scan the store for each search | Reading, decrypting and indexing all 100,000 took 8 to 12 s. Even a fraction of that is too slow for each keystroke. Not built. |
| An index in the store | Words on disk, or a second scheme of encryption and erasing, and a cost on every delivery. Not built. |
| **SQLite FTS5 in memory, built on demand** | Nothing on disk, and no cost where the page is unused. 58 MB and 8 s for 100,000 messages of 100 words. |

The table keeps no content and no positions. Lists are read from the store each time, 50 items, so the index can be late but never shows
what is gone. Without positions there are no phrases, and `office-2` would match any office's mail with a word that starts with 2. So
each word is filed both whole and in its parts, and a search term is matched whole. The same code strips accents, Arabic vowel marks and the article.

Each request spends at most 200 ms on catching up, newest mail first. One walk down the inbox both fills the index and finds what
programs have collected. It starts again when the index counts more messages than the store.

The store has no list of changes, so failures are found by reading unsettled messages again. At first each request spent its whole
200 ms on that, and every answer about 100,000 sent messages took 209 to 247 ms. Now nothing is read again unless the store has
committed since, and then for 40 ms: 14 to 80 ms. The price is that on a hub with 100,000 unsettled messages the count of failures can lag by some polls.

Dropping a sorted set from the cutting of words, with a release build, took the index from 12.3 s to 7.9 s. The host was loaded both times, so the cause is not isolated.

The worst case left is a single letter that starts every word of the test's vocabulary: 836 ms. A prefix index would cure it for more memory, and was not tried.
