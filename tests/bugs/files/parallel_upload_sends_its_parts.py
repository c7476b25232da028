"""docs/api.md: a large file "is one message, which the recipient lists only once it is whole", and may come from "any
client of tus 1.0".

These are the requests of tus-js-client 4.3 with `parallelUploads: 2` and the header `Recipient-Id`: two uploads with
`Upload-Concat: partial` and no metadata, and a last one that joins them and names the channel `pay`. The office may
refuse them, but a reader of the default channel must get nothing.

--control: one plain upload.
"""

import os
from base64 import b64encode

from rig import tus
from rig.network import Network
from rig.verdict import CONTROL, run, say


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), content = net.offices, os.urandom(200_000)
    reader = b.scoped("staff", "--can", "read", "--channel", "default")
    (id,) = (it["id"] for it in a.json("GET", "/v1/offices")["offices"] if it["name"] == b.name)
    metadata = b"to %s,channel %s" % (b64encode(b.name.encode()), b64encode(b"pay"))

    def create(**headers):
        return tus.call(a, "POST", "/v1/uploads", Recipient_Id=id, **headers)

    def upload(body, **headers):
        if path := create(Upload_Length=len(body), **headers)[1]["Location"]:
            tus.patch(a, path, 0, body)
        return path

    if CONTROL:
        upload(content, Upload_Metadata=metadata)
    elif all(paths := [upload(half, Upload_Concat="partial") for half in (content[:100_000], content[100_000:])]):
        say("joining them gets", create(Upload_Concat=f"final;{' '.join(paths)}", Upload_Metadata=metadata)[0])
    for message in a.json("GET", "/v1/messages")["messages"]:
        a.await_state(message["id"], "delivered")
    if got := [len(body) for _, body in reader.read_as_documented() if body in content]:
        return f"halves of a file arrive as whole messages of {got} bytes, on the channel `default` and not on `pay`"


run(test)
