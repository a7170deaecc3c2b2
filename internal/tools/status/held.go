package status

import "github.com/hushdex/hushdex/internal/tools/admin"

// heldProviders names those that a restore keeps out of answers. It is a problem if their chains get no further, since lookups then lack acknowledged content for good.
func heldProviders(providers []admin.Summary) (problems, notices problemList) {
	var stuck, catchingUp problemList
	for _, p := range providers {
		if p.Held && p.LastError != "" {
			stuck.add("provider %s is out of answers since the restore, and its chain does not catch up: `hushdex provider status %[1]s` says why. "+
				"`hushdex provider accept-rollback %[1]s` shows it all the same, and `provider deny` gives it up", p.ID)
		} else if p.Held {
			catchingUp.add("provider %s is out of answers since the restore, until its chain has caught up", p.ID)
		}
	}
	problems.addAlike(stuck, "providers are out of answers since the restore: `hushdex provider list` names all")
	notices.addAlike(catchingUp, "providers are catching up")
	return problems, notices
}
