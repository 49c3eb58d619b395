package node

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

func TestAReckoningForgetsATimeThatWasAhead(t *testing.T) {
	const right, hour = 1_800_000_000, 3600
	var r reckoning
	r.hear(&protocol.Head{Time: right + hour})
	r.hear(&protocol.Head{Time: right}) // as if the first had stood still for that hour
	if ahead := r.now() - right*time.Second; ahead > time.Hour/2 {
		t.Errorf("it is %v ahead", ahead)
	}
}
