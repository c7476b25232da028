# Room in the inbox

An office stopped taking mail once it had received as many bytes as its disk had free. It subtracted each delivery from the store's last measurement, and the store sent a new one only when the disk
had moved by a sixteenth. With a prompt reader the disk never moved. The simulator sent every change, so it could not show this.

| option | why not, or why |
| --- | --- |
| Add each collection back | Still a figure counted beside its source. It drifts by every difference between a body and its blocks. |
| Send a measurement after every commit | Wakes the state machine once more for each commit, and stops mail if one is ever missed. |
| **Subtract only the deliveries that are not yet durable** | Chosen. When the disk is idle the figure is the measurement, whatever came before. |

Between a commit and its measurement the office can think that it has that commit's bytes more, at most about 4 MiB of the 128 MiB that are kept free. While room is short, every change is reported,
and the store measures every two seconds. The rule for reporting is now one type, `RoomReporter`, which the node and the simulator both use. With it in the simulator and the old subtraction, an office with 20 MiB free stopped
before it had taken 60 MB.
