"""A member that is cut off goes on serving a download after `token revoke` has returned, though it answers 503 to all
else. Control: it is not cut off.
"""

import contextlib
import http.client
import json
import os
import socket
import subprocess
import time

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = Network(offices=2, members=3)
    net.ready()
    hq, field = net.offices
    secret = hq.scoped("reader", "--can", "read").token
    members = hq.members
    for gid, member in enumerate(members, 40001):  # each under a group id, by which its packets can be dropped
        member.stop()
        member.group = gid
        member.start()
    time.sleep(5)
    ids = [deliver(field, hq, os.urandom(MIB)) for _ in range(60)]
    links = []
    for member in members:
        link = http.client.HTTPConnection(member.address, timeout=20)
        link.connect()
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        links.append(link)
    parts = hq.json("GET", "/v1/parts")["parts"]
    home = next(it for it in parts if hq.json("GET", f"/v1/inbox?limit=1&part={it['part']}")["messages"])
    member, link = next(pair for pair in zip(members, links, strict=True) if pair[0].address in home["address"])
    link.request("POST", "/v1/inbox/bodies", json.dumps({"ids": ids}), {"Authorization": f"Bearer {secret}"})
    answer = link.getresponse()
    answer.read(1000)
    if not CONTROL:
        rule = f"meta skgid {member.group} tcp sport != {member.address.split(':')[1]} drop"
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table inet cut {{\nchain out {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n",
        )
        until(lambda: member.call("GET", "/healthz")[0] == 503, 30, "it still serves")
    other = next(it for it in members if it is not member)
    until(lambda: other.cli("token revoke", "reader").returncode == 0, 20, "cannot revoke")
    time.sleep(5)
    print("a new request there:", member.call("GET", "/v1/inbox?limit=1", token=secret)[0])
    got = 0
    with contextlib.suppress(OSError, http.client.HTTPException):
        while data := answer.read(65536):
            got += len(data)
    print(got // MIB, "MiB were read after the revocation")
    if got > 20 * MIB:
        return f"{got // MIB} of 60 messages were served to a token 5 s after its revocation had returned"


run(test)
