# Ctrl+Z brought back the last person's letter

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** After another personal link was opened in a tab, Undo and Redo in the empty form gave the first person's To, subject and text, which were saved as the second's draft.

**Cause.** The page emptied the fields, but the browser's record of typing belongs to the document.

**Fix.** [A document has one link for life](../one-link-for-each-document.md). Entries of the tab's history also name their link, so Back no longer opens the last person's draft id, which had given an untrue "changed in another tab".

**Test.** "the browser's Undo brings back no word that was typed under the last link", in `tests/browser/handover.test.js`.
