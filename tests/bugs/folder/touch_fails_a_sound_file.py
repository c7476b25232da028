# Expected to fail: arrived whole, and is in `failed`
"""A file in the drop folder's `sending` is touched after its acceptance. Its bytes stay, so it must end in `sent`.

--control: it is not touched.
"""

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder, name = net.offices, net.home / "drop", "stock.csv"
    hq.stop()
    (out_folder(folder, hq) / name).write_bytes(b"item,count\n")
    start_folder(field, folder)
    until(lambda: list(folder.glob("sending/*/.id")), 60, "the file was not accepted")
    if not CONTROL:
        next(folder.glob(f"sending/*/*/{name}")).touch()
    hq.start()
    sent, failed = (folder / tray / name for tray in ("sent", "failed"))
    until(lambda: sent.exists() or failed.exists(), 120, "the file's job did not end")
    ((_, body),) = hq.take(1, 60)
    need(body == b"item,count\n", f"{body} has arrived")
    if failed.exists():
        return "a file that was only touched has arrived whole, and is in `failed`"


run(test)
