"""A letter is delivered, a sweep sees that, and then it is turned down. Its office runs for 100 days with no relay.
The copy must stay until its warning is dismissed. --control: it is turned down before any sweep.
"""

from signal import SIGCONT, SIGSTOP

from rig.mail import draft, send_draft
from rig.page_timers import serve, serve_until
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, until


def test():
    net = World(2)
    laptop, hq = net.offices
    serve(net, laptop, 3)
    send_draft(laptop, id := draft(laptop, [hq], "The only copy."))
    message = until(hq.inbox, 60, "not delivered")[0]["id"]
    laptop.await_state(message, "delivered")
    if not CONTROL:
        laptop.restart()
        laptop.ready()
        serve(net, laptop, 10)
    hq.json("POST", "/v1/collect", {"ids": [message], "rejected": "wrong office"})
    until(lambda: laptop.get("/v1/mail?folder=sent")["failed"] == 1, 60, "no warning")

    # News of the time would bring on a sweep.
    for relay in net.relays:
        relay.signal(SIGSTOP)
    for days in range(10, 101, 10):
        net.run_on(laptop, 10 * DAY)
        serve(net, laptop, 2)
        need(days > 80 or laptop.get(f"/v1/mail/{id}").get("failed"), f"the warning is gone after {days} days")
    for relay in net.relays:
        relay.signal(SIGCONT)
    need(serve_until(net, laptop, lambda: not laptop.message(message)), "the history still has it")
    serve(net, laptop, 70)
    if serve_until(net, laptop, lambda: laptop.call("GET", f"/v1/mail/{id}")[0] == 404):
        return "the letter is erased, though nobody dismissed its warning"


run(test)
