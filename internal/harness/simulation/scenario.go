package simulation

import (
	"slices"
	"time"
)

// scenario is the parameters that a seed selects. Each seed enables only some
// faults and some kinds of transaction, which reaches more states than enabling
// all of them every time (swarm testing).
type scenario struct {
	config                Config
	zoneDelay, jitter     time.Duration
	lossReportProbability float64

	// abandonsEveryDeadNode is set only by tests, because few seeds have a replica that waits for a dead node.
	abandonsEveryDeadNode bool
	// rounds holds the data loss of each round of load, faults and healing.
	rounds                                           []dataLoss
	roundDuration                                    time.Duration
	faultNames                                       []string
	meanFaultGap, minFaultDuration, maxFaultDuration time.Duration
	// Clock steps hit only the host with skewedHostIndex, unless skewsAllClocks is set.
	skewedHostIndex int
	skewsAllClocks  bool
	// diskFault, if not empty, adds a round in which one disk fails while its peers are away.
	diskFault DiskFault
	// movesDisks adds a round in which all nodes move to copies that a tool made in two passes.
	movesDisks bool
	// checksZoneOutage adds a final test that two zones serve every range.
	checksZoneOutage bool
	// opensRowGaps adds a round in which the zones lag in turn, and snapshots deliver no rows.
	opensRowGaps bool

	// layoutChangeNames repeats a name to raise its probability.
	layoutChangeNames   []string
	meanLayoutChangeGap time.Duration
	// freezeFaultProbability is the share of handovers in which a fault starts.
	freezeFaultProbability float64

	partitionCount, keysPerKind int
	maxBurstSize                int
	meanArrivalGap              time.Duration
	// actionNames repeats a name to raise its probability.
	actionNames         []string
	twoRoundProbability float64
	feedMode            feedMode
}

func generateScenario(seed uint64) *scenario {
	r := newRandom(seed, streamScenario)
	s := &scenario{
		config: Config{
			Seed:               seed,
			NodeCount:          sampleElement(r, 3, 3, 3, 4, 5, 6, 6, 7, 8, 9),
			ShardCount:         r.sampleInteger(1, 3),
			CheckpointLogBytes: sampleElement(r, 0, 64<<10, 256<<10, 1<<20),
			RetainedLogBytes:   sampleElement(r, 0, 1<<10, 16<<10, 256<<10),
			SnapshotChunkBytes: sampleElement(r, 0, 256, 4<<10),
			PieceKeyCount:      sampleElement(r, 0, 1, 3),
			PieceBytes:         sampleElement(r, 0, 0, 400, 1000),
			MaxActiveRequests:  sampleElement(r, 0, 0, 0, 0, 3),
			SegmentBytes:       sampleElement(r, 16<<10, 64<<10, 128<<10),
			MaxClockRateError:  sampleElement(r, 0, 0.0001, 0.01),
		},
		zoneDelay:             r.sampleDuration(200*time.Microsecond, 5*time.Millisecond),
		jitter:                sampleElement(r, 0, 200*time.Microsecond, 3*time.Millisecond),
		lossReportProbability: sampleElement(r, 0, 0.1, 1),
		roundDuration:         r.sampleDuration(1500*time.Millisecond, 4*time.Second),
		meanFaultGap:          r.sampleDuration(80*time.Millisecond, time.Second),
		skewsAllClocks:        r.sampleChance(0.3),
		checksZoneOutage:      r.sampleChance(0.25),
		partitionCount:        r.sampleInteger(1, 8),
		keysPerKind:           r.sampleInteger(1, 4),
		maxBurstSize:          sampleElement(r, 2, 5, 12, 30),
		meanArrivalGap:        r.sampleDuration(4*time.Millisecond, 20*time.Millisecond),
		minFaultDuration:      10 * time.Millisecond,
		maxFaultDuration:      sampleElement(r, 600*time.Millisecond, 1500*time.Millisecond, 4*time.Second),
		twoRoundProbability:   sampleElement(r, 0, 0, 0.3, 1),
	}
	s.skewedHostIndex = r.IntN(s.config.NodeCount)
	s.sampleLayout(r)
	s.generateFaults(r)
	s.sampleLayoutChanges(newRandom(seed, streamLayoutScenario))
	for len(s.actionNames) == 0 {
		for _, name := range actionNames {
			s.actionNames = append(s.actionNames, slices.Repeat([]string{name}, sampleElement(r, 0, 1, 1, 4))...)
		}
	}
	if r.sampleChance(0.4) {
		s.config.Settings.HistoryRetention = r.sampleDuration(200*time.Millisecond, 3*time.Second)
		s.config.Settings.OutcomeRetention = r.sampleDuration(200*time.Millisecond, 3*time.Second)
	}
	s.samplePlacement(r)
	s.sampleFeedMode(newRandom(seed, streamFeedScenario))
	s.config.ForcesPreloads = r.sampleChance(0.15)
	s.config.AlternatesShardMerge = seed%3 == 0
	s.config.BatchInterval = [...]time.Duration{0, 250 * time.Microsecond, time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond}[seed%5]
	if r.sampleChance(0.5) {
		s.diskFault = sampleElement(r, DiskBitFlip, DiskTruncation, DiskFileRestore, DiskVolumeRestore)
	}
	if s.roundDuration < 10*time.Second && r.sampleChance(0.15) {
		s.rounds = append(s.rounds, dataLossRows)
	}
	if s.diskFault == "" && r.sampleChance(0.2) {
		s.diskFault = DiskZeroing
	}
	if s.diskFault == "" && r.sampleChance(0.4) {
		s.diskFault = DiskFileOverwrite
	}
	s.movesDisks = r.sampleChance(0.15)
	s.opensRowGaps = s.config.RetainedLogBytes > 0 && s.config.RetainedLogBytes <= 16<<10 && r.sampleChance(0.6)
	return s
}

