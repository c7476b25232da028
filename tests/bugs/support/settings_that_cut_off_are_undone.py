"""Two offices are given a proxy that is dead. One goes back when its trial ends, though it is killed once. The other is
killed at each start. Their mail arrives. A new key of the delegate's then ends what the old one had set.
"""

import json
import shutil

from rig.network import Network
from rig.observer import await_reports, name_observer
from rig.program import must
from rig.settings import await_memory, await_state, memory_mb, own_word, sign
from rig.verdict import run, until


def rotate_delegate(net, hq):
    draft, new = net.home / "change.roster", net.keys / "new"
    must("roster", "export", "--dir", hq.dir, draft)
    must("network", "rotate-delegate", draft, "--key", json.loads(must("key", "new", "--dir", new, "--json"))["key"])
    must("network", "sign", draft, "--dir", net.keys / "root", "--yes")
    must("roster", "update", "--dir", new, draft)
    must("roster", "update", "--dir", hq.dir, draft)
    must("delegate", "take-over", "--dir", new, "--office", hq.dir)


def test():
    net = Network(3, 48)
    net.ready()
    hq, patient, crashing = net.offices
    name_observer(net, hq)
    await_reports(hq, patient, crashing)
    both = "--for", patient.name, "--for", crashing.name
    sign(net, hq, "memory_mb = 20", *both)
    for office in patient, crashing:
        await_memory(office, 20)

    sign(net, hq, 'memory_mb = 30\nproxy = "http://me:hunter2@127.0.0.1:1"', *both)
    sent = []
    for office, kills in (patient, 1), (crashing, 3):
        until(lambda it=office: memory_mb(it) == 30 or it.said("goes back"), 200, f"{office} does not try them")
        sent.append(office.insist(hq, office.name.encode()))
        if "hunter2" in json.dumps(own_word(office)) + office.logged():
            return "an office shows the proxy's password"
        for _ in range(kills):
            office.kill()
            office.start()
    for office in crashing, patient:
        await_state(hq, office, "went_back")
        if memory_mb(office) != 20 or "settings_not_applied" not in office.cli("doctor", "--json").out:
            return f"{office} has not gone back, or does not say so: {own_word(office)}"
    if sorted(id for id, _ in hq.take(2, 90)) != sorted(sent):
        return "mail that was accepted in a trial did not arrive"

    shutil.copytree(net.keys / "delegate", net.keys / "retired")
    rotate_delegate(net, hq)
    for key, words in ("retired", "retired"), ("new", "--adopt"):
        done = sign(net, hq, "memory_mb = 50", "--all", delegate=key, must=False)
        if done.returncode != 1 or words not in done.err:
            return f"the {key} key gave exit {done.returncode}: {done.err}"
    sign(net, hq, None, "--drop", delegate="new")
    for office in patient, crashing:
        await_memory(office, 40)


run(test)
