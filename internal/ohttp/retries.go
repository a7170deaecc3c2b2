package ohttp

// The index can delay or break what crosses a reader's link, by large answers. The reader's retries would then show
// which lookups share that link. So `hushdex relay` retries in its place, and passes on no copy of a request that it has had.
const (
	// AcceptRetries is the Accept of a POST that allows this. A browser may send that header to any relay.
	AcceptRetries = ResponseType + ";retries=relay"
	// RetriesHeader comes with such a relay's response to OPTIONS, and with each response after which the index may have the request.
	RetriesHeader = "Hushdex-Retries"
	// EvictingHeader comes with its response to OPTIONS, if it has closed a connection to free memory within the last minute.
	EvictingHeader = "Hushdex-Evicting"
	// LinkTestHeader asks it for a response to OPTIONS that is as long as a usual answer. A reader can so time its link without the index.
	LinkTestHeader = "Hushdex-Link-Test"
)
