"""docs/applications.md: out/OFFICE has "Files to send to that office", and standard error "says why one waits".

The office is named "Goma spare.part". Control: "Goma spare part".
"""

from rig.connectors import start_folder
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, run, until, within

NAME = "Goma spare part" if CONTROL else "Goma spare.part"


def test():
    net = Network(2, 48)
    net.ready()
    (field, other), folder = net.offices, net.home / "drop"
    if cli("delegate", "rename", "--dir", net.keys / "delegate", "--office", field.dir, other, NAME).returncode:
        return None
    until(lambda: NAME in [it["name"] for it in field.get("/v1/offices")["offices"]], 60, "it is not renamed")
    (folder / "out" / NAME).mkdir(parents=True)
    (folder / "out" / NAME / "stock.csv").write_text("x")
    start_folder(field, folder)
    if not within(lambda: other.inbox() or folder.with_suffix(".log").read_text(), 30):
        return "the file is not sent, has not failed, and nothing is said of it"


run(test)
