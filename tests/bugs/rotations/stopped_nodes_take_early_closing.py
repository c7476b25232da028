"""Each relay is stopped in turn, and given a roster with a thief's closing. See rig/early_closing.py."""

from rig.early_closing import leaks
from rig.verdict import run


def update_stopped_relays(net):
    for folder in net.all_relays():
        net.stop(folder)
        net.cli("roster", "update", "--dir", folder, "closed.roster")
        net.start(folder)


run(lambda: leaks(update_stopped_relays))
