"""docs/store.md, "Damage": no bad block of a log loses anything.

Trigger: the sector of `store.db-wal` after its last commit cannot be read. It holds nothing that is in use. The office
must start, and its queued mail must arrive. --control: every sector can be read.
"""

from rig.disks import PAGE, logged_pages
from rig.keeping import outlasts_sector
from rig.verdict import run


def first_unused_sector(office):
    end = max(logged_pages(office).values()) + PAGE
    return (end + PAGE - 1) // PAGE * PAGE


run(lambda: outlasts_sector("store.db-wal", first_unused_sector))
