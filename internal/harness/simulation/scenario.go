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
	// checksZoneOutage adds a final test that two zones serve every range.
	checksZoneOutage bool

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
}

func drawScenario(seed uint64) *scenario {
	r := newRandom(seed, streamScenario)
	s := &scenario{
		config: Config{
			Seed:               seed,
			NodeCount:          drawElement(r, 3, 3, 3, 4, 5, 6, 6, 7, 8, 9),
			ShardCount:         r.drawInteger(1, 3),
			CheckpointLogBytes: drawElement(r, 0, 64<<10, 256<<10, 1<<20),
			RetainedLogBytes:   drawElement(r, 0, 1<<10, 16<<10, 256<<10),
			SnapshotChunkBytes: drawElement(r, 0, 256, 4<<10),
			MaxActiveRequests:  drawElement(r, 0, 0, 0, 0, 3),
			SegmentBytes:       drawElement(r, 16<<10, 64<<10, 128<<10),
			MaxClockRateError:  drawElement(r, 0, 0.0001, 0.01),
		},
		zoneDelay:             r.drawDuration(200*time.Microsecond, 5*time.Millisecond),
		jitter:                drawElement(r, 0, 200*time.Microsecond, 3*time.Millisecond),
		lossReportProbability: drawElement(r, 0, 0.1, 1),
		roundDuration:         r.drawDuration(1500*time.Millisecond, 4*time.Second),
		meanFaultGap:          r.drawDuration(80*time.Millisecond, time.Second),
		skewsAllClocks:        r.drawChance(0.3),
		checksZoneOutage:      r.drawChance(0.25),
		partitionCount:        r.drawInteger(1, 8),
		keysPerKind:           r.drawInteger(1, 4),
		maxBurstSize:          drawElement(r, 2, 5, 12, 30),
		meanArrivalGap:        r.drawDuration(4*time.Millisecond, 20*time.Millisecond),
		minFaultDuration:      10 * time.Millisecond,
		maxFaultDuration:      drawElement(r, 600*time.Millisecond, 1500*time.Millisecond, 4*time.Second),
		twoRoundProbability:   drawElement(r, 0, 0, 0.3, 1),
	}
	s.skewedHostIndex = r.IntN(s.config.NodeCount)
	s.drawLayout(r)
	s.drawFaults(r)
	s.drawLayoutChanges(newRandom(seed, streamLayoutScenario))
	for len(s.actionNames) == 0 {
		for _, name := range actionNames {
			s.actionNames = append(s.actionNames, slices.Repeat([]string{name}, drawElement(r, 0, 1, 1, 4))...)
		}
	}
	if r.drawChance(0.4) {
		s.config.Settings.HistoryRetention = r.drawDuration(200*time.Millisecond, 3*time.Second)
		s.config.Settings.OutcomeRetention = r.drawDuration(200*time.Millisecond, 3*time.Second)
	}
	s.drawPlacement(r)
	s.config.ForcesPreloads = r.drawChance(0.15)
	if r.drawChance(0.5) {
		s.diskFault = drawElement(r, DiskBitFlip, DiskTruncation, DiskFileRestore, DiskVolumeRestore)
	}
	return s
}

// drawLayout makes each partition a range, splits a few in the middle, and
// selects one group per range or shared groups.
func (s *scenario) drawLayout(r random) {
	for partition := range s.partitionCount {
		if partition > 0 {
			s.config.SplitKeys = append(s.config.SplitKeys, formatPartition(partition))
		}
		if r.drawChance(0.2) {
			s.config.SplitKeys = append(s.config.SplitKeys, formatKey(partition, drawElement(r, kindAccount, kindList, kindRegister), 1))
		}
	}
	rangeCount := len(s.config.SplitKeys) + 1
	s.config.GroupCount = drawElement(r, rangeCount, r.drawInteger(1, rangeCount))
}

func (s *scenario) drawFaults(r random) {
	faultProbability := drawElement(r, 0, 0.2, 0.2, 0.2, 0.5, 0.5, 0.5, 0.5, 1, 1)
	for _, name := range faultNames {
		if r.drawChance(faultProbability) {
			s.faultNames = append(s.faultNames, name)
		}
	}
	s.skewsAllClocks = s.skewsAllClocks && slices.Contains(s.faultNames, "clock_step")
	s.rounds = make([]dataLoss, drawElement(r, 1, 1, 2))
	hasDataLoss := r.drawChance(0.35)
	if hasDataLoss {
		for round := range s.rounds {
			s.rounds[round] = drawElement(r, dataLossWipe, dataLossRollback, dataLossPartialRollback, dataLossRetiredReturn, dataLossCorruption, dataLossDeath)
		}
	}
	if slices.Contains(s.rounds, dataLossDeath) || r.drawChance(0.2) {
		s.config.Settings.RepairDelay = r.drawDuration(time.Second, 3*time.Second)
	}
	if !hasDataLoss && s.config.NodeCount > len(zoneNames) && r.drawChance(0.3) {
		s.lengthenOutages(r)
	}
}

// lengthenOutages makes nodes stay away until their replicas are rebuilt
// elsewhere, and then return with their data.
func (s *scenario) lengthenOutages(r random) {
	s.config.Settings.RepairDelay = time.Second
	s.faultNames = append(s.faultNames, "crash", "pause", "partition")
	s.rounds, s.roundDuration = s.rounds[:1], r.drawDuration(10*time.Second, 20*time.Second)
	s.meanFaultGap, s.minFaultDuration, s.maxFaultDuration = r.drawDuration(time.Second, 3*time.Second), 2*time.Second, 6*time.Second
	s.meanArrivalGap *= 4
}

// permitsExpiry reports whether history and outcomes may expire during the run.
// One wrong wall clock must not cause that, but a majority of them may.
func (s *scenario) permitsExpiry() bool {
	return s.config.Settings.OutcomeRetention != 0 || s.skewsAllClocks
}
