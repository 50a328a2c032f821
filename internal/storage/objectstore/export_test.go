package objectstore

import "time"

// ExpireRefreshTime makes the refresh of the role's credentials due.
func ExpireRefreshTime() {
	processRole.mutex.Lock()
	defer processRole.mutex.Unlock()
	processRole.refreshTime = time.Time{}
}

// ForgetRole discards the role's credentials.
func ForgetRole() { processRole = &roleCredentials{} }
