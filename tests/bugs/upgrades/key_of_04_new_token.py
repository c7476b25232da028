"""A token sends under a key with 0.4. The office is upgraded, the token is replaced under its name, and the program
repeats its request, which docs/api.md says is safe. --control: this version takes the first try too.
"""

from rig.network import Network
from rig.program import PROGRAM, must, release
from rig.verdict import CONTROL, run


def test():
    maker = PROGRAM if CONTROL else release("0.4")
    a, b = Network(2, 48, program=maker).offices
    token = must("token", "create", "--dir", a.dir, "payroll", "--can", "send", program=maker)
    first = a.send(b, b"pay", token=token, Idempotency_Key="week-14")
    a.restart()
    must("token", "revoke", "--dir", a.dir, "payroll")
    again = a.scoped("payroll", "--can", "send").send(b, b"pay", Idempotency_Key="week-14")
    return again != first and f"{first} was sent again as {again}"


run(test)
