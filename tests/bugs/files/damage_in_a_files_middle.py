"""A bit flips in the middle of a received file while its sender is off. No reader may take a part of it for the whole,
and each must get all of it once the sender is back. --control: no flip.
"""

from rig.disks import flip, written_by
from rig.files import File, has_whole
from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Network(2, 48)
    (a, b), out = net.offices, net.home / "out"
    b.greet(a)

    def deliver():
        need((file := File(a, b, 20)).arrives(120), "it is not delivered")
        return file

    file, first, last = written_by(b, deliver)
    a.stop()
    if not CONTROL:
        flip(b, (first + last) // 2)
        piped = b.cli("recv")
        if piped.returncode == 0 or piped.stdout:
            return f"`recv` exits {piped.returncode}, and pipes {len(piped.stdout)} bytes"
        until(lambda: b.inbox()[0]["damaged"], 30, "the entry does not show the damage")
        statuses = [b.call("GET", path, timeout=90)[0] for path in (f"/v1/inbox/{file.id}", "/v1/inbox/bodies")]
        say(statuses)
        if statuses != [500, 500]:
            return f"the file and the stream of bodies give {statuses}"
        if b.cli("recv", "--out", out).returncode != 5 or list(out.glob("f*")):
            return f"`recv --out` does not wait for it, and saves {list(out.glob('f*'))}"
    a.start()
    if not within(lambda: has_whole(b, file.id, file.content), 120, 1):
        return f"it does not heal: {b.inbox()}"
    if b.read_as_documented() != [(file.id, file.content)]:
        return "the stream of bodies lacks the healed file"
    if not within(lambda: a.state(file.id) == "collected", 60):
        return f"it was read whole, and reads {file.fate()}"


run(test)
