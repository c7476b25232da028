# Groups, and people

**The problem.** A bulletin went to all offices or to a site, which is a region of the network and not a country or a programme. A token that could write to a channel
could read it too, so staff could have no mail of their own. A letter on a mistyped channel read "Delivered", and no link showed it.

## Where an office's groups are kept

| option | verdict |
| --- | --- |
| In its card | No. An office signs its own card, so a stolen one could join any group. |
| Bits among its roles | No. Under 32 are free, and their names would need a list of their own. |
| A third list of the delegate's | No. Each list needs its own pins, handover and catching up. |
| In its entry, on lines after its name | Chosen. A name holds no line break, so an entry with no groups keeps its bytes and its signature. Succession, renaming and handovers carry them with no new code. |

They have 128 bytes, because 48 entries must fit in an update of 60,000 bytes, and the fullest had about 1,070 of its 1,250 already.

A repeat of a bulletin was told from another bulletin by whether the two had an office in common. That holds for sites, which do not overlap. Groups do, so a key that comes again for another group gets 409.

## People

There is no directory of users. A person is a token and a channel of one name, and the page needs one rule for that: a reply to mail on the link's own channel goes to the author's.
Each check of a channel now has to say which way it means, so none could be left as it was by oversight. Old records of tokens read as they did, since `channels` still opens both ways.

The sender cannot be told that a channel has no reader, unless each office publishes its tokens. So `doctor` at the recipient says it. Listing the inbox for that would read every envelope,
and the status is open to `metrics` tokens, which should not learn channels' names. `GET /v1/inbox/channels` takes two index lookups a channel.
An office with no reading token at all reads its mail with its own, so there the mail is named with no warning.

## Search in text with no spaces

A run of Chinese or Thai was one word, found only by its start. A dictionary would add megabytes for each script, and miss names. SQLite's trigram tokenizer finds nothing shorter than three
characters, and most Chinese words have two. So only such runs are filed as windows of three, which the index already searches by prefix. A longer word must have all its windows in the item.
The index keeps no positions, so they might lie apart: that finds too much, and never too little.

## Forward

It fetched a whole file into the browser, and then uploaded it, though Save already avoids that above 256 MiB because Chromium holds only so much. It now passes 4 MiB at a time.
Copying inside the office would spare the round trip, but needs a request that resumes, and its own rule on who may read the source.
