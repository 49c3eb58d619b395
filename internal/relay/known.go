package relay

import "weft.dev/weft/internal/model/entry"

// known returns what the log tells of some entries' inputs from other groups than their lead. The lead
// then has to ask only for the very newest, however old its witnesses are. The lock is not held, since this decodes entries.
func (m *recent) known(entries []member) (known []*entry.Outcome) {
	var e, writer entry.Entry
	for _, led := range entries {
		if led.unpackInto(&e) != nil { // its hosts get that error
			continue
		}
		lead := e.Groups[0]
		if e.Previous != 0 && e.PreviousGroup != lead {
			if _, note := m.lookUp(e.Previous); note != nil {
				known = append(known, &entry.Outcome{Position: e.Previous, Verdict: note.Verdict()})
			}
		}
		for i := range e.Claims {
			c := &e.Claims[i]
			if c.Writer == 0 || c.Group == lead || c.Lead == lead {
				continue
			}
			found, packed := m.lookUp(c.Writer)
			if found.batch == nil || packed == nil || found.unpackInto(&writer) != nil {
				continue
			}
			if note, err := packed.UnpackNote(); err == nil {
				if value, ok := writer.Output(note.Outputs, &c.Key); ok {
					known = append(known, &entry.Outcome{Position: note.Position, Verdict: note.Verdict, Changes: []entry.Change{{Key: c.Key, After: value}}})
				}
			}
		}
	}
	return known
}
