# Open bugs of the staff page

**Found by.** Independent testers (models), in Chromium. No fix has been tried.

**Test.** The first has a test in `tests/browser/open_bugs.test.js` that is expected to fail.

| how it shows | cause | a fix to try |
| --- | --- | --- |
| A letter to a mistyped personal channel reads "Delivered". | Only the recipient knows its channels, and its own token reads them all. | Have the receipt say that no scoped token reads it, which changes the wire. [One try failed](mistyped-channel-reads-delivered.md). To turn such a letter down would refuse good mail for the office's own link. |
| A letter of which a program has taken a part reads "Not all here yet" in the list. The open letter names that cause too. | The inbox keeps no trace of a collected part. | Other words for the badge. |
