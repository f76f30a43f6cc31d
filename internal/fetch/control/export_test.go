package control

// GetTrialCount returns the number of fetches that try HTTPS.
func (s *Session) GetTrialCount() int { return s.trialCount }
