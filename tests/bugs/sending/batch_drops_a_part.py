"""A batch is sent all or none (docs/api.md), also from a file as Windows or a script saves it.

--control: the batch is well-formed.
"""

import json

from rig.network import Network
from rig.verdict import CONTROL, need, run

FIRST, SECOND = (
    f'--cut\r\nContent-Disposition: form-data; name="{to}"\r\n\r\nonly for {to}\r\n' for to in ("office-2", "office-3")
)
END = "--cut--\r\n"
FORMS = {
    "a byte order mark": "\ufeff" + FIRST + SECOND + END,
    "a bare line feed before a boundary": FIRST[:-2] + "\n" + SECOND + END,
    "an end mark after each part": FIRST + END + SECOND + END,
}


def test():
    net = Network(3, 48)
    net.ready()
    sender, wrong = net.offices[0], []
    for name, form in ({"no flaw": FIRST + SECOND + END} if CONTROL else FORMS).items():
        status, answer = sender.call("POST", "/v1/batch", form.encode(), Content_Type="multipart/mixed; boundary=cut")
        need(status == 202 or (status == 400 and not CONTROL), f"it gave {status}")
        if status == 202 and len(accepted := json.loads(answer)["messages"]) != 2:
            to = next(it for it in net.offices if it.name == sender.message(accepted[0]["id"])["to"])
            wrong.append(f"with {name}, {to} got {to.take(1, 60)[0][1]!r}")
    return wrong and "a batch of two parts was accepted as one: " + "; ".join(wrong)


run(test)
