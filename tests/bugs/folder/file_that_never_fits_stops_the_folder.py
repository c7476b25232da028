"""docs/applications.md: `failed/` has the files "that this office has refused", and "To stop one, give `cancel` the
id".

With `outbox_mb = 100`, a file of 120 MiB is dropped, which an empty outbox refuses and always will. A small one
follows. The small one must arrive, by itself or once the large one has been cancelled. Control: the large one has 12
MiB.
"""

import os
import time

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    (field, hq), folder = net.offices, net.home / "drop"
    field.restart("outbox_mb = 100")
    net.ready()
    out = out_folder(folder, hq)
    with open(out / "video.mp4", "wb") as file:
        file.truncate((12 if CONTROL else 120) * MIB)
    time.sleep(0.1)
    (out / "stock.csv").write_text("tents,2")
    start_folder(field, folder)

    def has_arrived():
        return any(entry["filename"] == "stock.csv" for entry in hq.inbox())

    if within(has_arrived, 40):
        return None
    ids = [path.read_text() for path in folder.glob("sending/*/.id")]
    for id in ids:
        field.cli("cancel", id, show=True)
    if not within(has_arrived, 20):
        said = folder.with_suffix(".log").read_text().replace(str(folder), "").strip()
        return (
            f"stock.csv waits for ever. `failed` has {os.listdir(folder / 'failed')}, the ids to cancel are {ids}, "
            f"and outbox_full is {field.metric('outbox_full')} with {field.metric('outbox_bytes')} bytes: {said}"
        )


run(test)
