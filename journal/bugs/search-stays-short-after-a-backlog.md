# After a backlog has gone, the page's search still reads only 200 characters of each letter

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Search finds the items that have every word typed" (docs/page.md). The index's limit of 96 MiB "Goes with the mail" (docs/limits.md).

**Trigger.** Plain use at a stated limit. A page is open while 120 MB of CSV text arrives. A program collects all of it. One letter then comes.

**How it shows.** In an inbox of that one letter, a search for a word near its start finds it, and one for a word at character 290 finds nothing, with `indexing: false` (2 of 2). That lasts while any page stays in use. Control, a tenth of the backlog: passes.

**Cause.** `Index::bytes` in `crates/api/src/mail/index.rs` reads `page_count`, which never falls, and `part_to_index` in `crates/api/src/mail/sync.rs` goes by it.

**Fix.** The index counts only the pages that it uses. At its limit, it merges its words once a quarter of its items have gone, so the pass is paid for by that many removals. A few very large texts among many small ones are still freed only by SQLite's own merges.

**Test.** `search_stays_short_after_a_backlog.py`
