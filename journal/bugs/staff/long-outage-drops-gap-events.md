# A long outage dropped gap events, though the webhook was healthy

**Found by** a reading of the promises. A playlist group keeps 16,384 waiting gap events. With 1,500 channels, an outage of over 22 s ends with more than that at once.

**Fix.** The gaps that one batch shows in a row share one place in the queue, as those of a leap already did. Each is still its own event, with its own id.

**Test.** `TestALongOutageOfManyChannelsDropsNoGapsEvent`. Without the fix, 3,616 of its 20,000 events are lost.

**Cost.** Such runs are delivered after single events. It begins with version 7.
