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

func TestALongAnswerIsHeldOnlyUpToItsFirstRecord(t *testing.T) {
	for _, form := range answersNamingBob {
		record, between := fmt.Sprintf(form.record, bob), ","
		if form.contentType == ndjsonType {
			between = "\n"
		}
		for _, alone := range []bool{false, true} {
			body := form.before + strings.Repeat(record+between, 10_000) + record + form.after
			start := &answerStart{body: strings.NewReader(body), hold: func(int) bool { return true }}
			if v, err := judge(start, form.contentType, alone); v != named || err != nil || start.kept.Len() > fallbackPart {
				t.Errorf("%s%s: the verdict is %d, %v, after %d bytes", form.before, record, v, err, start.kept.Len())
			}
		}
	}
}
