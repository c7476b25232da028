# The node's own store in the simulator

## The problem

The simulator's disk is a model, which neither erases nor prunes. In 0.3 it also had its own copy of the rule for room, and the copy lacked the bug that stopped headquarters.

## Options

| option | verdict |
| --- | --- |
| Share upkeep's timers, over a trait that the model implements | The erasing and pruning beneath them would still be copies. |
| The real store alone, for every seed | The checker reads the model's rows, and faults damage them. Seeds would also need files. |
| **The real store beside the model, where asked for** | Chosen. Each checks the other, and the office starts and loads from the real one. |

Upkeep had to go by the store's clock in place of the machine's, and that clock had to be able to stand still. Nothing else in the node changed.

## Results

| run | result |
| --- | --- |
| 2,096 seeds with `--real-stores`, 240,000 messages | No command differed from the model, and nothing stayed unerased. One seed broke a bound on waits, as it does on the model. |
| `age`, 90 days, on volumes of 16 MiB | No breach. The largest store peaked at 2.59, 2.65 and 2.79 MB in the three thirds. It took 6 minutes of processor, as a small volume is measured every 2 s. |
| Erasing switched off, and pruning given half the time | `age` caught both within two days, and three seeds of three caught the first. |

The model's damage does not reach the real files, and members' stores run as plain ones. `disk_faults` and the members' own tests cover those.
