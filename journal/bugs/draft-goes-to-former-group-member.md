# A draft to a group went to an office that had left it

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** The delegate changed the group while the draft lay. The office that had left got it, and the new one did not.

**Cause.** Choosing a group only copied its offices' names into the draft.

**Fix.** A draft keeps its sites and groups, and the office works out their members at Send, [under confirmed rules](../bulletins-under-confirmed-rules.md). The form names the group, and lists its offices.

**Test.** "a draft to a group goes to those who are in it when it is sent, and to those who were chosen by name", in `tests/browser/headquarters.test.js`.

**What is left.** A draft that 0.6 saved has only names, and goes to those. So does Send again.
