# The other tab still lost its file if any draft was erased

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** As [before](edges-3-other-tab-loses-its-file.md), with an unrelated draft erased between.

**Cause.** Each erasure took every file that no letter lists.

**Fix.** It takes only its own letter's. The sweep takes the rest.

**Test.** `tests/bugs/page/other_tab_loses_file_to_any_erasure.py`.

**Cost.** None.

**What is left.** The hourly sweep could still fall between the two tabs' saves, which is [mended since](sweep-takes-another-tabs-file.md).
