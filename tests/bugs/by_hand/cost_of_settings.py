"""Measures settings from headquarters in a roster of 3,000 offices, with an observer of three members.

It adds its figures to `--out=FILE`, a whole path. `--running=N` of the offices run.
"""

import os
import sys
import time
from pathlib import Path

from rig.deployment import any_key
from rig.group import Group
from rig.observer import await_reports, name_observer
from rig.program import must
from rig.settings import await_memory, sign
from rig.verdict import run, until

OPTIONS = dict(it.split("=", 1) for it in sys.argv[1:] if "=" in it)
RUNNING = int(OPTIONS.get("--running", 40))


def say(*words):
    with open(OPTIONS["--out"], "a") as out:
        print(*words, file=out)


def timed(what, act):
    began = time.monotonic()
    act()
    say(f"{what}: {time.monotonic() - began:.2f} s, at a load of {os.getloadavg()[0]:.0f}")


def test():
    net = Group(offices=RUNNING + 1)
    net.ready()
    net.healthy()
    hq, *field = net.offices
    camps = [f"camp{number}" for number in range(3000 - len(net.offices))]
    Path("camps.csv").write_text("name,key,groups\n" + "".join(f"{it},{any_key()},east\n" for it in camps))
    must("delegate", "import", "--dir", net.keys / "delegate", "--office", hq.dir, "camps.csv")
    name_observer(net, hq)
    await_reports(hq, *field)

    def each(names):
        return [word for name in names for word in ("--for", name)]

    def offers():
        return sum(member.metric('sent_bytes_total{purpose="control"}') for member in net.members)

    def applied():
        return hq.metric('fleet_settings_offices{state="applied"}')

    timed("--group", lambda: sign(net, hq, "links = 120", "--group", "east"))
    long = f'proxy = "http://me:{"p" * 1000}@proxy.example"'
    timed(f"--for {len(camps)} offices, 1 KB each", lambda: sign(net, hq, long, *each(camps)))
    timed("--for one more", lambda: sign(net, hq, "links = 100", "--for", camps[0]))
    timed("the list", lambda: sign(net, hq, None))
    timed("fleet", lambda: must("fleet", "--dir", hq.dir))
    before, began = offers(), time.monotonic()
    sign(net, hq, "memory_mb = 64", *each(office.name for office in field))
    for office in field:
        await_memory(office, 64)
    say(f"{RUNNING} offices have passed their trials after {time.monotonic() - began:.1f} s")
    until(lambda: applied() == RUNNING, 200, "the fleet view does not show them", 0.5)
    say(f"the view shows that after {time.monotonic() - began:.1f} s; {(offers() - before) / RUNNING:.0f} B an office")
    timed("--all", lambda: sign(net, hq, "key_ahead = false", "--all"))


run(test)
