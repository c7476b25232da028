"""All history is lost, so nothing says when the lost mail was accepted, and the audit cannot tell. See
rig/later_loss.py."""

from rig.disks import root_page, zero_database
from rig.later_loss import wrong_verdict
from rig.verdict import run

run(lambda: wrong_verdict(lambda office: zero_database(office, root_page(office, "history"), 512), is_dated=False))
