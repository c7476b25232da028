# A scoped token can tell which ids wait on other channels (K23)

**Found by.** A review of the project's documents and code, by a model.

**How it showed.** Reading, collecting or releasing another channel's message gave 403, and an id that was not in the inbox 404 or 204. Ids can be guessed, so a token could watch others' mail come and go.

**Fix.** `inbox::opened`, which all those routes ask, counts such a message as absent.

**Test.** `crates/office/tests/api/channels.rs` compares the answers with those for an id that was never sent, and checks that the mail stays.

**Cost.** A program that collects with the wrong token gets 204, and nothing is collected. A request that mixes its own ids with others' now acts on its own.
