"""A stopped office's `data` has a disk of its own, which is full. `token create` must work, or else make no token.

--control: the disk has room.
"""

from rig.disks import fill, small_disk
from rig.network import stopped_network
from rig.verdict import CONTROL, run


def test():
    office = stopped_network(2).offices[0]
    small_disk(office, 50)
    fill(office, 10 if CONTROL else 0)
    made = office.cli("token create", "reader", "--can", "read")
    if made.returncode and "reader" in office.cli("token list").out:
        return f"`token create` fails, yet the token exists: {made.err}"


run(test)
