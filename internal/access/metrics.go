package access

import "github.com/prometheus/client_golang/prometheus"

var (
	lookupsDesc = prometheus.NewDesc("hushdex_reader_lookups_total",
		"Lookups that readers have asked of this server, by the name of their key. Those without one count as keyless.", []string{"reader"}, nil)
	refusalsDesc = prometheus.NewDesc("hushdex_reader_refusals_total",
		"Those of them that were refused, for the reader's cap or for any other cause.", []string{"reader", "cause"}, nil)
	turnedAwayDesc = prometheus.NewDesc("hushdex_readers_turned_away_total",
		"Requests that had no key where one is needed, or an unknown one.", []string{"cause"}, nil)
)

// Describe implements prometheus.Collector.
func (as *Accounts) Describe(to chan<- *prometheus.Desc) { prometheus.DescribeByCollect(as, to) }

// Collect implements prometheus.Collector.
func (as *Accounts) Collect(to chan<- prometheus.Metric) {
	count := func(desc *prometheus.Desc, n uint64, labels ...string) {
		to <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), labels...)
	}
	count(turnedAwayDesc, as.noKey.Load(), "no_key")
	count(turnedAwayDesc, as.unknownKey.Load(), "unknown_key")
	for _, a := range as.table.Load().all {
		use := a.use()
		count(lookupsDesc, use.Lookups, a.name)
		count(refusalsDesc, use.OverCap, a.name, "cap")
		count(refusalsDesc, use.Refused, a.name, "other")
	}
}
