"""An office answers behind a line of 128 kbit/s, with a disk that takes no byte, and just after a whole operator has
fallen silent. One with no safe plan is not asked, and the observer says why. A former observer can ask nobody.
"""

import json
import time
from signal import SIGSTOP

from rig.disks import fill, own_disk
from rig.line import network_with_a_line, set_rates
from rig.observer import ask, await_reports, name_observer, row_of
from rig.verdict import run, say, until


def timed_ask(*args):
    began, done = time.monotonic(), ask(*args)
    say(f"{args[1]} at {args[2]}: exit {done.returncode} after {time.monotonic() - began:.1f} s", done.err)
    return done


def test():
    net = network_with_a_line(2000, 2000)
    thin, hq, full = net.offices
    own_disk(full, 300)
    name_observer(net, hq)
    await_reports(hq, thin, full)

    set_rates(128, 128)
    if (done := timed_ask(hq, "doctor", thin)).returncode != 0:
        return f"behind a thin line: {done.out} {done.err}"
    fill(full, 0)
    done = timed_ask(hq, "doctor", full)
    if "disk_full" not in [it["problem"] for it in done.answer.get("findings", [])]:
        return f"with a full disk: {done.out} {done.err}"

    relays = json.loads(hq.cli("fleet", "--relays", "--json").out)["relays"]
    silent = {it["name"] for it in relays if it["operator"] == relays[0]["operator"]}
    for relay in net.relays:
        if relay.dir.name in silent:
            relay.signal(SIGSTOP)
    if (done := timed_ask(hq, "status", full)).returncode != 0:
        return f"with an operator silent: {done.err}"

    thin.restart("links = 6")
    until(lambda: row_of(hq, thin)["safe_plan"] is False, 120, "an office with six links reports a safe plan", 0.5)
    if (done := timed_ask(hq, "status", thin)).returncode != 3 or "with no safe plan" not in done.err:
        return f"with no safe plan: exit {done.returncode}, {done.out} {done.err}"
    name_observer(net, hq, "--remove")
    if "only an observer" not in (done := timed_ask(hq, "status", full)).err:
        return f"a former observer gets {done.out} {done.err}"


run(test)
