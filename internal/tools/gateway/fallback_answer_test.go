package gateway

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

// answersNamingBob has each form of an answer, as what comes before, in and after a list of records.
var answersNamingBob = []struct{ contentType, before, record, after string }{
	{ndjsonType, "", `{"Schema":"peer","ID":"%s"}`, "\n"},
	{jsonType, `{"Providers":[`, `{"Schema":"peer","ID":"%s"}`, "]}"},
	{jsonType, `{"MultihashResults":[{"Multihash":"EiA=","ProviderResults":[`, `{"Provider":{"ID":"%s"}}`, "]}]}"},
}

func TestAnAnswerThatFindsNoMemoryIsNeverJudgedByWhatIsLeft(t *testing.T) {
	for _, form := range answersNamingBob {
		needed := form.before + fmt.Sprintf(form.record, bob)
		for cut := range len(needed) {
			reads := 0
			start := &answerStart{
				body: io.MultiReader(strings.NewReader(needed[:cut]), strings.NewReader(needed[cut:]+form.after)),
				hold: func(int) bool { reads++; return reads != min(cut, 1)+1 },
			}
			if v, err := judge(start, form.contentType, false); !errors.Is(err, errNoMemory) {
				t.Fatalf("with no memory after %q, the verdict is %d, %v", needed[:cut], v, err)
			}
		}
	}
}
