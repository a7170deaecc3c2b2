package catalog

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/proto/control"
)

type metrics struct {
	stepBytes, busy, fed, withdrawn                                                      prometheus.Counter
	leading, published, oldest, logBytes, unpublished, held, nodesDown, fronts, roundAge prometheus.Gauge
	dropped                                                                              prometheus.Counter
	rules, upgradeAwaited, mismatch                                                      prometheus.Gauge
	awaited, groupsDown, frontsDown, nodesSlow                                           prometheus.Gauge
	outlast, seats, quorum, panelWait                                                    prometheus.Gauge
	acknowledged, degraded, unserved, logRoom                                            prometheus.Gauge
	filtered                                                                             prometheus.Gauge
	applying                                                                             prometheus.Counter
	// applyTime is what applying has counted.
	applyTime                  time.Duration
	roundTime, acknowledgeTime prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	const prefix = "hushdex_catalog_"
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	seconds := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.004, 2, 15)})
	}
	return &metrics{
		stepBytes:       counter("step_bytes_total", "Bytes of steps that this member proposed as leader."),
		busy:            counter("steps_turned_away_total", "Steps refused because too much was unacknowledged."),
		fed:             counter("fed_bytes_total", "Bytes of the log sent to nodes."),
		dropped:         counter("dropped_messages_total", "Messages that were malformed or not for the catalog. The log has one a second."),
		rules:           gauge("rules_version", "The cluster version, which is that of the rules in force."),
		upgradeAwaited:  gauge("upgrade_awaited", "Processes for which the rise of the cluster version waits. Leader only."),
		mismatch:        gauge("outcome_mismatch", "1 while this member knows that some member or node has had other outcomes than the rest."),
		withdrawn:       counter("prepares_withdrawn_total", "Times that a node failed to prepare in time, so that the leader withdrew the prepare."),
		leading:         gauge("leading", "1 if this member leads."),
		published:       gauge("published_position", "The newest position that lookups show."),
		acknowledged:    gauge("acknowledged_position", "The newest acknowledged position."),
		degraded:        gauge("groups_degraded", "Groups that lack a majority, so that the log is kept for them. Leader only."),
		unserved:        gauge("groups_unserved", "Degraded groups that no node serves, so that acknowledgements wait. Leader only."),
		logRoom:         gauge("log_room_bytes", "How much more log can be kept for degraded groups before additions wait."),
		oldest:          gauge("log_first", "The oldest position from which a node can follow the log."),
		logBytes:        gauge("log_bytes", "Size of the log that is kept for nodes."),
		unpublished:     gauge("unpublished_bytes", "Steps in the log and not yet visible. The limit is 4 MiB a group, from 64 to 192 MiB, and less while nodes are slow. Leader only."),
		held:            gauge("held_bytes", "Steps waiting for room in the log. The limit is 128 MiB. Leader only."),
		nodesDown:       gauge("nodes_down", "Nodes in groups that are not responding. Leader only."),
		nodesSlow:       gauge("nodes_slow", "Nodes that take much longer than the rest to write a round to disk. Leader only."),
		groupsDown:      gauge("groups_down", "Groups that own shards and have no node that is up and complete. Leader only."),
		awaited:         gauge("awaited_members", "Members that this one must hear from before it can vote."),
		fronts:          gauge("fronts", "Fronts that are serving. Leader only."),
		frontsDown:      gauge("fronts_down", "Fronts that are expected and not responding. Leader only."),
		roundAge:        gauge("round_age_seconds", "How long the open round has waited for nodes, or the next one for the members to write and apply, or for nodes to verify the log. Leader only."),
		outlast:         gauge("outlast_seconds", "How long lookups outlast the catalog, as the log has it."),
		seats:           gauge("panel_seats", "Panel nodes that are up. Leader only."),
		quorum:          gauge("panel_quorum", "Panel nodes that lookups need while the catalog is unavailable, or 0 if there is no panel. Leader only."),
		panelWait:       gauge("panel_wait_seconds", "About how long changes will still wait for a panel that has lost most of its nodes. Leader only."),
		filtered:        gauge("table_filtered", "1 while this member has the filter of its table. Without it, ingestion is slower."),
		applying:        counter("apply_seconds_total", "Time that this member has spent applying the log. It can spend at most a second in each second."),
		roundTime:       seconds("round_seconds", "From naming a round's target until the nodes have it."),
		acknowledgeTime: seconds("acknowledge_seconds", "From a step's arrival until it is visible, which acknowledges it if every group is served."),
	}
}

