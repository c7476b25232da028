"""Steps of the staff page and of its office's administrators."""

import os
from resource import RLIM_INFINITY, RLIMIT_FSIZE, prlimit

from .office import MIB, letter
from .program import must
from .verdict import until


def draft(office, to, text, files=(), bulletin=False, **more):
    """Saves a draft and uploads its files, as the page does. Gives its id."""
    id, named = os.urandom(16).hex(), {os.urandom(16).hex(): content for content in files}
    entries = [
        {"id": file, "name": f"file{number}.bin", "type": None, "bytes": len(content)}
        for number, (file, content) in enumerate(named.items())
    ]
    words = letter(to=[it.name for it in to], subject="Report", text=text, files=entries, bulletin=bulletin)
    office.json(
        "PUT", f"/v1/mail/{id}", {"letter": words, "version": {"editor": "e", "count": 1}, "based_on": None}, **more
    )
    for file, content in named.items():
        for at in range(0, len(content), MIB):
            office.json("PUT", f"/v1/mail/{id}/files/{file}/{at // MIB}", content[at : at + MIB], **more)
    return id


def send_draft(office, id):
    return office.call("POST", f"/v1/mail/{id}/send", {"editor": "e", "count": 1})


def send_until_disk_fills(office, id):
    """Sends a draft at an office whose bodies can grow by a text, but not by a large file, unknown to it."""
    prlimit(office.pid, RLIMIT_FSIZE, ((office.data / "bodies").stat().st_size + MIB, RLIM_INFINITY))
    answer = send_draft(office, id)
    prlimit(office.pid, RLIMIT_FSIZE, (RLIM_INFINITY, RLIM_INFINITY))
    return answer


def items(office, folder, query=""):
    return office.json("GET", f"/v1/mail?folder={folder}{query}")["items"]


def deliver(sender, to, body, query=""):
    id = sender.send(to, body, query)
    sender.await_state(id, "delivered")
    return id


def rename(net, through, old, new):
    must("delegate", "rename", "--dir", net.keys / "delegate", old, new, "--office", through.dir)
    until(lambda: new in [it["name"] for it in through.json("GET", "/v1/offices")["offices"]], 60, "not renamed")
