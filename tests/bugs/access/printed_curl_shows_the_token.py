"""A program waits for mail with the commands that docs/api.md begins with, over `api.sock`. Another user of the machine
lists the processes meanwhile.
"""

import os
import re
import subprocess
from pathlib import Path

from rig.network import Network
from rig.program import spawn
from rig.verdict import need, run, until


def as_other_user(command):
    return subprocess.run(["sh", "-c", command], user=65534, group=65534, extra_groups=[], capture_output=True).stdout


def test():
    printed = re.search(r"```sh\n(.*?)```", (Path(__file__).parents[3] / "docs/api.md").read_text(), re.S)[1]
    opening, wait = printed.split("\n\n")[0], re.search(r'curl .*/v1/inbox\?wait_s=60"', printed)[0]
    net = Network(2, 48)
    net.ready()
    field, hub = net.offices
    os.symlink(hub.dir, "office")
    need(not as_other_user(f"cat {hub.dir}/token"), "the other user can read the file `token`")
    Path("wait.sh").write_text(f"{opening}\nwhile :; do {wait} | grep -q bytes && break; done")
    reader = spawn(["bash", "wait.sh"], stderr=subprocess.DEVNULL)
    listing = "cat /proc/[0-9]*/cmdline"
    seen = until(lambda: b"wait_s" in (it := as_other_user(listing)) and it, 60, "curl did not start")
    id = field.send(hub, b"the convoy's route")
    until(lambda: reader.poll() == 0, 120, "the printed command listed no mail")
    if token := re.search(rb"Bearer ([^\0]+)", seen):
        read = as_other_user(f"curl -q -H 'Authorization: Bearer {token[1].decode()}' {hub.address}/v1/inbox/{id}")
        need(read == b"the convoy's route", f"the token gave {read!r}")
        return "another user took the office's token from the list of processes, and read its mail"


run(test)
