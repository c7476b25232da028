"""docs/applications.md, of out/OFFICE: "They go oldest first."

A shell script writes orders.csv, lines.csv and then done.flag, each closed before the next, and does so for ten sets.
Control: it pauses 20 ms between files.
"""

import subprocess

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, run, until

WRITTEN = [f"{number}-{name}" for number in range(10) for name in ("orders.csv", "lines.csv", "done.flag")]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), folder = net.offices, net.home / "drop"
    out = out_folder(folder, hq)
    start_folder(field, folder)
    until((folder / ".arriving").exists, 60, "the folder does not start")
    lines = [f"echo x >{name}" + "; sleep 0.02" * (CONTROL or name.endswith("flag")) for name in WRITTEN]
    subprocess.run(["sh", "-c", "\n".join(lines)], cwd=out, check=True)
    until(lambda: len(hq.inbox()) == len(WRITTEN), 90, "not all arrive")
    if (got := [entry["filename"] for entry in hq.inbox()]) != WRITTEN:
        early = sum(got.index(f"{it}-done.flag") < got.index(f"{it}-lines.csv") for it in range(10))
        return f"in {early} of 10 sets the flag came before its data, as in {got[:3]}"


run(test)
