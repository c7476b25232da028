"""While a packaged office is down, another process tries to listen on its API's port, and a program sends as usual.

This script stands in for systemd: it opens what the package's socket unit names, and passes that to each start of the
service's command. The port must also outlast the office's restart of itself.
"""

import configparser
import os
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.network import Network
from rig.program import PROGRAM, must, spawn
from rig.verdict import need, run, until, within

UNITS = Path(__file__).parents[3] / "packaging" / "systemd"


def unit(name):
    parser = configparser.ConfigParser(interpolation=None)
    need(parser.read(UNITS / name), f"the package has no {name}")
    return parser


def start(office, held):
    script = 'exec 3<&0 </dev/null; LISTEN_FDS=1 LISTEN_PID=$$ exec "$@"'
    with office.log.open("ab") as log:
        command = ["sh", "-c", script, "sh", PROGRAM, "office", "--dir", office.dir]
        office.pid = spawn(command, stdin=held.fileno(), stdout=log, stderr=subprocess.STDOUT).pid


def test():
    need(unit("splitmesh-office@.service")["Service"]["Sockets"] == "splitmesh-office@%i.socket", "it gets no socket")
    address = unit("splitmesh-office@.socket")["Socket"]["ListenStream"]
    net = Network(offices=2)
    (a, b), (host, port) = net.offices, address.split(":")
    must("init", "office", "--dir", net.home / "usual")
    usual = re.search(r"^api.*", (net.home / "usual" / "settings.toml").read_text(), re.M)[0]
    held = socket.create_server((host, int(port)))
    a.stop()
    start(a, held)
    if not within(a.is_dead, 30) or "ListenStream" not in a.last_words():
        return "an office whose settings name another port than its unit does not say so"

    a.address = address
    settings = a.dir / "settings.toml"
    rest = re.sub(r"(?m)^api.*", "", settings.read_text())
    for line in f'api = "{address}"', "", usual:
        settings.write_text(line + rest)
        start(a, held)
        if not within(a.can_send, 30):
            return f"with {line!r}, the office does not serve the port that it is given: {a.last_words()}"
        a.kill()
    sent = ThreadPoolExecutor().submit(a.send, b, b"secret", timeout=120)
    try:
        socket.create_server((host, int(port)), reuse_port=True)
        return "another process took the port of an office that is down"
    except OSError:
        start(a, held)
    a.await_state(sent.result(), "delivered")

    addresses = "--own-address", "127.0.0.1:8001", "--address", "127.0.0.1:8002"
    must("member", "add", "--dir", a.dir, *addresses, "--out", net.home / "member")
    if not within(lambda: a.get("/v1/status", timeout=5).get("group"), 60):
        return f"the office lost its port when it restarted itself: {a.last_words()}"

    curl = ["curl", "-sf", "--unix-socket", a.dir / "api.sock", "-H", f"Authorization: Bearer {a.token}"]
    if a.name.encode() not in subprocess.run([*curl, "http://localhost/v1/status"], capture_output=True).stdout:
        return "the guide's way to api.sock gives no answer"
    a.stop()
    until(lambda: not os.path.lexists(a.dir / "api.sock"), 10, "a stop left api.sock behind")


run(test)
