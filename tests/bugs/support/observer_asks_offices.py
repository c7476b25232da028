"""An office of three members and a plain one ask each other for `status`, `doctor` and one message, also after a
member has died. An office that is off, and one that is no observer, get a clear answer in bounded time.
"""

import time

from rig.network import Network
from rig.observer import ask, await_reports, name_observer
from rig.verdict import run, say, until, within


def wrong_answers(asker, office, id, absent):
    status, doctor, message = (
        ask(asker, "status", office),
        ask(asker, "doctor", office),
        ask(asker, "status", office, id),
    )
    if any(it.returncode for it in (status, doctor, message)):
        return f"{asker.dir.name} asks {office}: {status.err} {doctor.out} {doctor.err} {message.err}"
    waiting = [(it["to"], it["reason"], it["messages"]) for it in status.answer["waiting"]]
    if (status.answer["name"], waiting) != (office.name, [(absent.name, "recipient_unreachable", 1)]):
        return f"the status of {office} is {status.out}"
    checks = {it["check"] for it in doctor.answer["findings"]}
    if not checks >= {"folder", "disk", "key", "sending"} or ("members" in checks) != (len(office.members) > 1):
        return f"the doctor of {office} checks {checks}"
    if [message.answer[it] for it in ("to", "state", "reason")] != [absent.name, "waiting", "recipient_unreachable"]:
        return f"the message of {office} reads {message.out}"


def wrong_refusal(done, code, words):
    return None if done.returncode == code and words in done.err else f"exit {done.returncode}, for {words}: {done.err}"


def test():
    net = Network(4, 48, members=3)
    net.ready()
    hub, plain, absent, field = net.offices
    name_observer(net, hub)
    name_observer(net, plain)
    await_reports(hub, plain, absent, field)
    await_reports(plain, hub, absent, field)
    absent.stop()
    ids = {office: office.insist(absent, b"waits") for office in (hub, plain, field)}

    began, off = time.monotonic(), ask(plain, "status", absent)
    say(f"{time.monotonic() - began:.1f} s:", off.err)
    if wrong := wrong_refusal(off, 3, "has not answered in 20 s"):
        return wrong
    for office, id in ids.items():
        until(lambda it=office, id=id: it.message(id).get("reason") == "recipient_unreachable", 60, "it is not missed")
    pairs = [*((member, plain) for member in hub.members), (plain, hub), (plain, field), (plain, plain)]
    for asker, office in pairs:
        if wrong := wrong_answers(asker, office, ids[office], absent):
            return wrong
    for verb, *args in ["status"], ["doctor"], ["status", ids[hub]]:
        say(plain.cli(verb, *args, "--at", hub.name).out)

    unknown = ids[field].rsplit("-", 1)[0] + "-999"
    refusals = [
        (ask(field, "status", plain), 1, "only an observer"),
        (ask(plain, "status", field, unknown), 1, "has no record"),
        (ask(plain, "status", field, ids[hub]), 1, f"ask {hub}"),
        (plain.cli("doctor", "--at", "nowhere"), 1, "nowhere"),
    ]
    if wrong := next(filter(None, (wrong_refusal(*it) for it in refusals)), None):
        return wrong

    # The member that answers is the one that holds the conversation with the asker.
    owner = next(it for it in hub.members if it.said("answered an observer"))
    owner.kill()
    survivor = next(it for it in hub.members if it is not owner)
    until(survivor.can_send, 60, "the others do not serve")
    for asker, office in (survivor, plain), (plain, hub):
        if not within(lambda asker=asker, office=office: ask(asker, "status", office).returncode == 0, 60, 1):
            return f"with a member dead, {asker.dir.name} cannot ask {office}"

    statuses = [plain.call("GET", f"/v1/fleet/status?at={field}")[0] for _ in range(60)]
    if set(statuses) != {200, 503}:
        return f"60 questions in a row give {statuses}"
    if not within(lambda: ask(plain, "status", field).returncode == 0, 60, 1):
        return "an office that was asked too often is never asked again"
    if mail := [it for office in (survivor, plain, field) for it in office.inbox()]:
        return f"questions or answers show as mail: {mail}"


run(test)
