"""A file in a drop folder waits, since the office's disk has no room for it. It must not be read again at each try.

--control: the file fits.
"""

import time
from pathlib import Path

from rig.connectors import out_folder, start_folder
from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until

SIZE = 50 * MIB


def test():
    net = Network(2, 48)
    net.ready()
    (field, hub), drop = net.offices, Path("drop").resolve()
    hub.stop()
    own_disk(field, 500 if CONTROL else 80)
    (out_folder(drop, hub) / "survey").write_bytes(bytes(SIZE))
    folder = start_folder(field, drop)
    until(lambda: "refused" in Path("drop.log").read_text() or any(drop.glob("sending/*/.id")), 120, "it is not tried")
    time.sleep(20)
    if (times := int(Path(f"/proc/{folder.pid}/io").read_text().split()[1]) // SIZE) > 3:
        return f"the file is read {times} times over while it waits for 20 s"


run(test)
