// Package statuspage serves the report of package clusterstatus as a read-only
// HTML page. Its handler is safe for concurrent use.
package statuspage

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// contentSecurityPolicy permits no script and no request, so that even a key that
// escaped the template could do nothing.
const contentSecurityPolicy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatNodeIDs":    clusterstatus.FormatNodeIDs,
	"convertMebibytes": func(byteCount uint64) uint64 { return byteCount >> 20 },
}).Parse(pageSource))

type page struct {
	*clusterstatus.Report
	Zones       []zone
	CollectedAt time.Time
	// Slow is nil if no node has listed its slow transactions.
	Slow *clusterstatus.SlowTransactions
	// Error is set instead of Report.
	Error error
}

type zone struct {
	Name    string
	UpCount int
	Nodes   []clusterstatus.Node
}

type handler struct {
	pool    *adminclient.Pool
	address string
	// collections makes concurrent viewers share one observation of the cluster.
	collections singleflight.Group
}

// NewHandler returns the page of the cluster that the node at address belongs to.
func NewHandler(pool *adminclient.Pool, address string) http.Handler {
	return &handler{pool: pool, address: address}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	report, err, _ := h.collections.Do("", func() (any, error) {
		return clusterstatus.Collect(context.WithoutCancel(request.Context()), h.pool, []string{h.address}, clusterstatus.DefaultWindow)
	})
	content, statusCode := page{Report: report.(*clusterstatus.Report), CollectedAt: time.Now().UTC(), Error: err}, http.StatusServiceUnavailable
	if err == nil {
		content.Zones, statusCode = groupByZone(content.Nodes), http.StatusOK
		slow, _, _ := h.collections.Do("slow", func() (any, error) {
			return clusterstatus.ListSlowTransactions(context.WithoutCancel(request.Context()), h.pool, []string{h.address}, clusterstatus.MaxListLength, tracing.Retention)
		})
		content.Slow = slow.(*clusterstatus.SlowTransactions)
	}
	var body bytes.Buffer
	if err := pageTemplate.Execute(&body, content); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	// An error means that the viewer has left.
	_, _ = body.WriteTo(writer)
}

// groupByZone needs nodes that are sorted by zone.
func groupByZone(nodes []clusterstatus.Node) (zones []zone) {
	for _, node := range nodes {
		if len(zones) == 0 || zones[len(zones)-1].Name != node.Zone {
			zones = append(zones, zone{Name: node.Zone})
		}
		last := &zones[len(zones)-1]
		last.Nodes = append(last.Nodes, node)
		if node.State == clusterstatus.NodeStateUp {
			last.UpCount++
		}
	}
	return zones
}
