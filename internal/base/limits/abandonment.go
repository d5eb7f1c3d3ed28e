package limits

import "time"

// AbandonmentPreparationDuration is the time that an operator's command has between
// the two phases of an abandonment. A prepared node drops the other's messages for that long.
const AbandonmentPreparationDuration = 5 * time.Second
