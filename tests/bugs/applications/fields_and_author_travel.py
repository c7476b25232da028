"""Each way of sending carries an application's fields and its token's name: from members, to them and by a mailbox."""

import base64
import os

from rig import tus
from rig.group import Group
from rig.office import MIB
from rig.program import must
from rig.verdict import run, until, within

# With one more field, it comes to the limit.
FIELDS = {"case-id": '$(x) "é": <b>', "long": "ไ" * 331}
HEADERS = {f"Meta-{name.title()}": value.encode() for name, value in FIELDS.items()}


def send_all(office, to):
    """Gives the author and the fields that each id must have."""
    app = office.scoped(f"for-{to}", "--can", "send")
    note = app.send(to, b"note", headers=HEADERS, Idempotency_Key="k")
    repeat = app.send(to, b"note", Meta_Other="try", Idempotency_Key="k")
    plain = [note, repeat, app.send(to, os.urandom(9 * MIB), headers=HEADERS)]
    bulletin = app.json("POST", "/v1/bulletins", b"bulletin", headers=HEADERS)["id"]
    plain += [it["id"] for it in app.json("GET", f"/v1/bulletins/{bulletin}")["recipients"] if it["to"] == to.name]
    sent = {id: (f"for-{to}", FIELDS) for id in plain}

    form, kind = b"--e\r\nMeta-Case-Id: own\r\n\r\na\r\n--e\r\n\r\nb\r\n--e--", "multipart/mixed; boundary=e"
    own, usual = app.json("POST", f"/v1/batch?to={to}", form, headers=HEADERS, Content_Type=kind)["messages"]
    sent |= {own["id"]: (f"for-{to}", FIELDS | {"case-id": "own"}), usual["id"]: (f"for-{to}", FIELDS)}

    metadata = f"to {base64.b64encode(to.name.encode()).decode()},meta-via dHVz"
    path = tus.tus(app, "POST", "/v1/uploads", Upload_Length=3, Upload_Metadata=metadata, **HEADERS)["Location"]
    sent[tus.patch(app, path, 0, b"tus")[1]["Message-Id"]] = (f"for-{to}", FIELDS | {"via": "tus"})
    sent[must("send", "--dir", office.dir, "--to", to, "--meta", "Form=a=é")] = (None, {"form": "a=é"})
    return sent | {office.send(to, b"bare"): (None, {})}


def test():
    net = Group(offices=3)
    members, plain, mailbox = net.offices
    net.healthy()
    plain.use_mailbox(mailbox, members)
    held = send_all(members, plain)
    members.await_state(next(iter(held)), "held")
    plain.start()
    plain.ready()
    direct = send_all(plain, members)
    until(lambda: all(plain.state(id) == "delivered" for id in direct), 120, "the members did not get the mail")
    net.members[0].kill()

    def wrong():
        seen = {it["id"]: (it.get("author"), it.get("meta")) for it in plain.inbox() + net.members[1].inbox()}
        return {id: seen.get(id, "missing") for id, labels in (held | direct).items() if seen.get(id) != labels}

    if not within(lambda: not wrong(), 120, 0.5):
        return f"mail came with other fields or another author: {wrong()}"


run(test)
