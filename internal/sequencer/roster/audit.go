package roster

import (
	"fmt"
	"log/slog"
	"strings"

	"weft.dev/weft/internal/model/protocol"
)

// Audit logs that somebody is making a change, and returns a function that logs its end. The first line is written
// before the change is proposed, so there is a line for every change, even if this node dies before it has heard the outcome.
func Audit(log *slog.Logger, by string, deeds ...string) (ended func(error)) {
	for _, deed := range deeds {
		log.Info("audit", "by", by, "change", deed)
	}
	return func(err error) {
		if err != nil {
			log.Info("audit", "by", by, "change", strings.Join(deeds, "; "), "unconfirmed", err)
		}
	}
}

func describeNodeChange(request *protocol.ChangeRequest) (deeds []string) {
	if request.RevokeOperators {
		return []string{"revoke the earlier certificates of the operator"}
	}
	if request.Remove != "" {
		deeds = append(deeds, "remove "+request.Remove+map[bool]string{true: " by force"}[request.Force])
	}
	for _, n := range request.Add {
		deeds = append(deeds, fmt.Sprintf("add %s at %s in zone '%s'", n.Name, n.Addr, n.Zone))
	}
	return deeds
}
