"""docs/members.md: a member whose database is damaged "recovers by itself", and one that is removed erases its copy
only once another "has found its own sound".

The first of two members has lost a page of its notes' ledgers. The second is removed, and the first is killed and
started meanwhile. It must copy the second's database before that goes, and then know all of the mail.

--history: the page is that of the history. In about half of the runs, the sound database is then erased.
--control: the page is lost too, but nobody is killed.
"""

import os
import sys

from rig.disks import PAGE, logged_pages, zero_database
from rig.group import Group
from rig.holdings import Holdings
from rig.keeping import query
from rig.program import spawn
from rig.replicas import seat
from rig.verdict import CONTROL, need, run, until, within

TABLE = "history" if "--history" in sys.argv else "ledgers"


def lose_page(member):
    ((page,),) = query(member, f"SELECT rootpage FROM sqlite_master WHERE name = '{TABLE}'")

    def has_rows_in_the_file_only():
        member.scoped(f"t{os.urandom(4).hex()}", "--can", "read")  # Commits make the database's log begin anew.
        count_of_rows = (member.data / "store.db").read_bytes()[(page - 1) * PAGE :][3:5]
        return any(count_of_rows) and page not in logged_pages(member)

    until(has_rows_in_the_file_only, 90, "the page stays in the database's log", 1)
    zero_database(member, (page - 1) * PAGE, PAGE)


def begin_removal():
    """Gives nothing if the member has begun to copy before it could be killed."""
    net = Group(members=2)
    net.healthy(spare=0)
    holdings, stayer = Holdings(net), net.members[0]
    lose_page(stayer)
    command = spawn(stayer.command("member remove", "2"))
    until(lambda: not seat(stayer)["has_company"], 60, "the removal does not begin", 0.001)
    if not CONTROL:
        stayer.kill()
        if stayer.said("copies it afresh"):
            command.kill()
            return net.down()
        stayer.launch()
    return holdings


def test():
    holdings = need(next(filter(None, (begin_removal() for _ in range(8))), None), "each kill came too late")
    stayer, leaver = holdings.net.members
    within(lambda: stayer.is_dead() or leaver.is_dead(), 90)
    if not leaver.is_dead():
        return f"the removal does not end, though the other's database is sound: {stayer.last_words()}"
    holdings.net.members.pop()
    until(stayer.serves, 60, "the member that stays does not serve")
    if lacking := holdings.lacking(10):
        return f"the sound member has erased its database, and {lacking}"


run(test)
