"""The two readers of docs/api.md, as they stand there, take 96 MiB and the mail around it in little memory."""

import re
import subprocess
import sys
from pathlib import Path

from rig.files import File
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import need, run, within

GUIDE = (Path(__file__).parents[3] / "docs/api.md").read_text()


def test():
    net = Network(2, 48)
    a, b = net.offices
    b.greet(a)
    shared, *readers = re.findall(r"(?s)```python\n(.*?)```", GUIDE.partition("## Receiving")[2])
    shared = shared.replace('"office/', f'"{b.dir}/')
    need(len(readers) == 2, "the guide has other readers")
    for reader in readers:
        sent = [(a.send(b, b""), 0), (File(a, b, 96).id, 96 * MIB), (a.send(b, b"after"), 5)]
        process = spawn([sys.executable, "-u", "-c", shared + reader], stdout=subprocess.PIPE, text=True)
        if not within(lambda sent=sent: a.state(sent[-1][0]) == "collected", 240):
            return f"the mail reads {a.fates([id for id, _ in sent])}"
        peak_mib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
        process.kill()
        if (printed := process.communicate()[0].splitlines()) != [f"mail {id} {size}" for id, size in sent]:
            return f"the reader prints {printed}"
        if peak_mib > 64:
            return f"the reader takes {peak_mib} MiB"


run(test)
