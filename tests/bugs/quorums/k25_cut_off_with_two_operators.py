"""K25: an office that is cut off with two merged operators goes on sending through them for good."""

from rig.island import leaks_after
from rig.verdict import run


def test():
    if leaks_after(70):  # longer than any relay's word lasts
        return "70 s after the merger was published, a new message went wholly through the one owner"


run(test)
