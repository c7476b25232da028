"""A client asks for a backup at `api.sock`, and stops reading. Only one backup runs at a time, so the office must hang
up on it, as it does on its port.
"""

import os
import socket

from rig.network import Network
from rig.verdict import need, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    a.send(b, os.urandom(8 << 20))
    stalled = socket.socket(socket.AF_UNIX)
    stalled.connect(str(a.dir / "api.sock"))
    stalled.sendall(f"GET /v1/backup HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {a.token}\r\n\r\n".encode())
    need(b" 200 " in stalled.recv(100), "the backup did not begin")
    need(a.call("GET", "/v1/backup", timeout=5)[0] != 200, "the first backup holds up no other")
    if not within(lambda: a.call("GET", "/v1/backup")[0] == 200, 180, 1):
        return "a client that has stopped reading keeps its backup open"


run(test)
