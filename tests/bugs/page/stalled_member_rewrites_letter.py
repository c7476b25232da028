"""A member that stalls during a draft's save writes that old draft over the letter that has since been sent.

The sent copy is then not what was sent, and each member that shows it aborts, also after every restart.
"""

import json
import os
import random
import signal
import threading
import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, until

# Looking these up lies between the save's check and its write, and so widens the moment.
NAMES = ["\ufdfa" * 4] * 55_000


def test():
    net = Network(members=3)
    net.ready()
    office, other, _ = net.offices
    members, end = office.members, time.monotonic() + 70
    for attempt in range(4 if CONTROL else 40):
        if time.monotonic() > end:
            break
        until(
            lambda: all(it.call("GET", "/v1/mail?folder=drafts")[0] == 200 for it in members),
            60,
            "members do not serve",
        )
        stalling = members[attempt % 3]
        sound = members[(attempt + 1) % 3]
        name, count, is_typing = os.urandom(16).hex(), [0], [True]
        file = {"id": os.urandom(16).hex(), "name": "a.txt", "type": None, "bytes": 0}
        letter = {
            "to": [other.name],
            "subject": "s",
            "text": "An early draft.",
            "channel": None,
            "urgent": False,
            "bulletin": False,
            "files": [file],
            "replaces": None,
        }

        def version():
            return {"editor": "e", "count": count[0]}

        def save(at, letter):
            return at.call(
                "PUT",
                f"/v1/mail/{name}",
                json.dumps({"letter": letter, "version": version(), "based_on": None}, ensure_ascii=False).encode(),
            )[0]

        def type_on():
            while is_typing[0]:
                count[0] += 1
                save(stalling, letter | {"to": NAMES})

        typist = threading.Thread(target=type_on)
        typist.start()
        time.sleep(random.uniform(0.1, 0.6))
        is_typing[0] = False
        if CONTROL:
            typist.join()  # the control's stall finds no save under way
        stalling.signal(signal.SIGSTOP)
        time.sleep(0.1)
        count[0] += 1  # the writer takes the file off, and sends, through a member that answers
        until(lambda: save(sound, letter | {"text": "The final words.", "files": []}) == 204, 60, "no save")
        until(lambda: sound.call("POST", f"/v1/mail/{name}/send", version())[0] == 204, 60, "no send")
        need(until(lambda: sound.get(f"/v1/mail/{name}"), 60, "no answer")["text"] == "The final words.", "not stored")
        stalling.signal(signal.SIGCONT)
        typist.join()
        time.sleep(1)
        status, answer = sound.call("GET", f"/v1/mail/{name}")
        time.sleep(0.5)
        if status == 200 and json.loads(answer)["text"] != "The final words.":
            return f"stall {attempt + 1}: the sent copy has turned into an earlier draft"
        if any(it.is_dead() for it in members):
            deaths = []
            for _ in range(2):
                for _ in range(20):  # as an open page does
                    for it in members:
                        it.call("GET", "/v1/mail?folder=sent", timeout=2)
                    time.sleep(0.2)
                deaths.append(sum(it.is_dead() for it in members))
                print(
                    f"{deaths[-1]} of 3 members are dead; /healthz gives",
                    [it.call("GET", "/healthz", timeout=2)[0] for it in members],
                )
                for it in members:
                    if it.is_dead():
                        it.launch()
                until(lambda: all(it.call("GET", "/healthz")[0] == 200 for it in members), 60, "members do not serve")
            logs = "".join(path.read_text() for path in (net.home / "net" / "logs").glob("office-1*"))
            return (
                f"stall {attempt + 1}: listing Sent killed {deaths[0]} members, and {deaths[1]} again after a "
                f"restart: {' '.join(logs[logs.find('panicked') :].split()[:13])}"
            )
    print(attempt + 1, "stalls")


run(test)
