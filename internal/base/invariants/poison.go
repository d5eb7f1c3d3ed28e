package invariants

const poisonByte = 0xdb

// PoisonBytes overwrites a buffer that is about to be reused, so that a remaining
// reference to it reads garbage at once and not only under load.
func PoisonBytes(buffer []byte) {
	if Enabled {
		for index := range buffer {
			buffer[index] = poisonByte
		}
	}
}
