"""The operators catch up from a roster with a thief's closing, and replace their relays. Mail waits, and the delegate
attests the new ones, as `doctor` advises. See rig/early_closing.py.
"""

from rig.early_closing import leaks, replace_relays_and_attest
from rig.verdict import run

run(lambda: leaks(replace_relays_and_attest))
