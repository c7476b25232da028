"""docs/operations.md: the office "does not start without" the socket unit that holds its port.

`api` and the socket unit are given a new address, and only the office is restarted. It must either not start, or have
its port held once it stops.

--control: the socket is restarted, as the guide says.
"""

import subprocess

from rig.debian import OFFICE, UNIT, Machine, package
from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run

LISTEN = "import socket; socket.create_server(('127.0.0.1', 7481))"


def test():
    Deployment().found(each=3)
    with Machine() as machine:
        machine.install(package())
        machine.enrol("Goma")
        need(machine.serves(60), "the office did not start")
        machine.sh(f"sed -i /^api/s/none/127.0.0.1:7481/ {OFFICE}/settings.toml")
        # What `systemctl edit` does.
        drop_ins = f"/etc/systemd/system/{UNIT}.socket.d"
        lines = r"[Socket]\nListenStream=\nListenStream=127.0.0.1:7481\n"
        machine.sh(f"mkdir -p {drop_ins}; printf '{lines}' >{drop_ins}/override.conf; systemctl daemon-reload")
        machine.sh(f"systemctl restart {UNIT}{'.socket' if CONTROL else ''}", must=False, show=True)
        if not machine.serves(30):
            return "the office did not start at its new address" if CONTROL else None
        machine.sh(f"systemctl stop {UNIT}")
        other = subprocess.run(["/usr/bin/python3", "-c", LISTEN], user=65534, cwd="/", capture_output=True, text=True)
        if other.returncode == 0:
            return "the office ran without its socket, and after its stop another user has taken the API's port"
        need("Address already in use" in other.stderr, other.stderr)


run(test)
