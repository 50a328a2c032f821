// Package priority keeps background work from delaying requests.
package priority
