"""One sector of the packed history is zeroed while the office runs. It must be mended as a list meets it, or else
`doctor` must say so, and the restart that it advises must mend it. --control: it stays sound.
"""

from rig.history import list_statuses, office_with_history
from rig.verdict import CONTROL, run


def test(is_beyond_parity):
    a = office_with_history(is_damaged=not CONTROL, is_running=True, is_beyond_parity=is_beyond_parity)

    def look():
        return list_statuses(a), "disk_error" in a.cli("doctor", "--json").out

    answers, is_reported = look()
    if (answers != {200} or (is_beyond_parity and not CONTROL)) and not is_reported:
        return f"it gives {answers}, and doctor finds nothing"
    a.restart()
    if (after := look()) != ({200}, False):
        return f"after a restart, the answers and whether doctor objects are {after}"


run(lambda: test(False) or test(True))
