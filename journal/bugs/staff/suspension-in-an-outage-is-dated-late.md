# A suspension in an outage was dated by the outage's end

Two outside tests found it. They suspended a channel while the money group was dead or paused, and its record was dated 24 to 30 s after the call had returned.

A cell's order had no date, so the record got that of the merge. The order now has the date of its commit, and the merge gives that to the moderation and to the end.
A paused leader commits the staff's own call when it wakes, before the cell reports. So the merge also lowers the date of a record that it has already, which it finds by the order's id.

`TestAnOrderIsDatedByTheGroupThatTookItFirst` has both cases. It costs nothing. Orders from before `finalize` are dated as they were.
