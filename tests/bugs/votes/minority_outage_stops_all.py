# Expected to fail: no mail moves with 57 of 84 relays up
"""12 operators of 7 relays, at the default policy. Nine operators each lose 3 relays, so none has
lost half, and the 57 that are left allow a safe plan. All mail stops, and `doctor` finds nothing at any relay. Control:
eight operators lose 3 each.
"""

from rig.outages import mail_moves_after_losses
from rig.verdict import run

run(lambda: mail_moves_after_losses(each=7, lost=3))
