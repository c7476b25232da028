"""Lists and workers wait at a member, beside others for which nothing comes. One batch brings mail for many at once.
Each must be woken long before its wait ends: by its mail, or by a lease that lapses.
"""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from rig.group import Group
from rig.verdict import run

COUNT, PATIENCE = 12, 60


def test():
    net = Group(offices=3)
    hub, field, silent = net.offices
    net.healthy()
    hub.greet(field)
    pool = ThreadPoolExecutor(8 * COUNT)

    def waiting(method, paths):
        polls = [pool.submit(hub.call, method, f"{path}&wait_s=300", timeout=2 * PATIENCE) for path in paths]
        time.sleep(2)
        return polls

    def served(polls):
        return sum(poll.result()[0] == 200 and b'"id"' in poll.result()[1] for poll in wait(polls, PATIENCE).done)

    idle = waiting("GET", [f"/v1/inbox?channel=idle{n}" for n in range(COUNT)] + [f"/v1/inbox?from={silent}"])
    idle += waiting("POST", [f"/v1/inbox/claim?channel=idle{n}" for n in range(COUNT)])
    lists = [f"/v1/inbox?channel=c{n}" for n in range(COUNT)] + [f"/v1/inbox?from={field}&channel=c0"]
    lists = waiting("GET", [*lists, f"/v1/inbox?from={field}", "/v1/inbox?part=0/1", "/v1/inbox/bodies?limit=1"])
    workers = waiting("POST", ["/v1/inbox/claim?limit=1&lease_s=10"] * COUNT)
    field.batch(hub, [({"Channel": f"c{n}"}, b"note") for n in reversed(range(COUNT))])
    if (count := served(lists)) < len(lists):
        return f"only {count} of {len(lists)} lists were woken by their mail"
    if (count := served(workers)) < COUNT:
        return f"only {count} of {COUNT} workers were woken for as many queues"
    heirs = waiting("POST", [f"/v1/inbox/claim?channel=c{n}" for n in range(COUNT)])
    if (count := served(heirs)) < COUNT:
        return f"only {count} of {COUNT} workers were woken when the leases lapsed"
    if any(poll.done() and poll.result()[0] == 200 for poll in idle):
        return "a wait ended though nothing came for it"
    net.down()


run(test)
