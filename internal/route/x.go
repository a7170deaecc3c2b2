package route
import ("time";"github.com/hushdex/hushdex/internal/admission")
func xGap() time.Duration { return time.Duration(admission.V.Gap)*time.Millisecond }
