"""A file in the drop folder's `sending` is touched after its acceptance. Its bytes stay, so it must end in `sent`,
also if the connector has restarted meanwhile. One that is given other bytes of the same length must not.

--control: neither is touched.
"""

import os

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    for does_restart in False, True:
        folder, names = net.home / f"drop{does_restart}", ["stock.csv", "rewritten.csv"]
        hq.stop()
        out = out_folder(folder, hq)
        for name in names:
            (out / name).write_bytes(b"item,count\n")
        connector = start_folder(field, folder)
        until(lambda: len(list(folder.glob("sending/*/.id"))) == 2, 60, "the files were not accepted")
        if not CONTROL:
            touched, rewritten = (next(folder.glob(f"sending/*/*/{name}")) for name in names)
            os.utime(touched, (0, touched.stat().st_mtime + 60))
            rewritten.write_bytes(b"item,price\n")
        if does_restart:
            connector.kill()
            connector.wait()
            start_folder(field, folder)
        hq.start()
        until(lambda: not os.listdir(folder / "sending"), 120, "the files' jobs did not end")
        need([body for _, body in hq.take(2, 60)] == [b"item,count\n"] * 2, "other bytes have arrived")
        if not (folder / "sent" / names[0]).exists():
            return "a file that was only touched has arrived whole, and is in `failed`"
        if (folder / "sent" / names[1]).exists() != CONTROL:
            return "a file is in `sent` with other bytes than have arrived"


run(test)
