"""docs/applications.md, of out/OFFICE: "They go oldest first." The fault model includes a sync that fails.

Three files wait. One sync in `sending` fails, while the folder takes the oldest. Control: none fails.
"""

import time

from rig.connectors import out_folder, start_folder
from rig.disks import faulty
from rig.network import Network
from rig.verdict import CONTROL, run, until

NAMES = ["stock-1.csv", "stock-2.csv", "stock-3.csv"]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    out = out_folder(folder, hq)
    for name in NAMES:
        (out / name).write_text(name)
        time.sleep(0.1)
    start_folder(field, folder, **({} if CONTROL else faulty(folder / "sending", at=1, kind="eio")))
    until(lambda: len(hq.inbox()) == len(NAMES), 60, "not all arrive")
    if (got := [entry["filename"] for entry in hq.inbox()]) != NAMES:
        return f"they came as {got}: {folder.with_suffix('.log').read_text().splitlines()[0]}"


run(test)
