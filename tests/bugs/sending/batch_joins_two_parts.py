"""A batch that is written by hand lacks the CR LF before a boundary. It must be refused whole, and never give one part
to another part's recipient.

--control: the CR LF is there.
"""

from rig.network import Network
from rig.verdict import CONTROL, run


def part(to, text):
    return b'--edge\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s' % (to.name.encode(), text)


def test():
    net = Network(3, 48)
    net.ready()
    a, b, c = net.offices
    for gap in [b"\r\n"] if CONTROL else [b"", b"\r", b"\n", b" ", b"\xef\xbb\xbf"]:
        body = part(b, b"for b") + gap + part(c, b"for c") + b"\r\n--edge--\r\n"
        status, _ = a.call("POST", "/v1/batch", body, Content_Type="multipart/form-data; boundary=edge")
        if status != (202 if CONTROL else 400):
            return f"with {gap!r} before a boundary it got {status}, and the first recipient {b.take(1, 60)}"
    a.send(b, b"last")
    if [body for _, body in b.take(1 + CONTROL, 60)] != [b"for b"] * CONTROL + [b"last"]:
        return "a part of a refused batch was sent"


run(test)
