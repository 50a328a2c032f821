package logreader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// cutInterval separates the starts of two attempts, unless a new subscriber has yet to get its first.
	cutInterval = time.Second
	// An attempt is followed by a pause of pauseFactor times its holds, so that slow cuts do not slow a cluster further.
	pauseFactor, minCutPause, maxCutPause = 9, 100 * time.Millisecond, 3 * time.Second
	// That pause ends maxCutInterval after the start of the last success, which bounds the age of a restore point.
	maxCutInterval = 2 * time.Second
	// A hold lasts for one round trip to the slowest leader. Its timeout doubles with each failed attempt.
	minHoldTimeout, maxHoldTimeout = 50 * time.Millisecond, 500 * time.Millisecond
	// An attempt, during which readers pause, may take this many hold timeouts.
	attemptTimeoutFactor = 4
	// A survey's timeout grows by surveyTimeoutStep with each failed attempt, because a link may be slow.
	surveyTimeoutStep = 250 * time.Millisecond
	// The first promptRetryCount attempts after a failure wait neither for cutInterval nor beyond maxCutInterval.
	promptRetryCount = 3
)

// cutSeries paces the attempts of one process. Its zero value is ready, and one goroutine uses it.
type cutSeries struct {
	// acceptsPartial makes a cut with partial transactions a success, although the attempt has held the decisions.
	acceptsPartial bool

	// failureCount counts the attempts since the last success, which began at successTime.
	failureCount int
	successTime  time.Time
	holdTimeout  time.Duration
}

// takeSurvey returns as soon as it knows all leaders, so a hung node costs one surveyTimeoutStep whatever the timeout is.
func (s *cutSeries) takeSurvey(ctx context.Context, client *cluster.Client) *cluster.Survey {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(max(s.failureCount, 1))*surveyTimeoutStep)
	defer cancel()
	surveys := make(chan *cluster.Survey, 2)
	group.Go(func() { surveys <- client.TakeSurvey(ctx) })
	group.Go(func() {
		for s.failureCount > 1 && ctx.Err() == nil {
			stepCtx, cancel := context.WithTimeout(ctx, surveyTimeoutStep)
			survey := client.TakeSurvey(stepCtx)
			if !slices.ContainsFunc(survey.Shards[1:], func(report planner.ShardReport) bool { return report.Leader.NodeID == 0 }) {
				surveys <- survey
				cancel()
				return
			}
			<-stepCtx.Done()
			cancel()
		}
	})
	return <-surveys
}

// attemptCut also returns for how long it may have held writes.
func (s *cutSeries) attemptCut(ctx context.Context, client *cluster.Client, survey *cluster.Survey, holdsDecisions bool) (*nodev1.CutEvent, time.Duration) {
	startTime := time.Now()
	s.holdTimeout = max(s.holdTimeout, minHoldTimeout)
	ctx, cancel := context.WithTimeout(ctx, attemptTimeoutFactor*s.holdTimeout)
	defer cancel()
	takeCut := client.TakeCut
	if holdsDecisions {
		takeCut = client.TakeSettledCut
	}
	cut, err := takeCut(ctx, survey, s.holdTimeout)
	if err == nil && cut.ClusterTimeMs == 0 {
		err = errors.New("no leader knows cluster time")
	}
	duration := time.Since(startTime)
	// A longer attempt has waited for a node while the others held nothing.
	heldDuration := min(duration, 2*s.holdTimeout)
	switch s.failureCount++; {
	case errors.Is(err, cluster.ErrNoLeader):
		heldDuration = 0
	case err != nil || holdsDecisions && cut.HasPartialTransactions && !s.acceptsPartial:
		s.holdTimeout = min(2*s.holdTimeout, maxHoldTimeout)
	default:
		// The next attempt must also succeed with the lower timeout.
		if s.failureCount, s.successTime = 0, startTime; duration < s.holdTimeout/2 {
			s.holdTimeout /= 2
		}
	}
	if err != nil {
		return &nodev1.CutEvent{Failure: err.Error()}, heldDuration
	}
	return &nodev1.CutEvent{Positions: cut.Positions[1:], ClusterTimeMs: cut.ClusterTimeMs, HasPartialTransactions: cut.HasPartialTransactions}, heldDuration
}

// takeOneCut returns nil after a failure.
func (s *cutSeries) takeOneCut(ctx context.Context, client *cluster.Client) *cluster.Cut {
	event, _ := s.attemptCut(ctx, client, s.takeSurvey(ctx, client), false)
	return decodeCut(event, client.GetTopology(), false)
}

// takeCuts passes publish the start and the result of each attempt, until ctx ends or a start is not needed.
// A signal on hasJoiners, which may be nil, shortens the wait for cutInterval.
func (s *cutSeries) takeCuts(ctx context.Context, client *cluster.Client, publish func(*nodev1.CutEvent) (isNeeded, holdsDecisions bool), hasJoiners <-chan struct{}) {
	survey := s.takeSurvey(ctx, client)
	for {
		isNeeded, holdsDecisions := publish(&nodev1.CutEvent{IsStarting: true})
		if !isNeeded {
			return
		}
		startTime := time.Now()
		event, heldDuration := s.attemptCut(ctx, client, survey, holdsDecisions)
		publish(event)
		pause, nextTime := min(pauseFactor*heldDuration, maxCutPause), startTime.Add(cutInterval)
		if s.failureCount <= promptRetryCount {
			pause = min(pause, time.Until(s.successTime.Add(maxCutInterval)))
			if s.failureCount > 0 {
				nextTime = startTime
			}
		}
		if clock.Sleep(ctx, max(pause, minCutPause)) != nil {
			return
		}
		select {
		case <-time.After(time.Until(nextTime)):
		case <-hasJoiners:
		case <-ctx.Done():
			return
		}
		if event.Failure != "" {
			survey = s.takeSurvey(ctx, client)
		}
	}
}
