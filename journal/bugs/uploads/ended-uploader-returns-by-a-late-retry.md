# An ended uploader came back by a late retry

The simulation of lost video found it, in 1 of about 2,600 seeds.

**Seen.** An uploader with no id was ended during an outage of 50 s. When the ledger returned, its newest file was refused, and a retry from 30 s before that began a new broadcast.

**Cause.** An outsider's earlier files were known only within 30 s of its newest.

**Fix.** Under an order, every file between its last on air and its newest is known, unless another broadcast has followed.

**Test.** A story of `TestAnOrderKeepsOutAnUploaderThatJustGoesOn`, seen failing.
