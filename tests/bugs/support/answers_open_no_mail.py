"""An office has a marker in all that its users and its administrator can word. Its own `doctor` and `status ID`
show the markers, and nothing that an observer is told does. It starts no program to answer.
"""

import json
import shutil
import subprocess

from rig.network import Network
from rig.observer import ask, await_reports, name_observer
from rig.verdict import need, run, say, until

MARK = "marker"
LABELS = f"&channel={MARK}-channel&subject={MARK}-subject&filename={MARK}-file&content_type=text/{MARK}"


def suspend_its_tokens(office):
    office.stop()
    shutil.copytree(office.data.rename(office.dir / "moved"), office.data)
    office.start()
    office.ready()


def test():
    net = Network(3, 48)
    net.ready()
    hq, field, absent = net.offices
    absent.stop()
    field.scoped(f"{MARK}-suspended", "--can", "send")
    suspend_its_tokens(field)
    field.scoped(f"{MARK}-reader", "--can", "read", "--channel", "other")
    writer = field.scoped(f"{MARK}-writer", "--can", "send", "--outbox-mb", "1")
    rejected = writer.send(hq, MARK.encode(), LABELS, Meta_marker=MARK)
    field.await_state(rejected, "delivered")
    hq.json("POST", "/v1/collect", {"ids": [rejected], "rejected": f"{MARK} rejection"})
    field.await_state(rejected, "rejected")
    waiting = writer.send(absent, MARK.encode(), LABELS, Meta_marker=MARK)
    hq.await_state(hq.send(field, MARK.encode(), LABELS), "delivered")
    until(lambda: writer.call("POST", f"/v1/messages?to={absent}", bytes(300_000))[0] == 507, 60, "no refusal")
    (field.dir / "token").chmod(0o644)
    name_observer(net, hq)
    await_reports(hq, field)

    questions = [["status"], ["doctor"], ["status", waiting], ["status", rejected]]
    for verb, *args in questions[1:]:
        need(MARK in field.cli(verb, *args, "--json").out, f"its own {verb} {args} shows no marker")
    trace = ["strace", "-f", "-e", "trace=execve,execveat", "-p", str(field.pid)]
    tracer = subprocess.Popen(trace, stderr=subprocess.PIPE, text=True)
    need("attached" in tracer.stderr.readline(), "strace does not attach")
    answers = [ask(hq, verb, field, *args) for verb, *args in questions]
    tracer.terminate()
    if "execve" in (calls := tracer.communicate()[1]):
        return f"it starts a program: {calls}"
    for text in [*(it.out for it in answers), json.dumps(hq.get("/v1/fleet"))]:
        if not text or MARK in text or str(field.dir) in text:
            return f"an observer is told: {text or [it.err for it in answers]}"
    status, doctor, _, rejection = (it.answer for it in answers)
    found = {it["problem"] or it["warning"] for it in doctor["findings"]}
    say(found)
    if not found >= {"exposed_secret", "outbox_full", "tokens_suspended", "no_reader", "send_refused"}:
        return f"the doctor finds only {found}"
    if answers[1].returncode != 1 or not status["store"]["outbox_refusal"] or rejection["state"] != "rejected":
        return f"more than the words is withheld: {status} {rejection}"


run(test)
