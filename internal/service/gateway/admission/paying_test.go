package admission

import (
	"context"
	"testing"
)

func TestPaymentsLeaveAsManyConnectionsForAnswers(t *testing.T) {
	share := NewPool(defaultLimits(1000)).NewShare("bank")
	ctx := context.WithValue(t.Context(), stayKey{}, &stay{of: share, body: 700})
	var waiting []func()
	for share.Take(Connections, 1) == nil {
		done, p := Paying(ctx, 700)
		if p != nil {
			share.GiveBack(Connections, 1)
			if !Refusing(ctx, p).Close || share.brake.pause(700) > 0 {
				t.Error("a refused payment keeps its connection, or holds up the answers")
			}
			break
		}
		waiting = append(waiting, done)
	}
	if len(waiting) != 250 {
		t.Fatalf("%d payments wait", len(waiting))
	}
	for i, done := range waiting {
		if p := share.Take(Connections, 1); p != nil {
			t.Fatalf("answer %d: %v", i, p)
		}
		done()
	}
	if share.held[Payments]+share.held[PaymentBytes] != 0 {
		t.Errorf("%v are still held", share.held)
	}
}
