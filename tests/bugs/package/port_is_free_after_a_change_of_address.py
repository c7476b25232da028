"""docs/operations.md: the office's service brings up its socket unit, "which holds the API's port while the office
is down, so that no other user can take it and collect tokens".

Trigger: one request has come while the office was stopped. Later `api` becomes 0.0.0.0:7480, as docs/api.md says for
TLS, the socket unit is edited and restarted as printed, and the office is restarted. The control leaves that request
out.
"""

import socket
import subprocess

from rig.debian import OFFICE, UNIT, Machine, network, package
from rig.verdict import CONTROL, need, run

LISTEN = "import socket; socket.create_server(('0.0.0.0', 7480))"


def test():
    network("Juba")
    with Machine() as machine:
        machine.install(package())
        machine.enrol("Goma")
        need(machine.serves(), "the office did not start")
        machine.sh(f"systemctl stop {UNIT}")
        if not CONTROL:
            socket.create_connection(("127.0.0.1", 7480)).close()
        machine.sh(f"sleep 1; systemctl start {UNIT}")
        need(machine.serves(), "the office did not start again")

        machine.sh(f"sed -i /^api/s/none/0.0.0.0:7480/ {OFFICE}/settings.toml")
        # What `systemctl edit` does.
        drop_ins = f"/etc/systemd/system/{UNIT}.socket.d"
        lines = r"[Socket]\nListenStream=\nListenStream=0.0.0.0:7480\n"
        machine.sh(f"mkdir -p {drop_ins}; printf '{lines}' >{drop_ins}/override.conf; systemctl daemon-reload")
        machine.sh(f"systemctl restart {UNIT}.socket", must=False, show=True)
        machine.sh(f"systemctl restart {UNIT}", show=True)
        need(machine.serves(), "the office did not start at its new address")
        doctor = machine.sh(f"splitmesh doctor --dir {OFFICE}", must=False, show=True)

        machine.sh(f"systemctl stop {UNIT}")
        machine.sh(f"journalctl -u {UNIT}.socket -o cat -n 4", show=True)
        other = subprocess.run(["/usr/bin/python3", "-c", LISTEN], user=65534, cwd="/", capture_output=True, text=True)
        if other.returncode == 0:
            return (
                f"another user has taken the API's port while the office is down; doctor had exited {doctor.returncode}"
            )
        need("Address already in use" in other.stderr, other.stderr)


run(test)
