# Tests of released data raced the cell's first grant

**Found by** CI, on a busy machine.

**How it showed.** `TestAReleasedFolderOpensWhole/0855db6f` found standby money of 500,182 that the release's own inspection lacked.

**Cause.** The test opens a folder from before there were cells, and compares the ledger with what that release saw. The node upgrades by itself, and its cell then asks for standby money, which takes about a second. The test passed only while both of its starts were quicker than that.

**Fix.** Both comparisons of that kind allow standby money, up to each account's deposit. It is a part of the deposit, which they still compare exactly.
