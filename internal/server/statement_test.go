package server_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestClient_RefusesAPageThatIgnoresReverse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartCluster(t)
		// Release 9b471f3 answers like this.
		c.SetHandler(func(a servertest.Attempt) { a.Reply(&onelogv1.Response{Outcome: request.Applied}) })
		store := c.NewClient(client.Config{})
		_, err := store.ScanPage(t.Context(), "{a}/", "", 0, client.Reverse())
		require.ErrorContains(t, err, "earlier release")
		responses := make(chan *onelogv1.Response, 1)
		scan := &onelogv1.ScanRequest{Prefix: []byte("{a}/"), EndBefore: []byte("{a}/1")}
		store.Submit(t.Context(), &onelogv1.Request{Scan: scan}, func(response *onelogv1.Response) { responses <- response })
		require.ErrorIs(t, client.GetError(<-responses), client.ErrInvalid)
	})
}
