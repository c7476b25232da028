"""A page of the history's index goes bad while the office runs. The staff page and the lists must go on.

--control: it stays sound.
"""

from rig.disks import root_page, zero_database
from rig.history import list_statuses, office_with_history
from rig.verdict import CONTROL, run


def test():
    a = office_with_history(is_damaged=False, has_letter=True)
    at = root_page(a, "history_index")
    a.start()
    CONTROL or zero_database(a, at, 512)
    if (answers := list_statuses(a)) != {200}:
        return f"with a bad page of one index, the staff page and the lists give {answers}"


run(test)
