package client_test

import (
	"context"
	"errors"
	"log"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// connectToExampleCluster starts three nodes in this process and stores the keys
// and values, which alternate.
func connectToExampleCluster(keysAndValues ...string) (db *client.DB, stop func()) {
	ctx := context.Background()
	cluster, err := servertest.Start(servertest.Options{ToleratesStalls: true})
	if err != nil {
		log.Panic(err)
	}
	db, err = client.Connect(ctx, client.Config{Endpoints: cluster.Endpoints, Zone: "a", RequestTimeout: time.Minute})
	if err != nil {
		log.Panic(err)
	}
	for pair := range slices.Chunk(keysAndValues, 2) {
		if _, err := db.Put(ctx, []byte(pair[0]), []byte(pair[1])); err != nil {
			log.Panic(err)
		}
	}
	return db, func() {
		if err := errors.Join(db.Close(), cluster.Close()); err != nil {
			log.Panic(err)
		}
	}
}
