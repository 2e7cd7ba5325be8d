# A test's gateway drew no worker

**How it showed.** `TestAnEncoderLosesNoFrameWhenItsGatewayFills` failed once, in its set-up: a channel began at gateway-1, and not at its first choice, gateway-4.

**Cause.** The test has four gateways and three workers, and each worker serves three gateways, drawn by its salt. The logs show that all three drew gateways 1, 2 and 3.
Gateway-4 said that it had no workers, and the channel rightly moved. The chance is 1 in 64 for each gateway, so about 3% for this test. The draw has not changed since `6ed46092`.

**Fix.** In a test that sets no rules of its own, every worker now serves every gateway. No assertion changed.
