"""docs/applications.md: "If `recv` ends, its command is killed with all that it has started".

The command is a filter and a script, which runs an importer. `recv` is stopped while that reads a message. The guard
kills one generation at a time, so the importer outlives the filter and sees its input end.

--control: no filter.
"""

import sys
from pathlib import Path

from rig.deployment import Deployment
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run, until, within

FILTER = 'while read -r row; do echo "$row"; sleep 0.1 >/dev/null; done'
IMPORTER = """
import os
with open("draft", "wb", 0) as draft:
    while rows := os.read(0, 4096):
        draft.write(rows)
os.rename("draft", "imported")
"""


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ", "Goma")
    body, draft, imported = b"a,row\n" * 1000, Path("draft"), Path("imported")
    Path("importer.py").write_text(IMPORTER)
    Path("import.sh").write_text(f"{sys.executable} importer.py && echo done")
    for number in range(5):
        channel = "--channel", f"forms{number}"
        net.cli("send", "--dir", "Goma", "--to", "HQ", *channel, given=body)
        command = "sh import.sh" if CONTROL else f"{FILTER} | sh import.sh"
        recv = spawn([PROGRAM, "recv", "--dir", "HQ", *channel, "--follow", "--exec", command])
        until(lambda: imported.exists() or draft.exists(), 60, "the command does not run")
        recv.terminate()
        recv.wait(60)
        if within(imported.exists, 2) and (got := imported.read_bytes()) != body:
            return f"the importer took part of a message for all of it: {len(got)} of {len(body)} bytes"
        for path in (draft, imported):
            path.unlink(missing_ok=True)


run(test)
