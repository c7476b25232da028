"""A file is sent by tus and collected. Its name, subject and idempotency key must then be gone from the sender, at an
office of members and at a plain one. `HEAD` must still give the message's id.
Control: it is sent in one request.
"""

from base64 import b64encode

from rig.network import Network
from rig.tus import tus
from rig.verdict import CONTROL, need, run, until, within


def upload(sender, recipient):
    fields = {"to": recipient.name, "filename": "informants.csv", "subject": "Safe houses"}
    metadata = ",".join(f"{name} {b64encode(value.encode()).decode()}" for name, value in fields.items())
    at = tus(sender, "POST", "/v1/uploads", Upload_Length=4, Upload_Metadata=metadata, Idempotency_Key="k")["Location"]
    need(tus(sender, "HEAD", at)["Upload-Metadata"] == metadata, "an open upload gives no metadata")
    return at, tus(sender, "PATCH", at, b"file", Upload_Offset=0)["Message-Id"]


def test():
    net = Network(2, 48, 3)
    net.ready()
    for sender, recipient in (net.offices, reversed(net.offices)):
        at, id = (None, sender.insist(recipient, b"file")) if CONTROL else upload(sender, recipient)
        until(recipient.drain, 60, "it did not arrive")
        sender.await_state(id, "collected")
        if not within(lambda: not any((it.data / "bodies").read_bytes().strip(b"\0") for it in sender.members), 30, 1):
            return f"a collected upload is not erased at {sender}"
        if at and ((head := tus(sender, "HEAD", at))["Message-Id"] != id or head["Upload-Metadata"]):
            return f"a collected upload gives {dict(head)}"


run(test)
