# On a phone, a tap pressed a control that had faded

**Found by** a tester, on an emulated phone: 8 of 8 taps on the picture's lower third paused it, turned the sound on, or jumped by minutes.

**Cause.** The touch brought the controls back. The browser makes its click afterwards, at whatever is then under the finger, and only the picture's own handler was guarded.

**Cure.** The touch that wakes them is cancelled, so there is no click at all.

**Test.** `TestThePlayerOfARecordingSuitsPhonesSmallFramesAndKeys`.

**Cost.** None.
