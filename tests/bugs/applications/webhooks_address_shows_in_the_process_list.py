"""The webhook's address often holds its secret. While the recipe of docs/applications.md posts to it, no process has
that in its arguments, which any user can read.
"""

from pathlib import Path

from rig.connectors import serve, start_recipe
from rig.network import Network
from rig.verdict import need, run, until

SECRET = "/hooks/T0?key=s3cret&x=%20"


def test():
    net = Network(2, 48)
    net.ready()
    (field, hq), seen = net.offices, []

    def webhook(body, _):
        seen.append(b"".join(path.read_bytes() for path in Path("/proc").glob("[0-9]*/cmdline")))
        return 200, {}

    start_recipe("A webhook", hq, URL=serve(webhook) + SECRET)
    id = field.send(hq, b"{}", "&channel=forms")
    until(lambda: field.state(id) == "collected", 120, "the recipe posted nothing")
    need(b"Idempotency-Key: " + id.encode() in seen[-1], "curl was not in the list")
    if b"s3cret" in seen[-1]:
        return "the webhook's address is in the list of processes"


run(test)
