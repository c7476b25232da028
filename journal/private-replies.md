# Which letters are private

**Decision.** The office says whether a received letter is private. A reply to one goes to its author's channel, or to `office only` if it has no author, and never falls back to another. A forward starts on `office only`.

## The problem

A channel is only a name. `health` means the same at two offices, and `amina` means two people. The page told them apart by the reader's own link, so the office's own link answered to a namesake.

## Options

| option | verdict |
| --- | --- |
| Always answer on the author's channel | Not built. A token `nurse` that reads only `health` would never see its answers. |
| The recipient knows its personal channels | Kept. It covers senders of 0.6, programs and the office's own link. It misses a mistyped name, which may be somebody's at the sender. |
| The sender marks a person's letter on a channel that she does not read | Kept, for that case. It is an ordinary field, `reply-to-author`, so the wire is unchanged. Alone it would miss the office's own link, which cannot know whose channel it writes to. |
| Warn before a reply on the common channel | Not built. The default would still leak. |

`office only` has a space, which no token's name can have.

## Costs, and what is left

- Programs see one more field on such letters.
- A link that may not write on the author's channel has its reply refused, until its user types another.
- A forward of one's own sent letter on any named channel starts on `office only`, if the link may write there, since only its recipient knows whose channel that was.
- A token that reads all channels reads `office only` too. One that may write only where it reads passes for a shared one.
