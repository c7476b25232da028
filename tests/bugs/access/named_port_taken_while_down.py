# Expected to fail: got the office's token
"""An office that is run by hand names a plain port in its settings, as those from `up` and from 0.7's `init office` do.
While it is down, another process listens there. A program sends to that port with no proof.

--control: the office is up.
"""

import socket

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    if not CONTROL:
        a.stop()
    host, port = a.address.split(":")
    try:
        server = socket.create_server((host, int(port)))
    except OSError:
        return None
    a.call("POST", f"/v1/messages?to={b}", b"secret", timeout=1)
    server.settimeout(30)
    if a.token.encode() in server.accept()[0].recv(65536):
        return "a process that took the port got the office's token"


run(test)
