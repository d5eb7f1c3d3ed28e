package testcheck

import "math/rand/v2"

// MakeRandomText returns byteCount letters that depend only on seed. The store's compression
// does not shrink texts with different seeds, so a test can reach a size on the disk with them.
func MakeRandomText(seed, byteCount int) string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	text, random := make([]byte, byteCount), rand.NewPCG(uint64(seed), 1)
	for index := range text {
		text[index] = letters[random.Uint64()%uint64(len(letters))]
	}
	return string(text)
}
