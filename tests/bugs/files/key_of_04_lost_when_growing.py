"""A token sends under a key with 0.4. The office is upgraded, the token is replaced under its name, and the office
gains members. The program repeats its request. --control: no members are added.
"""

from rig.group import Group
from rig.program import must, release
from rig.verdict import CONTROL, run


def test():
    maker = release("0.4")
    net = Group(1, 2, program=maker)
    a, b = net.offices
    token = must("token", "create", "--dir", a.dir, "payroll", "--can", "send", program=maker)
    first = a.send(b, b"pay", token=token, Idempotency_Key="week-14")
    net.down()
    net.start()
    must("token", "revoke", "--dir", a.dir, "payroll")
    program = a.scoped("payroll", "--can", "send")
    if not CONTROL:
        net.add()
        net.add()
        net.healthy()
    a.ready()
    again = program.send(b, b"pay", Idempotency_Key="week-14")
    return again != first and f"{first} was sent again as {again}"


run(test)
