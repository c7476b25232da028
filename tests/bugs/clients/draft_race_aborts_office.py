"""The office aborts if a draft is being shown while its last change (a file taken off) is saved and it is sent.

Every request is one that the staff page makes, within the page's limits, with a token that can only `send`.
"""

import os
import sys
import threading
import time

from rig.network import Network
from rig.verdict import CONTROL, need, run

SECONDS = 90
TEXT = 250_000
READERS = 4


def test():
    net = Network(members=3 if "--members" in sys.argv else 1)
    net.ready()
    office, other, _ = net.offices
    token = office.cli("token create", "clerk", "--can", "send").stdout.decode().strip()

    def call(*args):
        return office.call(*args, token=token)[0]

    current, done = ["0" * 32], threading.Event()

    def look():  # other open tabs
        while not done.is_set():
            call("GET", f"/v1/mail/{current[0]}")

    for _ in range(READERS):
        threading.Thread(target=look, daemon=True).start()
    end, count, is_dead = (
        time.monotonic() + (30 if CONTROL else SECONDS),
        0,
        lambda: [it for it in office.members if it.is_dead()],
    )
    while time.monotonic() < end and not is_dead():
        name, count = os.urandom(16).hex(), count + 1
        file = {"id": os.urandom(16).hex(), "name": "a.txt", "type": None, "bytes": 0}
        letter = {
            "to": [other.name],
            "subject": "s",
            "text": "é\n" * (TEXT // 3),
            "channel": None,
            "urgent": False,
            "bulletin": False,
            "files": [file],
            "replaces": None,
        }
        first, second = ({"editor": "e", "count": each} for each in (1, 2))
        call("PUT", f"/v1/mail/{name}", {"letter": letter, "version": first, "based_on": None})
        current[0] = name
        call("GET", f"/v1/mail/{name}")
        call(
            "PUT",
            f"/v1/mail/{name}",
            {
                "letter": letter | {"text": "Never mind.", "files": [file] if CONTROL else []},
                "version": second,
                "based_on": first,
            },
        )
        call("POST", f"/v1/mail/{name}/send", second)
    done.set()
    time.sleep(0.5)
    print(count, "letters")
    need(count > 1 or is_dead(), "nothing was sent")
    if is_dead():
        logs = "".join(path.read_text() for path in (net.home / "net" / "logs").glob("office-1*"))
        return f"the office died at letter {count}: {' '.join(logs[logs.find('panicked') :].split()[:16])}"


run(test)
