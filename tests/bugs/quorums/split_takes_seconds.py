# Expected to fail at times: went wholly through the one owner
"""An office that is cut off with two merged operators sends through them until they notice the split."""

from rig.island import leaks_after
from rig.verdict import run


def test():
    if leaks_after(3, others=("east", "west", "coast", "lakes")):
        return "just after the merger was published, a new message went wholly through the one owner"


run(test)
