package replica

import (
	"reflect"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestTheCatalogDoesNotLearnThatACrowdedBucketWasAskedFor(t *testing.T) {
	s := newStage(t)
	next := func() replication.Report {
		s.w.Run(replication.RenewPeriod)
		report := s.report()
		s.grant(report, 2)
		report.Serial, report.Sent, report.LeaseRequest = 0, 0, 0
		return report
	}
	next()
	before := next()
	v, err := s.replica().Begin()
	if err != nil {
		t.Fatal(err)
	}
	v.NoteCrowding(1)
	v.Release()
	if after := next(); !reflect.DeepEqual(before, after) {
		t.Errorf("the report was %+v, and is %+v", before, after)
	}
}
