# A paused sender dates its mail early

Known by reading, and reproduced by an independent tester (a model). Open. `marks/paused_sender_dates_mail_early` shows it.

An office adds its running time to the network time that it last heard. A pause that stops all its clocks leaves no trace, so until its next pongs it dates mail early by the pause, with no `sent_at_is_estimate`.

| option | cost |
| --- | --- |
| Every send waits for a round trip | Every message is slower. |
| When network time jumps, date again what has no key yet | It misses mail that is keyed at once, on links that only look alive. |