func (m *metrics) observe(c *Catalog) {
	m.published.Set(float64(c.state.Published))
	m.rules.Set(float64(c.state.Rules))
	if c.mismatched {
		m.mismatch.Set(1)
	} else {
		m.mismatch.Set(0)
	}
	if c.member.Filtered() {
		m.filtered.Set(1)
	} else {
		m.filtered.Set(0)
	}
	m.applying.Add((c.member.ApplyTime() - m.applyTime).Seconds())
	m.applyTime = c.member.ApplyTime()
	m.oldest.Set(float64(c.state.Oldest))
	m.logBytes.Set(float64(c.member.BytesSince(uint64(c.state.Oldest))))
	var leading, unpublished, held, down, groupsDown, slow, serving, frontsDown, roundAge, awaited float64
	var archive control.ArchiveStatus
	var panel control.PanelStatus
	var degraded, unserved float64
	kept := c.degradedStatus()
	if l := c.lead; l != nil {
		degraded, unserved = float64(len(kept.Groups)), float64(len(kept.Unserved))
		awaited = float64(len(l.upgrade.Awaited()))
		unpublishedBytes, heldBytes := l.steps.Bytes()
		leading, unpublished, held = 1, float64(unpublishedBytes), float64(heldBytes)
		for _, g := range c.state.Groups() {
			for _, node := range g.Nodes {
				if s := l.nodes.Latest(node.Name); l.nodes.Up(s) && s.SlowDisk() {
					slow++
				} else if l.nodes.Silence(node.Name) >= session.SilentAfter {
					down++
				}
			}
			if l.nodes.GroupDown(g) {
				groupsDown++
			}
		}
		if list := l.fronts.List(); list != nil {
			serving, frontsDown = float64(len(list.Fronts)), float64(len(l.fronts.ExpectedFronts.Down()))
		}
		roundAge, archive, panel = l.waited().Seconds(), l.archive.Status(), l.panels.Status()
	}
	c.archiveState.Observe(archive)
	m.leading.Set(leading)
	m.upgradeAwaited.Set(awaited)
	m.acknowledged.Set(float64(c.state.Acknowledged()))
	m.degraded.Set(degraded)
	m.unserved.Set(unserved)
	m.logRoom.Set(float64(kept.AdditionRoom))
	m.unpublished.Set(unpublished)
	m.held.Set(held)
	m.nodesDown.Set(down)
	m.nodesSlow.Set(slow)
	m.groupsDown.Set(groupsDown)
	m.fronts.Set(serving)
	m.frontsDown.Set(frontsDown)
	m.roundAge.Set(roundAge)
	m.outlast.Set(c.panelState.Outlast().Seconds())
	m.seats.Set(float64(len(panel.Seats)))
	m.quorum.Set(float64(panel.Quorum))
	m.panelWait.Set(panel.Wait.Seconds())
}

// waited returns how long acknowledgements have been held up. No round opens while the members cannot commit or agree.
func (l *leader) waited() time.Duration {
	waited := max(l.rounds.Waited(), l.agreement.Waited(), l.archive.Lag(), l.steps.ShortFor())
	if l.state.Published > 0 && !l.rollback.Verified() {
		waited = max(waited, l.log.Age())
	}
	if l.bytesSince(l.state.Committed) > 0 {
		waited = max(waited, l.env.Now()-l.committingAt)
	}
	return waited
}
