// Package sim tests a whole cluster under random faults, in one goroutine and
// from one seed. The catalog, the nodes, their stores, the ledger and the
// workers' chain logic are the product's own. Package world supplies clocks,
// network and disks, and the tests supply providers and readers.
//
//	go test ./internal/sim                                    the quick set
//	go test ./internal/sim -run Faults -seeds 10000 -timeout 0
//	go test ./internal/sim -run Faults -seed 17               one seed, with its log
//	go test ./internal/sim -plant                             altered builds too
package sim
