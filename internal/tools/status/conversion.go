package status

import "github.com/hushdex/hushdex/internal/proto/control"

// conversion tells of one that is under way. It changes no answer, so even its waiting is no problem.
func conversion(c *control.ConversionStatus) (found problemList) {
	switch {
	case c == nil:
	case c.Waiting == "":
		found.add("the conversion to small contexts has done %d of %d", c.Judged, c.Contexts)
	default:
		found.add("the conversion to small contexts has done %d of %d, and waits: %s", c.Judged, c.Contexts, c.Waiting)
	}
	return found
}
