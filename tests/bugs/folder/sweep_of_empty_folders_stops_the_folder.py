"""docs/applications.md: a drop folder sends what is put in out/OFFICE, and saves what arrives in in/OFFICE.

A clean-up job removes its empty folders while it runs. `sent`, `failed` and `in` are made again when they are needed,
and so must the others be, or the command must end so that its unit starts it again. Control: no clean-up.
"""

import subprocess

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    process = start_folder(field, folder)
    until((folder / ".arriving").exists, 60, "the folder does not start")
    if not CONTROL:
        subprocess.run(["find", folder, "-mindepth", "1", "-type", "d", "-empty", "-delete"], check=True)
    (out_folder(folder, hq) / "up.csv").write_text("x")
    hq.send(field, b"x", "&filename=down.csv")

    def has_moved():
        return (folder / "in" / hq.name / "down.csv").exists() and (folder / "sent" / "up.csv").exists()

    if not within(lambda: has_moved() or process.poll(), 40):
        return f"it runs on, and moves nothing: {folder.with_suffix('.log').read_text().replace(str(folder), '')}"


run(test)
