package server_test

import "testing"

func TestIdleDirectStreamsHintTheNoncesOfTheirLoops(t *testing.T) {
	remainders := map[uint32]bool{}
	for range 8 {
		stream := openDirectStream(t, sharedCluster.Endpoints[0])
		sendRequests(t, stream)
		frame, err := stream.Recv()
		if err != nil || frame.NonceModulus != 2 {
			t.Fatalf("frame=%v error=%v, expected the shard count as nonce_modulus", frame, err)
		}
		remainders[frame.NonceRemainder] = true
	}
	if len(remainders) != 2 || !remainders[0] || !remainders[1] {
		t.Fatalf("remainders=%v, expected 0 and 1", remainders)
	}
}
