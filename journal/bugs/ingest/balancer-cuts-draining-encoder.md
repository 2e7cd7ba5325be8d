# The manual's balancer cut the encoders of a draining gateway

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** Behind HAProxy 2.6 with those lines, an upload that was half sent when its gateway was told to stop got a broken pipe, and 33 frames were lost.

**Cause.** `/readyz` is 503 in a drain, and `on-marked-down shutdown-sessions` closes every connection half a second later. That is needed for a gateway that has died silently.

**Fix.** HAProxy keeps connections, and makes no more, only for a 404. `/readyz?stopping=404` gives that in a drain, and the manual uses it.

**Test.** `TestReadinessFollowsTheNode`. The same run with HAProxy then listed every frame; that run is not in CI.

**Cost.** Two lines must change in an existing configuration.
