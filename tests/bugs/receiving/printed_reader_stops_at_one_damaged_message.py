"""docs/api.md, of its readers: "What is not whole yet stays in the inbox, with the later mail of its sender's channel."

One bit goes bad in a message whose sender is off. The printed bulk reader, which is started again whenever it exits,
must still take another office's mail.

--control: no damage.
"""

import os
import re
import sys
from pathlib import Path

from rig.disks import flip, written_by
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until


def test():
    blocks = re.findall(r"```python\n(.*?)```", (Path(__file__).parents[3] / "docs/api.md").read_text(), re.S)
    Path("reader.py").write_text("".join(it for it in blocks if "class Office" in it or "/v1/inbox/bodies" in it))
    net = Network(3, 48)
    net.ready()
    field, hub, other = net.offices
    _, _, last = written_by(hub, lambda: field.await_state(field.send(hub, os.urandom(300_000)), "delivered"))
    field.stop()
    hub.stop()
    if not CONTROL:
        flip(hub, last - 100_000)
    hub.start()
    other.await_state(id := other.send(hub, b"report"), "delivered")
    os.symlink(hub.dir, "office")
    loop = f"while :; do {sys.executable} -u reader.py; echo exited; sleep 1; done"
    spawn(["sh", "-c", loop], stdout=open("saved", "wb"))
    saved = Path("saved").read_text
    until(lambda: id in saved() or saved().count("exited") >= 3, 200, "the reader neither reads nor exits")
    if id not in saved():
        return "the reader exits at each start, and another office's sound mail is not read"


run(test)
