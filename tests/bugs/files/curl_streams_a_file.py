"""curl sends 256 MiB in one request, and reads it in two. Neither office's memory may grow as the file does. A file of
over 2 GiB is refused before it is read. FILE_MIB in the environment gives another size.
"""

import filecmp
import json
import os
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.verdict import run, say, within

FILE_MIB = int(os.environ.get("FILE_MIB", 256))


def curl(office, path, *options):
    command = ["curl", "-sS", "-H", f"Authorization: Bearer {office.token}", *options, office.address + path]
    return subprocess.run(command, capture_output=True, check=True).stdout


def test():
    net = Network(2, 48)
    (a, b), file, saved = net.offices, net.home / "file", net.home / "saved"
    for office in a, b:
        office.restart("memory_mb = 64")
    b.greet(a)
    with file.open("wb") as out:
        out.truncate(2048 * MIB + 1)
    send = [f"/v1/messages?to={b}", "-X", "POST", "-T", file, "--expect100-timeout", "60"]
    if (refusal := curl(a, *send, "-o", "/dev/null", "-w", "%{http_code} %{size_upload}")) != b"413 0":
        return f"a file that is too large gives the status and the bytes sent {refusal}"
    with file.open("wb") as out:
        out.writelines(os.urandom(MIB) for _ in range(FILE_MIB))
    before = [office.memory_mb("VmHWM") for office in (a, b)]
    id = json.loads(curl(a, *send, "-H", "Idempotency-Key: k"))["id"]
    say("accepted")
    if not within(lambda: a.state(id) == "delivered", 500, 0.5):
        return f"the file reads {a.message(id)}"
    say("delivered")
    curl(b, f"/v1/inbox/{id}", "-r", "0-5000000", "-o", saved)
    curl(b, f"/v1/inbox/{id}", "-C", "-", "-o", saved)
    say("read; memory grew by", growth := [it.memory_mb("VmHWM") - was for it, was in zip((a, b), before, strict=True)])
    if not filecmp.cmp(file, saved, shallow=False):
        return "other bytes are read"
    if max(growth) > 160:
        return f"the offices' memory grew by {growth} MiB"


run(test)
