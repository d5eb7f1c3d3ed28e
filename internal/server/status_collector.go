package server

import (
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
)

// scrapeTimeout keeps a stalled event loop from holding back the other metrics.
const scrapeTimeout = 2 * time.Second

var (
	nodeInfoDescription = prometheus.NewDesc("parakv_node_info", "The identity of this node. node_id is 0 until it has joined a cluster.", []string{"node_id", "zone", "version"}, nil)
	readyDescription    = prometheus.NewDesc("parakv_ready", "1 if this node accepts requests, has its rows and disk space, and its replicas are confirmed, caught up and have leaseholders, otherwise 0.", nil, nil)
)

// gaugeSource is what the gauges of one scrape are read from.
type gaugeSource struct {
	*parakvv1.GetNodeStatusResponse
	rangeCount           int
	remainingNodeIDCount int
	oldestLockAge        time.Duration
	admission            node.AdmissionState
	readiness            node.Readiness
	transactions         *parakvv1.ListTransactionsResponse
}

type gauge struct {
	description *prometheus.Desc
	read        func(gaugeSource) float64
}

func defineGauge[Value int | uint32 | uint64 | float64](name, help string, read func(gaugeSource) Value) gauge {
	return gauge{prometheus.NewDesc(name, help, nil, nil), func(source gaugeSource) float64 { return float64(read(source)) }}
}

var gauges = []gauge{
	defineGauge("parakv_ranges", "Ranges in the whole cluster.", func(s gaugeSource) int { return s.rangeCount }),
	defineGauge("parakv_remaining_node_ids", "Node IDs that the cluster has left. Each start with an empty data directory uses one.", func(s gaugeSource) int { return s.remainingNodeIDCount }),
	defineGauge("parakv_replicas", "Replicas of data groups on this node.", gaugeSource.GetReplicaCount),
	defineGauge("parakv_unconfirmed_replicas", "Restarted voters on this node that do not count until other voters have reported.", func(s gaugeSource) int { return s.readiness.UnconfirmedCount }),
	defineGauge("parakv_lagging_replicas", "Voters on this node that are catching up after a restart, or are being rebuilt.", func(s gaugeSource) int { return s.readiness.LaggingCount }),
	defineGauge("parakv_leased_groups", "Data groups whose lease this node holds.", gaugeSource.GetLeasedGroupCount),
	defineGauge("parakv_leased_ranges", "Ranges in the leased groups.", gaugeSource.GetLeasedRangeCount),
	defineGauge("parakv_under_replicated_groups", "Groups that the node leads in which a follower is unreachable or behind.", gaugeSource.GetUnderReplicatedGroupCount),
	defineGauge("parakv_differing_groups", "Groups of this node whose replicas store different rows.", func(s gaugeSource) int { return len(s.Verification.GetDifferingGroupIds()) }),
	defineGauge("parakv_routes_differ", "1 if this node has found wrong routes that are not repaired, otherwise 0.", func(s gaugeSource) int { return convertBool(s.Verification.GetHasRouteDifference()) }),
	defineGauge("parakv_unverified_replicas", "Replicas on this node that were not compared since its start.", func(s gaugeSource) uint32 { return s.Verification.GetUnverifiedReplicaCount() }),
	defineGauge("parakv_verification_age_seconds", "Longest time since the comparison of a replica on this node.", func(s gaugeSource) float64 {
		return (time.Duration(s.Verification.GetMaxAgeMicroseconds()) * time.Microsecond).Seconds()
	}),
	defineGauge("parakv_system_group_lease", "1 if this node holds the lease of the system group, otherwise 0.", func(s gaugeSource) int { return convertBool(s.LeadsSystemGroup) }),
	defineGauge("parakv_free_disk_bytes", "Free space on the disk of the data directory.", gaugeSource.GetFreeDiskBytes),
	defineGauge("parakv_disk_full", "1 if this node's disk is nearly full, otherwise 0.", func(s gaugeSource) int { return convertBool(s.IsDiskFull) }),
	defineGauge("parakv_locks", "Replicated locks in the leased groups.", gaugeSource.GetLockCount),
	defineGauge("parakv_staging_records", "STAGING transaction records in the leased groups.", gaugeSource.GetStagingRecordCount),
	defineGauge("parakv_admission_window", "Requests that this node lets run at a time.", func(s gaugeSource) int { return s.admission.Window }),
	defineGauge("parakv_admission_queue_length", "Requests that wait for that window.", func(s gaugeSource) int { return s.admission.QueueLength }),
	defineGauge("parakv_stalled_commits", "Commits that this node coordinates and has not answered for over a second.", func(s gaugeSource) uint32 { return s.transactions.StalledCommitCount }),
	defineGauge("parakv_oldest_lock_age_seconds", "Age of the oldest lock in the leased groups, or 0.", func(s gaugeSource) float64 { return s.oldestLockAge.Seconds() }),
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// statusCollector exports the node's status as gauges, which it reads at each scrape.
type statusCollector struct{ server *Server }

// Describe implements prometheus.Collector.
func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- nodeInfoDescription
	descriptions <- readyDescription
	for _, g := range gauges {
		descriptions <- g.description
	}
	describeStoreMetrics(descriptions)
}

// Collect implements prometheus.Collector. A node that is not running, or whose
// loops do not respond, is not ready and has none of gauges.
func (c statusCollector) Collect(samples chan<- prometheus.Metric) {
	nodeID, isReady := 0, false
	if d := c.server.driver.Load(); d != nil {
		nodeID = int(d.node.GetID())
		if source, err := c.readSource(d); err == nil {
			isReady = source.readiness.DescribeObstacle() == ""
			for _, g := range gauges {
				samples <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, g.read(source))
			}
			collectStoreMetrics(source.Store, samples)
		}
	}
	samples <- prometheus.MustNewConstMetric(nodeInfoDescription, prometheus.GaugeValue, 1, strconv.Itoa(nodeID), c.server.config.Zone, buildinfo.GetVersion())
	samples <- prometheus.MustNewConstMetric(readyDescription, prometheus.GaugeValue, float64(convertBool(isReady)))
}

func (c statusCollector) readSource(d *driver) (source gaugeSource, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	if source.GetNodeStatusResponse, err = c.server.collectNodeStatus(ctx); err != nil {
		return source, err
	}
	if source.readiness, err = frontend.WaitForCallback(ctx, d.backend, d.node.CollectReadiness); err != nil {
		return source, err
	}
	source.transactions, err = d.listTransactions(ctx, 0)
	if err != nil {
		return source, err
	}
	source.rangeCount, source.admission = len(d.node.GetDirectory().Ranges), d.node.GetAdmissionState()
	source.remainingNodeIDCount = hlc.MaxNodeID - len(d.node.GetDirectory().Nodes)
	locks, err := d.listLocks(ctx, node.LockQuery{Limit: 1})
	for _, holder := range locks.GetHolders() {
		source.oldestLockAge = time.Duration(holder.AgeMicroseconds) * time.Microsecond
	}
	return source, err
}
