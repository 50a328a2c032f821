// Package statuspage serves a read-only HTML summary of the whole cluster.
//
// The serving node polls all nodes itself, so the page needs neither the
// metadata group nor a route from the browser to other nodes. All text passes
// through html/template, and the script only copies the changes of a newer page.
package statuspage

import (
	"bytes"
	"compress/gzip"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/node"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// minRenderInterval bounds the rate of polls, for any number of viewers.
	minRenderInterval = time.Second
	// After maxRenderWait a request gets the previous page, unless that is older than maxPageAge. A poll
	// can take seconds if another node is paused, and the script takes a late response for a failure of this one.
	maxRenderWait = time.Second
	maxPageAge    = 10 * time.Second

	contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"
)

//go:embed assets
var assets embed.FS

// localNode is the part of *node.Node that the page needs.
type localNode interface {
	LoadTopology() *nodev1.Topology
	GetNodeID() uint32
}

// page is one rendering, which all viewers share.
type page struct {
	html, compressedHTML []byte
	err                  error
	renderTime           time.Time
}

// handler renders at most one page at a time, and only on behalf of a request, so a page that nobody views costs nothing.
type handler struct {
	// renderPage is never called concurrently, and ends by the timeouts of its polls.
	renderPage func() ([]byte, error)

	mutex    sync.Mutex
	lastPage page
	// rendered is nil unless a rendering runs, whose end closes it.
	rendered chan struct{}
}

// NewHandlers returns the page and its assets, by ServeMux pattern. It fits
// daemon.Config.NewAdministrativeHandlers.
func NewHandlers(local *node.Node, dial cluster.DialFunc) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}":               &handler{renderPage: (&renderer{local: local, dial: dial, template: parseTemplate()}).renderPage},
		"GET /assets/status.css": http.FileServerFS(assets),
		"GET /assets/status.js":  http.FileServerFS(assets),
	}
}

func parseTemplate() *template.Template {
	return template.Must(template.New("status.html").Funcs(getFormatters()).ParseFS(assets, "assets/status.html"))
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	current := h.loadPage(r.Context())
	if current.err != nil {
		http.Error(w, current.err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Cache-Control", "no-store")
	body := current.html
	if strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = current.compressedHTML
	}
	// A write fails only if the client has gone.
	_, _ = w.Write(body)
}

func (h *handler) loadPage(ctx context.Context) page {
	previous, rendered := h.startRendering()
	if rendered == nil {
		return previous
	}
	var timeout <-chan time.Time
	if time.Since(previous.renderTime) < maxPageAge {
		timeout = time.After(maxRenderWait)
	}
	select {
	case <-rendered:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return h.lastPage
	case <-timeout:
		return previous
	case <-ctx.Done():
		return page{err: ctx.Err()}
	}
}

// startRendering returns a nil channel if the last page is recent enough.
func (h *handler) startRendering() (page, <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.rendered == nil && time.Since(h.lastPage.renderTime) >= minRenderInterval {
		h.rendered = make(chan struct{})
		go h.replacePage()
	}
	return h.lastPage, h.rendered
}

func (h *handler) replacePage() {
	html, err := h.renderPage()
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, writeErr := compressor.Write(html)
	err = errors.Join(err, writeErr, compressor.Close())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	close(h.rendered)
	h.lastPage, h.rendered = page{html, compressed.Bytes(), err, time.Now()}, nil
}

type renderer struct {
	local    localNode
	dial     cluster.DialFunc
	template *template.Template
	sampler  cluster.Sampler
}

func (r *renderer) renderPage() ([]byte, error) {
	// The view stays nil if the node knows no topology.
	var current *view
	if topology := r.local.LoadTopology(); topology != nil {
		client := cluster.NewClient(cluster.NewConnections(r.dial), topology)
		defer client.Close()
		earlier, later, err := r.sampler.TakeSample(context.Background(), client)
		if err != nil {
			return nil, err
		}
		current = newView(r.local.GetNodeID(), earlier, later)
	}
	var html bytes.Buffer
	err := r.template.Execute(&html, current)
	return html.Bytes(), err
}
