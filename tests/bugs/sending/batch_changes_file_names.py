"""openapi.json: for a batch "any multipart type will do", and a part may have "a filename in its Content-Disposition".
docs/api.md: an entry's `filename` is "the sender's text".

curl writes a quote in a name as `%22`. Python's `email` writes a name that is not ASCII as `filename*`
(RFC 2231). Each must arrive as it was, or be refused.

--control: names in ASCII, with no quote.
"""

import subprocess
from email.message import EmailMessage
from email.policy import SMTP
from pathlib import Path

from rig.network import Network
from rig.verdict import CONTROL, need, run


def by_curl(office, to, name):
    Path(name).write_bytes(b"x")
    options = ["-sS", "-H", f"Authorization: Bearer {office.token}", "-F", f"{to}=@{name}"]
    subprocess.run(["curl", *options, f"http://{office.address}/v1/batch"], capture_output=True, check=True)


def by_email(office, to, name):
    form = EmailMessage(SMTP)
    form.add_attachment(b"x", "application", "pdf", filename=name, cte="binary")
    body = form.as_bytes().partition(b"\r\n\r\n")[2]
    office.call("POST", f"/v1/batch?to={to}", body, Content_Type=form["Content-Type"])


def test():
    net = Network(2, 48)
    net.ready()
    (a, b), changed = net.offices, {}
    for send, name in [(by_curl, '6" pipes.csv'), (by_email, "rapport été.pdf")]:
        name, before = "pipes.csv" if CONTROL else name, len(a.json("GET", "/v1/messages")["messages"])
        send(a, b, name)
        accepted = a.json("GET", "/v1/messages")["messages"][before:]
        need(accepted or not CONTROL, "a plain name is refused")
        for message in accepted:
            a.await_state(message["id"], "delivered")
            if (got := b.inbox()[-1]["filename"]) != name:
                changed[name] = got
    if changed:
        return f"a batch changes file names: {changed}"


run(test)
