# Huge pages take a full gateway past its memory

**How it shows.** With `memory_mb: 256`, `TestGreedyClientsLeaveMemoryBoundedAndOthersOnAir` saw a peak of 321 MB, where it allows 320. Five more runs had 293 to 318. Three before gateways had huge pages had 289 to 298.

**Cause.** A huge page is made where seven eighths are in memory, so it can add an eighth. Near its limit the runtime gives pages back all the time, and does not know that they have returned.

**Fix.** None is made while the process holds over three quarters of its limit. Five runs then had 288 to 292.
