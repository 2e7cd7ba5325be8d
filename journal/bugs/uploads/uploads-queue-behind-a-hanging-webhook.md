# With a hanging auth webhook, each upload waited longer than the last

**Found by** a tester. Files that came every 2 s were refused after 5.1, 8.4, 11.8 and so on, and the tenth after 33.2 s.

**Cause.** A channel starts one broadcast at a time, and each file asked for 5 s of its own.

**Fix.** A sender's files that waited behind a start which failed at the webhook share its refusal. The tester's ten now take 1.7 to 5.5 s.

**Test.** `TestUploadsDoNotQueueBehindAHangingAuthWebhook`, which failed before.

**Cost.** If the webhook recovers just then, the two files that waited get 503, where one would have begun the broadcast.
