package continuous

import (
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lemonfield-pay/parakv/client"
)

// AgeGauge is a metric of the seconds since a timestamp, which is infinite until there is one.
type AgeGauge struct {
	prometheus.GaugeFunc
	mutex     sync.Mutex
	timestamp client.Timestamp
	changedAt time.Time
}

// NewAgeGauge returns a gauge without a timestamp.
func NewAgeGauge(name, help string) *AgeGauge {
	g := &AgeGauge{}
	g.GaugeFunc = prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return g.getAgeSeconds(time.Now()) })
	return g
}

// SetTimestamp takes zero for none.
func (g *AgeGauge) SetTimestamp(timestamp client.Timestamp) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timestamp != g.timestamp {
		g.timestamp, g.changedAt = timestamp, time.Now()
	}
}

// getAgeSeconds is at least the time since the last change, so a cluster time that leads this machine's clock hides no stall.
func (g *AgeGauge) getAgeSeconds(now time.Time) float64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.timestamp == 0 {
		return math.Inf(1)
	}
	return max(now.Sub(g.timestamp.ToTime()), now.Sub(g.changedAt)).Seconds()
}
