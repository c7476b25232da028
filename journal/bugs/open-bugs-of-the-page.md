# Open bugs of the staff page

**Found by.** Independent testers (models), in Chromium. No fix has been tried.

**Test.** Each of the first five has a test in `tests/browser/open_bugs.test.js` that is expected to fail.

| how it shows | cause | a fix to try |
| --- | --- | --- |
| A text with a file that can never fit the outbox arrives alone. | A large letter is accepted a part at a time, and nothing checks the whole first. | Begin the uploads of all large files before the text is accepted. Several tests use this fault to get a letter that is not all sent. |
| A letter to a mistyped personal channel reads "Delivered". | The office's own token reads every channel, so the recipient cannot call one unread. | Have the receipt say that no scoped token reads it. Phones no longer capitalise the field. |
| A tab shows "Draft saved", and a file that another tab has dropped. | An open form never asks for the draft again. | Fetch it with each refresh. |
| An open reply shows an office's old name. It goes to the right office. | The same. | The same. |
| Two taps 560 ms apart, on a draft's row that lies over Send, send it. | The guard is a timer of 500 ms. | Lay Send where no row can be. |
| A letter of which a program has taken a part reads "Not all here yet" in the list. The open letter names that cause too. | The inbox keeps no trace of a collected part. | Other words for the badge. |
