"""300 files lie in the drop folder for an office that is away, and a newer one for another. Offices take turns, so
that one is among the first two to be accepted, and each office's files keep their order. --control: it is the oldest.
"""

import os

from rig.connectors import out_folder, start_folder
from rig.network import Network
from rig.verdict import CONTROL, run, until, within

FILES = 300


def test():
    net = Network(3, 48)
    net.ready()
    (sender, away, other), folder = net.offices, net.home / "drop"
    away.stop()
    backlog, names = out_folder(folder, away), [f"{number:03}.csv" for number in range(FILES)]
    paths = [backlog / name for name in names]
    paths.insert(0 if CONTROL else FILES, out_folder(folder, other) / "other.csv")
    for age, path in enumerate(paths):
        path.write_text(path.name)
        os.utime(path, (1e9 + age, 1e9 + age))
    start_folder(sender, folder)
    if not within((folder / "sent/other.csv").exists, 300):
        return "the other office's file never reaches `sent`"
    until(lambda: len(sender.get("/v1/messages").get("messages", [])) > FILES, 240, "not all are accepted", 1)
    accepted = sender.json("GET", "/v1/messages")["messages"]
    if (before := [it["to"] for it in accepted].index(other.name)) > 1:
        return f"{before} files for the absent office went first"
    if [it["filename"] for it in accepted if it["to"] == away.name] != names:
        return "the absent office's files are out of order"


run(test)
