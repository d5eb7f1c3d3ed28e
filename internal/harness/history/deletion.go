package history

import (
	"slices"
	"strings"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// DeletionPermit is an expiry rule or a span deletion that an operator has requested. It lets the cluster
// delete a row with Prefix whose commit timestamp is below Before, and at least MinAge before the deletion.
type DeletionPermit struct {
	Cause  parakvv1.DeletionCause
	Prefix string
	Before Timestamp
	MinAge time.Duration
}

// DeletionPromise says that no row with Prefix and a commit timestamp below Before exists at FinishedAt.
type DeletionPromise struct {
	Prefix             string
	Before, FinishedAt Timestamp
}

func (p *DeletionPermit) allowsDeletion(cause parakvv1.DeletionCause, key string, writtenAt, deletedAt Timestamp) bool {
	age := time.Duration(deletedAt>>parakvv1.TimestampNodeBits-writtenAt>>parakvv1.TimestampNodeBits) * time.Microsecond
	return p.Cause == cause && strings.HasPrefix(key, p.Prefix) && writtenAt < p.Before && age >= p.MinAge
}

// checkDeletions requires a permit for the newest version of each row that the cluster has deleted.
// A deletion that comes early, or that has missed a later write of its key, has none.
func (c *checker) checkDeletions(permits []*DeletionPermit) {
	writtenAt := map[string]Timestamp{}
	for _, writer := range c.writers {
		for _, operation := range writer.Operations {
			key := operation.Key
			isAllowed := func(p *DeletionPermit) bool {
				return p.allowsDeletion(writer.DeletionCause, key, writtenAt[key], writer.timestamp)
			}
			if writer.DeletionCause != 0 && (operation.Type != OperationDelete || writtenAt[key] == 0 || !slices.ContainsFunc(permits, isAllowed)) {
				c.addViolation(KindDeletion, writer, "cause=%v does not permit the change at commit_timestamp=%d of key=%q, which had commit_timestamp=%d",
					writer.DeletionCause, writer.timestamp, key, writtenAt[key])
			}
			recordWrite(writtenAt, operation, writer.timestamp)
		}
	}
}

// recordWrite keeps the commit timestamp of each existing row in writtenAt.
func recordWrite(writtenAt map[string]Timestamp, operation Operation, timestamp Timestamp) {
	if operation.Type == OperationDelete {
		delete(writtenAt, operation.Key)
	} else if operation.isWrite() {
		writtenAt[operation.Key] = timestamp
	}
}

func (c *checker) checkDeletionPromise(promise DeletionPromise) {
	writtenAt := map[string]Timestamp{}
	for _, writer := range c.writers {
		for _, operation := range writer.Operations {
			if writer.timestamp <= promise.FinishedAt && strings.HasPrefix(operation.Key, promise.Prefix) {
				recordWrite(writtenAt, operation, writer.timestamp)
			}
		}
	}
	for _, key := range c.keys.sorted {
		if timestamp := writtenAt[key]; timestamp != 0 && timestamp < promise.Before {
			c.addViolation(KindDeletion, &transaction{index: -1}, "key=%q with commit_timestamp=%d remains after the deletion %+v", key, timestamp, promise)
		}
	}
}
