# A gateway that lost its workers made gaps before its channels moved

**Found by** a tester.

**How it showed.** A gateway was cut off from the workers alone. 6 of 9 channels had one or two gaps, though other gateways had workers.

**Cause.** It handed a segment back only if no worker had been given it, so as not to buy it twice. One that was arriving at the cut waited for its deadline.

**Fix.** A gateway that hears no worker, while another does, hands back every segment that has no output yet. Its tickets are void. A worker that hands in its result after all is paid, and the fund repays that unasked.
A tenant could bring this about only by running every worker of that gateway, and the fund's limits on refunds still hold.

**A first fix was taken out.** It waited 2.5 s, and left the refund to staff. It also failed the lab's story `one-way`, in which workers hear a gateway that does not hear them, and so make what is then bought again.
A segment that an unheard worker may have made is now [left to a referee](../../decisions/payments/second-purchases.md), if one can make it in time.

**Tests.** `TestTheSegmentInFlightWhenAGatewayLosesItsWorkersIsListedElsewhere` and `TestTheFundRepaysUnaskedWhatUnheardWorkersMadeOfASegmentThatMoved`.

**Cost.** The fund may bear a segment or two for each of the gateway's channels.

**Uploads.** A gateway passes on a file whose sender it sends away, so one that came at the cut was listed: `TestTheUploadInFlightWhenAGatewayLosesItsWorkersIsListedElsewhere`.
But that took 3 s of silence, where a publisher's segment leaves after 2 s. By arithmetic, a file that takes 1.6 s to make, and was nearly done, then missed its 6 s. Both now leave together: `TestUploadsLeaveAGatewayWithoutWorkersAsSoonAsPublishersSegmentsDo`. Such a gateway also fails its health check a second sooner.
