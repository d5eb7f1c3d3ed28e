package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestReservationOfAFailedCoordinatorEndsWithoutItsRecordGroup(t *testing.T) {
	scan := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(alice), End: []byte(alice + "\x00")}, ForUpdate: true}
	for name, step := range map[string]loadStep{"key": makeGetStep(true, alice), "span": makeScanStep(scan)} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			step(s.beginTransaction(s.coordinator, bob)).awaitSuccess()
			crashHosts(s.coordinator)
			crashHosts(s.getInitialMembers(bob))
			put := s.submitBatch(s.rival, makePut(alice, "2"))
			put.requireCommit()
			requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
		})
	}
}

func TestReservationOfAFailedCoordinatorEndsBeforeItsWriteLocks(t *testing.T) {
	const writtenKey = alice + "/written"
	scan := &parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(alice), End: []byte(alice + "\x00")}, ForUpdate: true}
	for name, step := range map[string]loadStep{"key": makeGetStep(true, alice), "span": makeScanStep(scan)} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t)
			transaction := s.beginTransaction(s.coordinator, bob)
			makeWriteStep(makePut(writtenKey, "1"))(transaction).awaitSuccess()
			step(transaction).awaitSuccess()
			crashHosts(s.coordinator)
			crashHosts(s.getInitialMembers(bob))
			put := s.submitBatch(s.rival, makePut(alice, "2"))
			put.requireCommit()
			requireBelow(s, "latency", put.Completed-put.Submitted, time.Second)
		})
	}
}

func TestReservationOfAFailedCoordinatorEndsOnAKeyWithItsAdd(t *testing.T) {
	runRivalAdd := func(t *testing.T, forUpdate bool) error {
		s := startScript(t)
		transaction := s.beginTransaction(s.coordinator, bob)
		makeWriteStep(makeAdd(alice, 1))(transaction).awaitSuccess()
		s.awaitLockCount(alice, 1)
		makeGetStep(forUpdate, alice)(transaction).awaitSuccess()
		crashHosts(s.coordinator)
		crashHosts(s.getInitialMembers(bob))
		if failure := s.submitBatch(s.rival, makeAdd(alice, 1)).awaitResponse().GetError(); failure != nil {
			return fmt.Errorf("the add failed with error=%v", failure)
		}
		return nil
	}
	t.Run("Get", func(t *testing.T) { testcheck.RequireNoError(t, runRivalAdd(t, false)) })
	t.Run("GetForUpdate", func(t *testing.T) { testcheck.RequireNoError(t, runRivalAdd(t, true)) })
}
