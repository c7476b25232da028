"""docs/promises.md: the promises hold when "a sync or read fails". docs/members.md: "an idempotency key holds at every
member", and tokens "hold at all of them at once". docs/api.md: collected mail is not listed.

One sync of one member's `redo` fails, and the kernel drops the pages that it had to write. Just before, another
member has accepted a note, collected one or revoked a token. The member may give an error, but must not deny any of
that.

--control: no sync fails.
"""

import http.client
import json
import time
from pathlib import Path

from rig.group import Group
from rig.replicas import fail_sync, fit_power
from rig.verdict import CONTROL, run, say, until, within

# After so long the database's log is used from its start again. It then has older pages where the next ones go.
REST = 1.2


def accept(at, field, turn):
    at.send(field, b"x", Idempotency_Key=f"earlier{turn}")
    time.sleep(REST)
    id = at.send(field, b"x", Idempotency_Key=f"k{turn}")
    return {
        "an accepted message gives 404": (f"/v1/messages/{id}", None, lambda status, _: status == 404),
        "its key is unknown": (f"/v1/messages?key=k{turn}", None, lambda s, it: s == 200 and id.encode() not in it),
    }


def collect(at, field, turn):
    first, second = (entry["id"] for entry in at.inbox("?limit=2"))
    at.json("DELETE", f"/v1/inbox/{first}")
    time.sleep(REST)
    at.json("DELETE", f"/v1/inbox/{second}")

    def is_listed_unmarked(status, answer):
        return status == 200 and any(
            it["id"] == second and not it["redelivered"] for it in json.loads(answer)["messages"]
        )

    return {"collected mail is listed again, unmarked": ("/v1/inbox", None, is_listed_unmarked)}


def revoke(at, field, turn):
    token = at.json("POST", "/v1/tokens", {"name": f"t{turn}", "can": ["read"]})["token"]
    time.sleep(REST)
    at.json("DELETE", f"/v1/tokens/t{turn}")
    return {"a revoked token lists the inbox": ("/v1/inbox", token, lambda status, _: status == 200)}


def answer_on(link):
    try:
        answer = link.getresponse()
        return answer.status, answer.read()
    except (OSError, http.client.HTTPException):
        return 0, b""


def test():
    net = Group(members=3)
    hub, field = net.offices
    net.down()
    fit_power(*net.members)
    net.start()
    field.greet(hub)
    field.await_state(field.batch(hub, [({}, b"x")] * 16)[-1], "delivered")
    field.stop()
    wrong, end = {}, time.monotonic() + 120
    for turn in range(6 if CONTROL else 24):
        net.healthy()
        time.sleep(REST)
        sound, failing = net.members[turn // 3 % 3], net.members[(turn // 3 + 1) % 3]
        questions, flag = [accept, collect, revoke][turn % 3](sound, field, turn), Path(f"{failing.dir}.undo.fail")
        links = [http.client.HTTPConnection(failing.address, timeout=1) for _ in questions]
        for link in links:
            link.connect()
        failures = failing.said("tries a new start")
        if not CONTROL:
            fail_sync(failing, "redo")
            if not within(lambda flag=flag: not flag.exists(), 1, 0):
                flag.unlink(missing_ok=True)
                continue
        for link, (path, token, _) in zip(links, questions.values(), strict=True):
            link.request("GET", path, headers={"Authorization": f"Bearer {token or hub.token}"})
        for link, (words, (_, _, is_wrong)) in zip(links, questions.items(), strict=True):
            status, answer = answer_on(link)
            say(f"{words}? {is_wrong(status, answer)}:", status, answer[:90])
            if is_wrong(status, answer):
                wrong[words] = wrong.get(words, 0) + 1
        if len(wrong) == 4 or time.monotonic() > end:
            break
        within(lambda: CONTROL or failing.said("tries a new start") > failures, 4)
        until(failing.serves, 60, "the member does not serve again")
    if wrong:
        return f"after one failed sync, a member answers so: {wrong}"


run(test)
