"""A laptop with no link sleeps truly, sleeps falsely, is killed and is off, in an order that a seed draws. It accepts
a note under a key before each. When the link is back, no note whose deadline is still a day off may have failed, and
each key must still give its id.
"""

import random
import time
from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World
from rig.verdict import run, say, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    steps = ["true", "false", "off"] * 2 + ["true", "false"]
    seed = random.randrange(10**6)
    random.Random(seed).shuffle(steps)
    say(f"seed {seed}: {steps}")
    net.signal_relays(SIGSTOP)
    ids = {}

    def send(at):
        # A start that has not heard the time takes no deadline under 7 days.
        days = 1 + 7 * max(1, sum(step != "false" for step in steps[at:]))
        return laptop.send(hq, b"a note", f"&deadline_s={days * DAY}", Idempotency_Key=f"k{at}")

    for at, step in enumerate(steps):
        ids[at] = send(at)
        laptop.signal(SIGSTOP)
        if step == "false":
            net.add_uptime(laptop, 90 * DAY)
        else:
            net.go_on(7 * DAY)
        if step == "off":
            laptop.kill()
            laptop.start()
        else:
            laptop.signal(SIGCONT)
            time.sleep(1)
    net.signal_relays(SIGCONT)
    until(lambda: {*map(laptop.state, ids.values())} <= {"delivered", "failed"}, 120, "the notes do not settle")
    if early := [at for at, id in ids.items() if laptop.state(id) == "failed"]:
        return f"the notes before steps {early} of {steps} failed early"
    if any(send(at) != id for at, id in ids.items()):
        return "a key has ended early"


run(test)
