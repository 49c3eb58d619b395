package health

import (
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

// A Question is a protocol.Question, with the node that asks it.
type Question struct {
	Node    string         `json:"node"`
	ID      string         `json:"id"`
	Topic   protocol.Topic `json:"topic"`
	Unknown string         `json:"unknown"`
	Risk    string         `json:"risk"`
	Instead string         `json:"instead"`
}

// Questions returns what some nodes ask the operator, in their order, and the names of the nodes that did not say.
func Questions(members []*peers.Member) (asked []Question, silent []string) {
	replies := AskAll(members, protocol.Health, new(protocol.None))
	for _, member := range members {
		if reply := replies[member.Name]; reply != nil {
			asked = append(asked, questionsOf(member.Name, reply)...)
		} else {
			silent = append(silent, member.Name)
		}
	}
	return asked, silent
}

func questionsOf(node string, reply *protocol.HealthReply) (asked []Question) {
	for _, q := range reply.Questions {
		asked = append(asked, Question{node, q.ID, q.Topic, q.Unknown, q.Risk, q.Instead})
	}
	return asked
}

// judgeQuestions comes before the other problems, which may only follow from a question.
func (s *survey) judgeQuestions(r *Report) {
	for _, member := range s.members {
		if reply := s.replies[member.Name]; reply != nil {
			r.Questions = append(r.Questions, questionsOf(member.Name, reply)...)
			for _, q := range reply.Questions {
				r.add(true, "%s %v", member.Name, q)
			}
		}
	}
}
