package snapshot

func init() { renewAboveBytes = 1 << 20 }
