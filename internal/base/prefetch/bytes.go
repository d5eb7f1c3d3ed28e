package prefetch

// LoadBytes starts loading the first cache lines of data. The CPU follows a longer sequential read by itself.
func LoadBytes(data []byte) {
	const lineBytes, maxBytes = 64, 2 << 10
	for index := 0; index < min(len(data), maxBytes); index += lineBytes {
		LoadLine(&data[index])
	}
}
