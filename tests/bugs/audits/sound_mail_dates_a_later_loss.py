"""One block of history is lost, and the sound mail before it is of the second day too. See rig/later_loss.py."""

from rig.disks import change_database
from rig.later_loss import wrong_verdict
from rig.verdict import run

run(
    lambda: wrong_verdict(
        lambda office: change_database(office, "UPDATE history SET row = zeroblob(99) WHERE span = 1"), is_dated=True
    )
)
