# An open form missed another tab's change, and a rename

**Found by.** Independent testers (models).

**How it showed.** A tab said "Draft saved" beside a file that another tab had dropped. An open reply showed its office's old name.

**Cause.** An open form never asked for its draft again.

**Fix.** `Draft.check` fetches it with each refresh. If the office has the same version, the form takes its recipients' present names. If not, it says that another tab has changed the draft. It does not load that tab's words, since a Send pressed just then would send what its user had not read.

**Cost.** One more request for each refresh while a saved draft is open.

**Test.** `tests/browser/delays.test.js`: "an open draft hears that another tab has dropped its file" and "an open reply shows its office's new name".
