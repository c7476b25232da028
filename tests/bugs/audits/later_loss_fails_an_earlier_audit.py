# Expected to fail: the audit of the day before the lost mail fails
"""All history is lost, so nothing says when the lost mail was accepted. See rig/later_loss.py."""

from rig.disks import root_page, zero_database
from rig.later_loss import wrong_verdict
from rig.verdict import run

run(lambda: wrong_verdict(lambda office: zero_database(office, root_page(office, "history"), 512)))
