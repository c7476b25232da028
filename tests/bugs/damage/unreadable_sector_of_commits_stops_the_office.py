"""docs/promises.md, "The fault model": the promises hold "when a sync or a read fails, when a page or a body is
damaged".

Trigger: one sector of `data/commits` cannot be read. The file's other slot, the database and its log are sound. The
office must start, and its queued mail must arrive. --control: every sector can be read.
"""

from rig.keeping import outlasts_sector
from rig.verdict import run

run(lambda: outlasts_sector("commits", lambda _: 0))
