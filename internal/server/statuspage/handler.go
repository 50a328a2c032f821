// Package statuspage serves a read-only HTML summary of the whole cluster.
//
// The serving node polls all nodes itself, so the page needs neither the
// metadata group nor a route from the browser to other nodes. All text passes
// through html/template, and the script only replaces the page with a newer one.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/node"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// minSampleInterval bounds the rate of polls, for any number of viewers.
	minSampleInterval = time.Second
	// maxSampleInterval is the longest time over which rates are averaged.
	maxSampleInterval = 15 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
)

//go:embed assets
var assets embed.FS

// localNode is the part of *node.Node that the page needs.
type localNode interface {
	LoadTopology() *nodev1.Topology
	GetNodeID() uint32
}

// sample is one poll of all nodes.
type sample struct {
	survey    *cluster.Survey
	startTime time.Time
}

type handler struct {
	local    localNode
	dial     cluster.DialFunc
	template *template.Template

	// lock guards the remaining fields, and is held during a poll.
	lock       *semaphore.Weighted
	lastSample sample
	lastView   *view
	renderTime time.Time
}

// NewHandlers returns the page and its assets, by ServeMux pattern. It fits
// daemon.Config.NewAdministrativeHandlers.
func NewHandlers(local *node.Node, dial cluster.DialFunc) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}":               &handler{local: local, dial: dial, template: parseTemplate(), lock: semaphore.NewWeighted(1)},
		"GET /assets/status.css": http.FileServerFS(assets),
		"GET /assets/status.js":  http.FileServerFS(assets),
	}
}

func parseTemplate() *template.Template {
	return template.Must(template.New("status.html").Funcs(getFormatters()).ParseFS(assets, "assets/status.html"))
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var page bytes.Buffer
	current, err := h.loadView(r.Context())
	if err == nil {
		err = h.template.Execute(&page, current)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Cache-Control", "no-store")
	// A write fails only if the client has gone.
	_, _ = page.WriteTo(w)
}

// loadView returns nil if the node knows no topology.
func (h *handler) loadView(ctx context.Context) (*view, error) {
	if err := h.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.lock.Release(1)
	topology := h.local.LoadTopology()
	if topology == nil {
		return nil, nil
	}
	if time.Since(h.renderTime) < minSampleInterval {
		return h.lastView, nil
	}
	// The connections end with the request, so a page that nobody views costs nothing.
	connections := cluster.NewConnections(h.dial)
	defer connections.Close()
	takeSample := func() sample {
		startTime := time.Now()
		return sample{cluster.TakeSurvey(ctx, connections, topology), startTime}
	}
	earlier := h.lastSample
	if time.Since(earlier.startTime) > maxSampleInterval {
		earlier = takeSample()
		if err := clock.Sleep(ctx, minSampleInterval-time.Since(earlier.startTime)); err != nil {
			return nil, err
		}
	}
	later := takeSample()
	if err := ctx.Err(); err != nil {
		// A canceled poll reports every node as unreachable.
		return nil, err
	}
	h.lastSample, h.lastView, h.renderTime = later, newView(h.local.GetNodeID(), earlier, later), time.Now()
	return h.lastView, nil
}
