package loader

// reportOmission reports what the table does not get from a file. The files of one command usually have the same fields, so it reports each message once.
func (l *Loader) reportOmission(message string) {
	if _, isReported := l.reportedOmissions.LoadOrStore(message, true); !isReported && message != "" && l.config.OnOmission != nil {
		l.config.OnOmission(message)
	}
}
