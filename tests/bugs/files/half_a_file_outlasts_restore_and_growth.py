"""An office has half of a file to send, half of one received and half of an upload. It is restored from a backup, gains
two members and loses its founder's disk. All three must then arrive whole.
"""

import http.client
import os
import shutil
from base64 import b64encode

from rig.files import File, await_part, has_whole, slow_down, speed_up
from rig.group import Group
from rig.office import MIB
from rig.program import must
from rig.verdict import need, run, until, within

TUS = {"Tus-Resumable": "1.0.0", "Content-Type": "application/offset+octet-stream"}


def test():
    net = Group(members=1)
    (hub, other), backup, uploaded = net.offices, net.home / "hub.backup", os.urandom(9 * MIB)
    slow_down(hub)
    slow_down(other)
    out, back = File(hub, other, 40), File(other, hub, 40)
    await_part(hub, out.id)
    await_part(other, back.id)
    other.stop()
    need(not hub.inbox() and hub.state(out.id) != "delivered", "a file has arrived already")
    path = begin_upload(hub, other, uploaded, 5 * MIB)

    must("backup", "--dir", hub.dir, "--out", backup)
    hub.stop()
    shutil.rmtree(hub.data)
    must("restore", "--dir", hub.dir, backup)
    speed_up(hub)
    survivor, _ = net.add(), net.add()
    net.healthy(seconds=240)
    hub.kill()
    shutil.rmtree(hub.data)
    speed_up(other)
    until(survivor.can_send, 120, "no member takes over")

    if (status := patch(survivor, path, uploaded, 5 * MIB, len(uploaded))) != 204:
        return f"the rest of the upload gets {status}"
    if not within(lambda: len(other.inbox()) == 2 and len(survivor.inbox()) == 1, 300):
        return f"the files read {survivor.fate(out.id)} and {back.fate()}"
    expected = [
        (other, out.id, out.content),
        (other, other.inbox()[1]["id"], uploaded),
        (survivor, back.id, back.content),
    ]
    if not all(has_whole(*each) for each in expected):
        return "a file has other bytes"


def begin_upload(office, to, content, end):
    connection = http.client.HTTPConnection(office.address)
    headers = {"Upload-Length": len(content), "Upload-Metadata": b"to " + b64encode(to.name.encode())}
    connection.request("POST", "/v1/uploads", b"", {**TUS, **headers, "Authorization": f"Bearer {office.token}"})
    path = connection.getresponse().headers["Location"]
    need(patch(office, path, content, 0, end) == 204, "the upload does not begin")
    return path


def patch(office, path, content, start, end):
    return office.call("PATCH", path, content[start:end], {**TUS, "Upload-Offset": str(start)}, timeout=90)[0]


run(test)
