package server

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// isAllowedHost prevents DNS rebinding, in which a web page's own domain resolves
// to the node, so that the browser treats both as one origin. With TLS the browser
// checks the name. An IP address or localhost is not under a page's control.
func isAllowedHost(r *http.Request, allowedHosts []string) bool {
	if r.TLS != nil || r.Host == "" {
		return true
	}
	host := normalizeHost(r.Host)
	_, err := netip.ParseAddr(host)
	return err == nil || host == "localhost" || slices.ContainsFunc(allowedHosts, func(allowed string) bool { return normalizeHost(allowed) == host })
}

// normalizeHost returns the host of HOST or HOST:PORT in lower case, without a final dot.
func normalizeHost(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: strings.TrimSpace(address)}).Hostname(), "."))
}
