"""docs/applications.md: "A file is sent once no program has it open for writing, and it has not changed for 5 s."

An exporter writes stock.csv anew, a row every 0.2 s, as `echo head >f; echo row >>f` does. It begins just as the folder
has found the old stock.csv quiet. A sync takes 30 ms, as on a spinning disk. Control: the exporter begins 2 s earlier.
"""

import os
import time

from rig.connectors import out_folder, start_folder
from rig.disks import faulty
from rig.network import Network
from rig.verdict import CONTROL, run, until

OLD, ROWS = b"item,count\ntents,1\nEND\n", [b"item,count\n", b"tents,2\n", b"water,9\n", b"END\n"]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    path = out_folder(folder, hq) / "stock.csv"
    start_folder(field, folder, **faulty(folder, slow_ms=30))
    until((folder / ".arriving").exists, 60, "the folder does not start")
    path.write_bytes(OLD)
    if CONTROL:
        time.sleep(3)
    else:
        until(lambda: os.listdir(folder / "sending"), 60, "the folder does not take the file", 0.001)
    for row in ROWS:
        with open(path, "wb" if row is ROWS[0] else "ab") as file:
            file.write(row)
        time.sleep(0.2)

    until(lambda: not path.exists() and not os.listdir(folder / "sending"), 90, "the folder has not sent all")
    got = [body for _, body in hq.take(3, 3)]
    if set(got) - {OLD} != {b"".join(ROWS)}:
        return f"headquarters got {got}, and `sent` has {os.listdir(folder / 'sent')}"


run(test)
