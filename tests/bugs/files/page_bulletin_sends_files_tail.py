"""The page sends a bulletin with a file of 24 MiB. One office has 17 MiB left of its part of the outbox, so it is
passed over. It must get nothing of that file, and notes to it must still be accepted. --control: it has room for the
file.
"""

import os

from rig.files import has_whole
from rig.mail import send_draft
from rig.network import Network
from rig.office import MIB, letter
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Network(3, 48)
    a, b, c = net.offices
    a.restart("outbox_mb_per_recipient = 40")
    net.ready()
    for size in [MIB] if CONTROL else [8 * MIB, 8 * MIB, 7 * MIB]:
        a.send(b, os.urandom(size))
    id, file, content = os.urandom(16).hex(), os.urandom(16).hex(), os.urandom(24 * MIB)
    entry = {"id": file, "name": "map.pdf", "type": None, "bytes": len(content)}
    words = letter(to=[b.name, c.name], subject="Map", text="The new map.", files=[entry], bulletin=True)
    a.json("PUT", f"/v1/mail/{id}", {"letter": words, "version": {"editor": "e", "count": 1}, "based_on": None})
    for at in range(0, len(content), MIB):
        a.json("PUT", f"/v1/mail/{id}/files/{file}/{at // MIB}", content[at : at + MIB])
    need(send_draft(a, id)[0] == 204, "the bulletin was refused")
    need(
        within(lambda: all(it["state"] == "delivered" for it in a.get("/v1/messages")["messages"]), 90), "not delivered"
    )
    say([(it["to"], it["state"], it["reason"]) for it in a.json("GET", f"/v1/mail/{id}")["deliveries"]])
    if (note := a.call("POST", f"/v1/messages?to={b.name}", os.urandom(2 * MIB)))[0] != 202:
        return f"a note of 2 MiB gets {note}"
    got = [[has_whole(to, it["id"], content) for it in to.inbox() if it["filename"]] for to in (b, c)]
    if got != [[True] * CONTROL, [True]]:
        return f"for each of the two offices, whether each of its files is whole: {got}"


run(test)
