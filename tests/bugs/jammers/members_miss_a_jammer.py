# Takes minutes.
"""docs/jammers.md: "While mail flows, a jammer becomes a suspect within five minutes".

Trigger: headquarters has three members. In the control it is one machine.
"""

from rig.jammer import is_missed
from rig.verdict import CONTROL, run

run(lambda: is_missed(members=1 if CONTROL else 3))
