package deadlines

import "time"

// MoneyOutage is how long a cell and its gateways go on without the money group: five minutes, and some slack.
// The money group replays its log with it, so a change needs a new version.
const MoneyOutage = 330 * time.Second
