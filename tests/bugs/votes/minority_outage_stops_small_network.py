"""12 operators of 5 relays, as `up` makes them, at the default policy. Nine operators each lose 2 relays, and the 42
that are left allow a safe plan. Mail must move. Control: eight operators lose 2 each.
"""

from rig.outages import mail_moves_after_losses
from rig.verdict import run

run(lambda: mail_moves_after_losses(each=5, lost=2))
