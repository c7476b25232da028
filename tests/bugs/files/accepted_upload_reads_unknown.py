"""Two tries of an upload's last `PATCH` overlap, as when a client repeats one that timed out. The slower one must not
get 404, which says to send the file anew, since the other has made it a message.
Control: they do not overlap.
"""

from base64 import b64encode

from rig.network import Network
from rig.tus import begin, tus
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48, 3)
    net.ready()
    for sender, recipient in (net.offices, reversed(net.offices)):
        to = b"to " + b64encode(recipient.name.encode())
        at = tus(sender, "POST", "/v1/uploads", Upload_Length=8, Upload_Metadata=to)["Location"]
        tus(sender, "PATCH", at, b"half", Upload_Offset=0)
        slow = begin(sender, "PATCH", at, Upload_Offset=4, Content_Length=4, Expect="100-continue")
        need(b" 100 " in slow.sock.recv(1000), "the office did not ask for the body")
        if not CONTROL:
            tus(sender.members[-1], "PATCH", at, b"rest", Upload_Offset=4)
            tus(sender, "HEAD", at)
        slow.send(b"rest")
        answer = slow.getresponse()
        if (answer.status, answer.headers["Message-Id"]) != (204, tus(sender, "HEAD", at)["Message-Id"]):
            return f"a repeated PATCH of an accepted upload gets {answer.status} at {sender}"
        if len(sender.get("/v1/messages")["messages"]) != 1:
            return "an upload became two messages"


run(test)
