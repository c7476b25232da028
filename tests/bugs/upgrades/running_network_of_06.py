# Takes minutes.
"""A running network of 0.6 is upgraded by the changelog's steps, and loses nothing.

--control: this version runs from the start.
"""

from rig.program import release
from rig.upgrade import upgrade_running_network
from rig.verdict import run

run(lambda: upgrade_running_network(release("0.6"), is_before_06=False))
