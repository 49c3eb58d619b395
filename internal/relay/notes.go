package relay

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// notes are the settlements of the batches in memory, by position. Its zero value is empty.
//
// Nearly all are of recent positions. So neighbours share a page, where a map of positions would miss the cache for each.
type notes struct {
	pages map[entry.Position]*notePage // by position / notesPerPage. None is empty
	added step.FIFO[entry.Position]
}

const notesPerPage = 32

type notePage struct {
	notes [notesPerPage]entry.PackedSettlement
	count int // of the elements of added that are in this page
}

// at returns the settlement of a position, or nil.
func (n *notes) at(p entry.Position) entry.PackedSettlement {
	if page := n.pages[p/notesPerPage]; page != nil {
		return page.notes[p%notesPerPage]
	}
	return nil
}

func (n *notes) add(note entry.PackedSettlement) {
	p := note.Position()
	page := n.pages[p/notesPerPage]
	if page == nil {
		if page = new(notePage); n.pages == nil {
			n.pages = map[entry.Position]*notePage{}
		}
		n.pages[p/notesPerPage] = page
	}
	page.notes[p%notesPerPage], page.count = note, page.count+1
	n.added.Push(p)
}

// dropOldest forgets the settlements that were added first.
func (n *notes) dropOldest(count int) {
	for range count {
		p := n.added.Pop()
		page := n.pages[p/notesPerPage]
		if page.notes[p%notesPerPage], page.count = nil, page.count-1; page.count == 0 {
			delete(n.pages, p/notesPerPage)
		}
	}
}
