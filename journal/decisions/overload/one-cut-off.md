# One order, and a cut while a queue grows

Replaces the cuts and holds of [admission-pace](admission-pace.md), and [back-after-a-shortage](back-after-a-shortage.md).
