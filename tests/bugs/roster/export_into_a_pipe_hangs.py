"""`roster export` is given `/dev/stdout`, which is a pipe. It first reads what it would overwrite, and must not wait
for ever.

--control: it is given a new file.
"""

import subprocess

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    office = Network(1, 48).offices[0]
    try:
        done = office.cli("roster export", "roster" if CONTROL else "/dev/stdout", timeout=60)
    except subprocess.TimeoutExpired:
        return "`roster export` waits to read its own output"
    if (done.returncode, "not a plain file" in done.err) != ((0, False) if CONTROL else (1, True)):
        return f"it exits {done.returncode}: {done.err}"


run(test)
