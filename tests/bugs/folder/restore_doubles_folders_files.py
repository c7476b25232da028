"""docs/applications.md, of in/OFFICE: "Each file appears whole and once."

A backup is taken while three files wait in the inbox. The folder saves them, and an importer takes them away. The
office is then restored as docs/operations.md says. Control: it is only restarted.
"""

import time

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, run, until

NAMES = ["payment-1.csv", "payment-2.csv", "payment-3.csv"]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), here, there, imported = net.offices, net.home / "here", net.home / "there", []

    def import_all():
        for path in sorted((there / "in" / field.name).glob("*")):
            imported.append(path.name)
            path.unlink()
        return imported

    out = out_folder(here, hq)
    for name in NAMES:
        (out / name).write_text(name)
    start_folder(field, here)
    until(lambda: len(hq.inbox()) == len(NAMES), 60, "the files did not reach the office")
    must("backup", "--dir", hq.dir, "--out", net.home / "backup")
    start_folder(hq, there)
    until(lambda: import_all() == NAMES and not hq.inbox(), 60, "the folder did not save them")
    until(lambda: len(field.get("/v1/messages?state=collected")["messages"]) == len(NAMES), 60, "no receipts")

    hq.stop()
    if not CONTROL:
        hq.data.rename(hq.dir / "data.old")
        must("restore", "--dir", hq.dir, net.home / "backup")
    hq.start()
    hq.ready()
    (out / "last").write_text("last")
    until(lambda: "last" in import_all(), 90, "no new file arrives")
    time.sleep(2)
    if sorted(import_all()) != sorted([*NAMES, "last"]):
        return f"the importer has had {imported}"


run(test)
