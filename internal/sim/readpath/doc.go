// Package readpath tests admission and routing under load and faults, in one goroutine and from one seed.
// admission.State and route.Router are the product's own. The tests model cores, disks, links and readers.
//
//	go test ./internal/sim/readpath -v                       the quick set, with its figures
//	go test ./internal/sim/readpath -run Random -seeds 1000
package readpath
