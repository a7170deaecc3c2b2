package admin

import (
	"io"
	"os"
)

// A command can save its order only once that is in force, and may die in between. So it first leaves a mark beside admin/orders.

func unsavedMark(ordersFile string) string { return ordersFile + "-unsaved" }

// MarkUnsaved notes durably that a file of SaveOrders is about to be out of date. The note says when and where.
func MarkUnsaved(ordersFile, note string) error {
	if Unsaved(ordersFile) == note {
		return nil
	}
	write := func(w io.Writer) error {
		_, err := io.WriteString(w, note)
		return err
	}
	return replaceFile(unsavedMark(ordersFile), write, func(string) error { return nil })
}

// Unsaved returns that note, or "" if the orders have been saved since.
func Unsaved(ordersFile string) string {
	note, err := os.ReadFile(unsavedMark(ordersFile))
	if err != nil && !os.IsNotExist(err) {
		return "at an unknown time"
	}
	return string(note)
}
