"""A few received texts that are one long Arabic word stall the staff page, its drafts, and the office's stop."""

import signal
import threading
import time

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network()
    net.ready()
    sender, office, _ = net.offices
    text = "وبال" + ("٣" * 99 + " ") * 2600 if CONTROL else "وبال" + "٣" * 260_000  # 520 KB
    for _ in range(40):
        sender.send(office, text.encode())
    until(lambda: len(office.inbox()) == 40, 60, "no delivery")
    letter = {
        "to": [],
        "subject": "",
        "text": "hi",
        "channel": None,
        "urgent": False,
        "bulletin": False,
        "files": [],
        "replaces": None,
    }
    answers, began = {}, time.monotonic()
    lister = threading.Thread(
        target=lambda: answers.update(list=office.call("GET", "/v1/mail?folder=inbox", timeout=45)[0])
    )
    lister.start()
    time.sleep(1)
    answers["draft"] = office.call(
        "PUT",
        "/v1/mail/" + "a" * 32,
        {"letter": letter, "version": {"editor": "e", "count": 1}, "based_on": None},
        timeout=44,
    )[0]
    lister.join()
    print(f"after {time.monotonic() - began:.0f} s (0 is no answer):", answers)
    office.signal(signal.SIGTERM)
    end = time.monotonic() + 20
    while not office.is_dead() and time.monotonic() < end:
        time.sleep(0.1)
    has_stopped = office.is_dead()
    if not has_stopped:
        office.signal(signal.SIGKILL)
    if 0 in answers.values() or not has_stopped:
        return f"the page gave no answer in 45 s ({answers}); stopped within 20 s of SIGTERM: {has_stopped}"


run(test)
