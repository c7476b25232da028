# Expected to fail at times: after the downlink slowed, a minute brought
# Takes minutes.
"""An office's rates are "measured" (docs/operations.md), and fall when pongs are late (docs/internals/links.md).

A field office is receiving a backlog of reports when its downlink falls from 20 Mbit/s to 1, as in rain or on a change
to a spare line. It sends nothing itself. Half a minute later, reports must come at a fair part of its rate.

--control: the line is that thin from the start.
"""

from rig.line import arrivals_in_a_minute, begin_backlog, offices_with_a_line, set_rates
from rig.verdict import CONTROL, run


def test():
    field, hq, _ = offices_with_a_line(4000, 1000 if CONTROL else 20_000)
    begin_backlog(hq, field, 1 if CONTROL else 50)
    set_rates(4000, 1000)
    if (count := arrivals_in_a_minute(field, 30)) < 6:
        return f"30 s after the downlink slowed, a minute brought {count} reports, with {hq.metric('rescues')} rescues"


run(test)
