# A gateway hung up on encoders, and the console then blamed them

**Found by** a model-run test of the console's blame.

**How it showed.** A gateway lost its peers for 12 s, and sent its encoders away. Seconds later the network was healthy, and their channels were `no video`, which means the encoder.

**Cause.** A trouble counted for 15 s, since a gateway repeats one that lasts. It cannot for an encoder that it has dropped.

**Fix.** A refusal that came with a channel's last segment, or later, stands for as long as the channel is silent.

**Test.** Two cases of `TestEachTroubleHasOneAlert`.

**Cost.** The network shows as degraded until such an encoder is back, or for a minute.
