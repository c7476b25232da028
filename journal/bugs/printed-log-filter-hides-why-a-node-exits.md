# The printed log filter hides why a node has exited

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Off a terminal, nodes log "one JSON object a line", and `journalctl ... | jq -R 'fromjson? | select(.level != "INFO")'` shows the trouble (docs/operations.md).

**Trigger.** Plain use: any error that ends a node, such as a mistyped setting or an unreadable secret.

**How it shows.** That one line is plain text, `splitmesh: ...`, so the filter prints nothing. 3 of 3 runs. Control (a warning) passes.

**Cause.** `src/main.rs` prints a node's last error as it does a command's.

**Fix.** Off a terminal, a node logs that error at level ERROR. The plain line follows it, for programs that read it and for `SPLITMESH_LOG=off`.

**Test.** `printed_log_filter_hides_why_a_node_exits.py`.
