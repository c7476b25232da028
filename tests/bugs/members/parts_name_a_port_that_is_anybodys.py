"""A program sends its token to the addresses that `GET /v1/parts` names, so each must be the office's own.

Of three members, one has no port, and one listens on the loopback address of another machine, which on this one is
anybody's. Each must still have its part, under the address of the member that is asked, if that has one.
"""

import json
import subprocess
from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import run, until, within

FAR = "10.9.0.2"


def parts(folder):
    token = Path(folder, "token").read_text().strip()
    curl = ["curl", "-sf", "--unix-socket", f"{folder}/api.sock", "-u", f":{token}", "http://localhost/v1/parts"]
    return json.loads(subprocess.run(curl, capture_output=True).stdout or "{}").get("parts", [])


def test():
    subprocess.run(["ip", "address", "add", f"{FAR}/32", "dev", "lo"], check=True)
    net = Deployment()
    net.found(each=3)
    net.cli("delegate", "enrol", "--dir", "delegate", "HQ", "--key", net.key("init", "office", "--dir", "HQ"))
    net.run("HQ")
    near, far = net.address(), net.address()
    for folder, more in (
        ("near", ("--own-address", net.address(), "--address", net.address(), "--api", near)),
        ("far", ("--address", net.address(FAR), "--api", far)),
    ):
        net.cli("member", "add", "--dir", "HQ", *more, "--out", folder)
        net.start(folder)
    until(lambda: len(parts("HQ")) == 3, 90, "the conversations are not spread", 0.5)

    near = f"http://{near}"
    for folder, expected in ("HQ", [None, near, None]), ("near", [near] * 3):

        def addresses(folder=folder):
            return [it["address"] for it in parts(folder)]

        if not within(lambda expected=expected: addresses() == expected, 20, 0.5):
            return f"{folder} sends its callers to {addresses()}"


run(test)
