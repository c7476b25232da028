"""The download of docs/api.md, "Large files", was cut off after its last byte. A repeat must end it.

--control: it was cut off before its last byte.
"""

import os
import re
import subprocess
from pathlib import Path

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run

GUIDE = (Path(__file__).parents[3] / "docs/api.md").read_text()
DOWNLOAD = 'curl() { command curl -H "$AUTH" "$@"; }\n' + re.search(r"(?m)^\S*curl .*-C - .*$", GUIDE)[0]


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), body = net.offices, os.urandom(100_000)
    id = deliver(field, hq, body)
    Path(f"{id}.part").write_bytes(body[:-1] if CONTROL else body)
    env = {"API": f"http://{hq.address}", "AUTH": f"Authorization: Bearer {hq.token}", "ID": id, "no_proxy": "*"}
    env["BYTES"] = str(len(body))
    if code := subprocess.run(["bash", "-c", DOWNLOAD], env=os.environ | env).returncode:
        return f"the repeat exits {code}"
    if Path(f"{id}.zip").read_bytes() != body:
        return "the file has other bytes than the message"


run(test)
