# The MP4 of a clip with nothing left got 503 for good

**Found by** a tester. A clip's only segment was withdrawn. It kept its `mp4_url`, which was held for 6 s and then told to try again, with every node healthy.

**Cause.** No MP4 can be made of nothing, so none was stored. A file that is missing was taken for a recorder that is behind.

**Fix.** A new MP4 is stored before the head that names it. So if the stored head has a withdrawal and no MP4, none will come. The file then gets 410, and the clip has `mp4_withdrawn` in place of its `mp4_url`.

**Test.** `TestAClipWithNothingLeftHasNoMP4`.

**Cost.** Two or three more reads of the store to describe a clip that has had a withdrawal. A gateway of the last release answers 404.
