# A roster in pages

**Decision.** A sync is answered in pages that double from 8 to 128 KiB, and the asker says which updates of an unfinished list it holds.

## The problem

An office answered a `Sync` with at most 64 KiB, on the theory that the next sync would go on from there. But a node's versions name the last point at which a list
was *whole*, and an import is sealed only by its last update. So every sync fetched the same first 1,200 offices. Tests had always handed the roster to the relays directly.

## Options

| design | verdict |
| --- | --- |
| Seal every update of an import | Rosters that are already signed would stay stuck. |
| No cap | Every relay that is behind asks, so a new office would upload its roster 240 times, and a jammer could ask at will. |
| Name the highest version with none missing below it | An update that was overwritten is missing for good, so it sticks at the first one. |
| **Pages, asked for one by one** | The asker can drop a slow source, and the answerer keeps only the question and a count. |

Pages alone had a flaw that showed on paper. After an interruption a new source starts from the top, and its first megabytes bring no news. Meanwhile the node asks another peer each
second, each starts from the top too, and on a thin link none gets through. A relay that missed one pushed update of 625 would also fetch all 3 MB again. So a `Sync` lists the runs of
versions that are held. With that, progress never rests on one peer.

Eight relays are asked at once when they claim newer rules, since six may be jammers. That is why first pages are small. A source is dropped only when others brought at least half as much
news as it sent, so a jammer cannot end an honest fetch by dribbling.

An office is a source at length only until seven relays have shown its lists. Otherwise six jammers could each draw megabytes from a thin uplink in one burst.

## Result

30,000 offices were imported into one office's folder before its first start, with 44 relays and one other office as real processes on loopback. With `0be0663`, after 60 s none
of the 45 had the roster, and the office held 1,250. With pages all had it after 9.7 s, on a busy machine. One run of each.

## Other caps on a reply

| cap | at the limit |
| --- | --- |
| A stranger has 6 s to hand over its enrolment | It came last in a large roster, and now comes right after the charters. |
| 512 bytes a second for one asker | An answer that has begun is finished. The asker then turns to another peer. |
| 256 runs of held versions | The rest are sent again. |
| 1,024 buckets of claims | A differing bucket is sent whole: 30 claims at 30,000 offices. Claims need no seal, so each page is progress. |
| An operator's ration: twice its slots | A whole list fits, twice. |
| One card from an office in 10 minutes, at each relay | Other relays take it, and "Published" does not wait for cards. |
| 64 sites in a link report | The others count as far away. |
