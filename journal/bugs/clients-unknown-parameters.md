# Some paths took unknown parameters, and some errors were not JSON

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** `/v1/status?x=1` and others gave 200, against the documents. `/v1/bulletins/%ff` gave plain text.

**Cause.** Only a handler that had parameters parsed its query. Three handlers used the framework's own extractor for the path.

**Fix.** Every documented operation that has no parameters refuses any, and all paths go through one extractor.

**Test.** `crates/node/tests/api/surface.rs` tries a misspelt parameter on each operation of the description.

**Cost.** A client that adds a parameter of its own, to get past a cache, gets 400.
