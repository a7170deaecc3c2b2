package wire

import (
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// These names are moving to package operator.
type (
	OperatorCommand = operator.Command
	Verb            = operator.Verb
	Standing        = operator.Standing
	Quota           = operator.Quota
	OnMissing       = operator.OnMissing
	SmallLimit      = operator.SmallLimit
)

// So are these.
const (
	SetStanding      = operator.SetStanding
	AllowPublisher   = operator.AllowPublisher
	RevokePublisher  = operator.RevokePublisher
	SetQuota         = operator.SetQuota
	Skip             = operator.Skip
	Reset            = operator.Reset
	SetOnMissing     = operator.SetOnMissing
	Follow           = operator.Follow
	SetSuccession    = operator.SetSuccession
	Accept           = operator.Accept
	AcceptRollback   = operator.AcceptRollback
	Await            = operator.Await
	CancelRebuild    = operator.CancelRebuild
	SetSmallLimit    = operator.SetSmallLimit
	Open             = operator.Open
	AmendQuota       = operator.AmendQuota
	AllowServing     = operator.AllowServing
	Unlisted         = operator.Unlisted
	Allowed          = operator.Allowed
	Denied           = operator.Denied
	MissingUnset     = operator.MissingUnset
	MissingWaits     = operator.MissingWaits
	MissingIsSkipped = operator.MissingIsSkipped
)
