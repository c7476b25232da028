# `operator replace` takes a replaced relay's old folder, says that it holds the slot, and the network refuses it

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "When it starts, the network learns of it and the old key is void." (docs/deployment.md)

**Trigger.** A slip in plain use. A slot moves from host A to host B and back, and A still has its folder. The guide asks for a new folder, but uses one path on every host.

**How it shows.** Exit 0, "holds slot 0. Start it". The command has signed the voided key again. Started, that relay is refused, and headquarters still lacks it after 60 s. 2 of 2 runs. With a new folder it passes.

**Cause.** `create_relay` (src/admin/init.rs) takes the same request for a repeat. `Errand::Install` then skips the roster, since the folder's old one lists that key. So the new statement never leaves the operator.

**Fix.** A stopped relay's folder always takes the new roster. A running one is refused before anything is signed, unless it holds the slot now, as in a repeat.
Refusing every old folder was built first. That broke putting a relay back after `vacate`, which 0.6 allowed.

**Test.** `replace_back_installs_nothing.py`
