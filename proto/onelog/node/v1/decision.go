package nodev1

// NamesIntent reports whether the part is that of the intent with intentID, whose first key has slot.
func (p *Decision_Part) NamesIntent(slot uint32, intentID uint64) bool {
	return p.IntentId == intentID && p.Slot <= slot && slot <= max(p.Slot, p.LastSlot)
}
