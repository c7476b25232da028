"""One sector of the packed history is zeroed while the office is off. No list may fail.

--control: it stays sound.
"""

from rig.history import list_statuses, office_with_history
from rig.verdict import CONTROL, run


def test():
    office = office_with_history(is_damaged=not CONTROL)
    office.start()
    if (answers := list_statuses(office)) != {200}:
        return f"the staff page and the lists give {answers}"


run(test)