// sampleLayout makes each partition a range, splits a few in the middle, and
// selects one group per range or shared groups.
func (s *scenario) sampleLayout(r random) {
	for partition := range s.partitionCount {
		if partition > 0 {
			s.config.SplitKeys = append(s.config.SplitKeys, formatPartition(partition))
		}
		if r.sampleChance(0.2) {
			s.config.SplitKeys = append(s.config.SplitKeys, formatKey(partition, sampleElement(r, kindAccount, kindList, kindRegister), 1))
		}
	}
	rangeCount := len(s.config.SplitKeys) + 1
	s.config.GroupCount = sampleElement(r, rangeCount, r.sampleInteger(1, rangeCount))
}

func (s *scenario) generateFaults(r random) {
	faultProbability := sampleElement(r, 0, 0.2, 0.2, 0.2, 0.5, 0.5, 0.5, 0.5, 1, 1)
	for _, name := range faultNames {
		if r.sampleChance(faultProbability) {
			s.faultNames = append(s.faultNames, name)
		}
	}
	s.skewsAllClocks = s.skewsAllClocks && slices.Contains(s.faultNames, "clock_step")
	s.rounds = make([]dataLoss, sampleElement(r, 1, 1, 2))
	hasDataLoss := r.sampleChance(0.35)
	if hasDataLoss {
		for round := range s.rounds {
			s.rounds[round] = sampleElement(r, dataLossWipe, dataLossRollback, dataLossPartialRollback, dataLossRetiredReturn, dataLossCorruption, dataLossDeath)
		}
	}
	if slices.Contains(s.rounds, dataLossDeath) || r.sampleChance(0.2) {
		s.config.Settings.RepairDelay = r.sampleDuration(time.Second, 3*time.Second)
	}
	if !hasDataLoss && s.config.NodeCount > len(zoneNames) && r.sampleChance(0.3) {
		s.lengthenOutages(r)
	}
}

// lengthenOutages makes nodes stay away until their replicas are rebuilt
// elsewhere, and then return with their data.
func (s *scenario) lengthenOutages(r random) {
	s.config.Settings.RepairDelay = time.Second
	s.faultNames = append(s.faultNames, "crash", "pause", "partition")
	s.rounds, s.roundDuration = s.rounds[:1], r.sampleDuration(10*time.Second, 20*time.Second)
	s.meanFaultGap, s.minFaultDuration, s.maxFaultDuration = r.sampleDuration(time.Second, 3*time.Second), 2*time.Second, 6*time.Second
	s.meanArrivalGap *= 4
}

// permitsExpiry reports whether history and outcomes may expire during the run.
// One wrong wall clock must not cause that, but a majority of them may.
func (s *scenario) permitsExpiry() bool {
	return s.config.Settings.OutcomeRetention != 0 || s.skewsAllClocks
}
