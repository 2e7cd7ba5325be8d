# A retry got 200, with none of its renditions

**Found by** a tester, who stopped the broadcast's gateway and sent the last file again to another. The multipart body had no parts. So it was if the first try had not asked for them.

**Cause.** The reply had only what this process had kept for the first request.

**Fix.** What is not kept is fetched from its holders, as for a viewer. The group's record of an upload now says where that ends. If the holders do not answer, the retry gets 503.
Once the segments have left the playlist it gets 406, with `Tombola-Outcome`. A 410 would say that the file was lost, and a 503 would have it sent for ever.

**Tests.** `TestARetryGetsTheRenditionsThatItsGatewayDidNotKeepOrFails` and `TestAnUploadsRetryGetsItsRenditionsThoughItsGatewayHasDied`.

**Cost.** One field in each record, from version 7 on. Until then, a retry at a new owner gets the 406.
