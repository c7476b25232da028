"""Three in ten of a lone office's reads fail for a while. It must not call its store damaged, and must deliver all
that it accepted.

--control: nothing fails.
"""

import os

from rig.disks import fit_switches, switch
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2)
    net.ready()
    a, b = net.offices
    b.stop()
    fit_switches(a)
    a.restart()
    accepted, answers = set(), []
    for turn in range(150):
        switch(a, "fail_some_reads", turn >= 30 and not CONTROL)
        accepted.add(a.try_send(b, os.urandom(100)))
        answers.append(a.call("GET", "/v1/messages?limit=50")[1])
    switch(a, "fail_some_reads", False)
    accepted.discard(None)
    need(len(accepted) >= 30, "it accepted too little")
    b.start()
    if lost := accepted - {id for id, _ in b.take(len(accepted), 90) + b.take(150, 3)}:
        return f"accepted mail did not arrive: {lost}"
    if any(b'"corrupt"' in answer for answer in answers) or "the database has a bad page" in a.logged():
        return "errors that passed were called damage"


run(test)
