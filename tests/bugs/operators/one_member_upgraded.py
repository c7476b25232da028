"""One member of three is upgraded while the others serve. Nobody may be told to replace those, nor be able to, and
0.5 must still run on its folder. --control: the two others are stopped, and replacing them is then the advice.
"""

from rig.group import Group
from rig.program import release
from rig.verdict import CONTROL, run, until, within

OLD = release("0.5")


def test():
    net = Group(program=OLD)
    first, second, third = net.members
    net.offices[1].stop()
    id = first.insist("office-2", b"queued")
    for member in net.members if CONTROL else [third]:
        member.stop()
    third.launch()
    until(
        lambda: '"waiting_for":[1,2]' in "".join(third.cli("member list", "--json").out.split()),
        60,
        "the upgraded member does not wait",
    )
    for member, verb in (third, "member list"), (third, "doctor"):
        said = member.cli(verb)
        if ("member replace" in said.out) != CONTROL or ("one version" in said.out) == CONTROL:
            return f"`{verb}` says: {said.out}"
    if CONTROL:
        return None
    if (done := third.cli("member remove", "1")).returncode == 0 or "another version" not in done.err:
        return f"a healthy member can be removed: {done.out} {done.err}"
    third.stop()
    if "another version" not in (said := first.cli("member list")).err:
        return f"the new command says of members of 0.5: {said.out} {said.err}"
    if third.cli("repair").returncode == 0:
        return "`repair` has upgraded its store without the others"
    third.launch(OLD)
    if not within(lambda: third.serves() and third.state(id) == second.state(id) == "waiting", 60):
        return f"there is no way back: {third.last_words()}"


run(test)
