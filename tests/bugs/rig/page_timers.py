"""Lets time pass for the staff page's sweep, which counts the minutes in which its office runs. Needs a `World`."""

import time

from .verdict import within


def serve(net, office, minutes):
    """On a busy machine fewer may count, never more."""
    for _ in range(minutes):
        net.add_monotonic(office, 60)
        # A request wakes the timers.
        office.get("/v1/token")
        time.sleep(0.1)


def serve_until(net, office, condition):
    """For less than an hour, so that only the relays' time can end a period."""
    for _ in range(40):
        serve(net, office, 1)
        if within(condition, 0.5):
            return True
    return False


def switch_off_for(net, office, seconds):
    office.stop()
    net.go_on(seconds)
    office.start()
    office.ready()
