# An owner grew every node with fields that no build knows

**Found by** a model-run test of access, with a client of the ledger's own API.

**How it showed.** Each `UpdateChannel` had 16,000 bytes in an unknown field of its settings, and each copy was appended to the record. In 40 s, ledger nodes held over 1 GiB and gateways twice their `memory_mb`. The account had no money.

**Cause.** protobuf keeps unknown fields, and `proto.Merge` appends them. Every check looked only at known ones.

**Fix.** The ledger's codec drops unknown fields at any depth, from every caller, so none reaches a log. Refusing them would break a newer client against an older ledger.
Records that have them still open, and an old log replays as it did. From format 5, any change to such a channel sheds them, so staff can clean one with `channel end`.

**Tests.** `TestFieldsThatTheBuildDoesNotKnowAreNotStored` and `TestARecordWithUnknownFieldsOpensAndShedsThemWhenItChanges`.

**Cost.** The codec does not use connect's pool of buffers, so each answer is allocated. That was not measured.
