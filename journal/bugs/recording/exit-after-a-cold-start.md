# Recorders exited if the whole network restarted without the store

A tester restarted every node while MinIO was down for 95 s. Both recorders exited again and again, and 32 of 53 listed segments became gaps.

**Cause.** Only the memory of running processes could tell an outage from a mistyped location.

**Fix.** The money group and each recorder's disk keep the ID and the locations that have worked. At one of those a recorder spools, whatever the store answers: [the checked store](../../decisions/recording/checked-store.md).

**Test.** `TestARecorderRemembersItsStoreAndLabelsNoOther`, `TestTheLedgersRecordOfTheStoreOutlastsAllRecorders` and `TestTheFirstRecordingStoreIsKeptFromVersion7`.

**Cost.** A wrong key for a store that has worked no longer stops a recorder's start. It spools, and `status` names the refusal.
